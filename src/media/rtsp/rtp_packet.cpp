#include "media/rtsp/rtp_packet.h"

#include "media/nal_unit.h"

namespace ridgeline {
namespace {

// RFC 5761, section 4.
constexpr unsigned kMinRtcpType = 192;
constexpr unsigned kMaxRtcpType = 223;
constexpr unsigned kSenderReportType = 200;

std::uint32_t read_word(ByteReader& reader) { return static_cast<std::uint32_t>(read_big_endian(reader, 4)); }

}  // namespace

// Section 5.1.
std::optional<RtpPacket> parse_rtp_packet(ByteView bytes) {
  ByteReader reader(bytes);
  const unsigned flags = reader.read<std::uint8_t>();
  const unsigned marker_and_type = reader.read<std::uint8_t>();
  if (marker_and_type >= kMinRtcpType && marker_and_type <= kMaxRtcpType) return std::nullopt;
  RtpPacket packet{.has_marker = (marker_and_type & 0x80) != 0,
                   .payload_type = marker_and_type & 0x7F,
                   .sequence_number = static_cast<std::uint16_t>(read_big_endian(reader, 2)),
                   .timestamp = read_word(reader),
                   .ssrc = read_word(reader)};
  reader.read_bytes(std::size_t{4} * (flags & 0x0F));                                         // CSRC list.
  if ((flags & 0x10) != 0) reader.read_bytes(std::size_t{4} * (read_word(reader) & 0xFFFF));  // Header extension.
  const ByteView payload = reader.read_remaining();
  const std::size_t padding_bytes = (flags & 0x20) != 0 && !payload.empty() ? payload.back() : 0;
  if (!reader.is_valid() || flags >> 6 != 2 || padding_bytes > payload.size()) return std::nullopt;
  packet.payload = payload.first(payload.size() - padding_bytes);
  return packet;
}

// Section 6.4.1.
std::optional<RtcpSenderReport> parse_sender_report(ByteView bytes) {
  ByteReader reader(bytes);
  const unsigned type = read_word(reader) >> 16 & 0xFF;
  const std::uint32_t ssrc = read_word(reader);
  const std::chrono::seconds seconds{read_word(reader)};
  const Duration fraction{std::int64_t{read_word(reader)} * 1'000'000 >> 32};
  const RtcpSenderReport report{ssrc, seconds + fraction, read_word(reader)};
  if (!reader.is_valid() || type != kSenderReportType || report.sender_time == 0s) return std::nullopt;
  return report;
}

}  // namespace ridgeline
