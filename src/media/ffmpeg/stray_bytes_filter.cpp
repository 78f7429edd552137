#include "media/ffmpeg/stray_bytes_filter.h"

#include <algorithm>

#include "media/nal_unit.h"

namespace ridgeline {
namespace {

// Leaves a held frame half of its time to be live.
constexpr Duration kMaxHoldDuration = kLiveDeadline / 2;
constexpr std::size_t kMaxHeldBytes = std::size_t{16} << 20;
constexpr std::size_t kMaxParameterSetBytes = 4096;
// The last byte of an SEI message and of filler data.
constexpr std::uint8_t kAlignedStopBit = 0x80;

bool is_sei(Codec codec, ByteView nal_unit) {
  return codec == Codec::kH264 ? (nal_unit[0] & 0x1F) == 6 : nal_unit[0] >> 1 == 39 || nal_unit[0] >> 1 == 40;
}

}  // namespace

void StrayBytesFilter::push_packet(MonotonicTime now, ByteView data, const Bytes& stray_bytes) {
  if (data.empty()) return;
  const std::optional<std::uint32_t> previous_ssrc = detector_.get_depacketizer().get_ssrc();
  detector_.add_packet(data);
  detector_.check_zero_padding(stray_bytes);
  has_verified_end_ = verify_packet_end(previous_ssrc);
  held_bytes_ += data.size();
  held_packets_.push_back({{now, {data.begin(), data.end()}},
                           stray_bytes,
                           detector_.get_packet_ticks(),
                           detector_.has_marker(),
                           has_verified_end_});
}

void StrayBytesFilter::push_stray_bytes(MonotonicTime now, const Bytes& stray_bytes) {
  detector_.add_stray_bytes(stray_bytes);
  if (held_packets_.empty())
    held_packets_.push_back({{now}, {}, detector_.get_packet_ticks(), detector_.has_marker(), has_verified_end_});
  held_packets_.back().stray_bytes = stray_bytes;
}

std::optional<StrayBytesFilter::Packet> StrayBytesFilter::pop_packet(MonotonicTime now) {
  while (!held_packets_.empty()) {
    const HeldPacket& held = held_packets_.front();
    const bool is_kept = is_intact(held);
    // A later keyframe does not need this packet, and must not wait for it.
    if (!is_kept && now < held.packet.arrival_time + kMaxHoldDuration && held_bytes_ < kMaxHeldBytes &&
        !detector_.has_start_point_after(held.presentation_ticks)) {
      break;
    }
    Packet packet = std::move(held_packets_.front().packet);
    held_packets_.pop_front();
    held_bytes_ -= packet.data.size();
    // The next sequence number shows the loss of a removed packet.
    if (is_kept != packet.data.empty()) return packet;
  }
  return std::nullopt;
}

bool StrayBytesFilter::verify_packet_end(std::optional<std::uint32_t> previous_ssrc) {
  const RtpDepacketizer& depacketizer = detector_.get_depacketizer();
  const ByteView nal_unit = depacketizer.get_trailing_nal_unit();
  if (nal_unit.empty()) return depacketizer.has_ignored_packet();
  const Codec codec = depacketizer.get_codec();
  const NalKind kind = classify_nal_unit(codec, nal_unit);
  if (is_parameter_set(kind)) return record_parameter_set(nal_unit);
  // A delimiter has one byte behind its header.
  if (nal_unit.size() <= get_nal_header_size(codec) + 1) return true;
  // The type alone may be a byte that was inserted before a slice, or the SSRC's last if one was inserted in the
  // header.
  return (kind == NalKind::kPadding || is_sei(codec, nal_unit)) && nal_unit.back() == kAlignedStopBit &&
         (!previous_ssrc || previous_ssrc == depacketizer.get_ssrc());
}

bool StrayBytesFilter::record_parameter_set(ByteView parameter_set) {
  const auto is_same = [&](ByteView known) { return std::ranges::equal(known, parameter_set); };
  if (std::ranges::any_of(split_annex_b(parameter_sets_), is_same)) return true;
  if (parameter_sets_.size() > kMaxParameterSetBytes) parameter_sets_.clear();
  append_nal_unit(parameter_set, parameter_sets_);
  return false;
}

bool StrayBytesFilter::is_intact(const HeldPacket& held) const {
  if (held.stray_bytes.empty() || detector_.is_separator(held.stray_bytes, held.has_marker)) return true;
  return held.has_verified_end && is_padding(held.stray_bytes);
}

}  // namespace ridgeline
