#include "media/rtsp/rtp_depacketizer.h"

#include <fmt/format.h>

#include "core/block.h"
#include "media/media_error.h"
#include "media/nal_unit.h"

namespace ridgeline {
namespace {

// Above the limit of a frame, so that ingest can report the size of one that is merely too large.
constexpr std::size_t kMaxAccessUnitBytes = 8 * kMaxVideoFrameBytes;

struct RtpPacket {
  bool has_marker = false;
  unsigned payload_type = 0;
  std::uint16_t sequence_number = 0;
  std::uint32_t timestamp = 0;
  ByteView payload;
};

// RFC 3550, section 5.1.
std::optional<RtpPacket> parse_rtp_packet(ByteView bytes) {
  ByteReader reader(bytes);
  const unsigned flags = reader.read<std::uint8_t>();
  const unsigned marker_and_type = reader.read<std::uint8_t>();
  RtpPacket packet{.has_marker = (marker_and_type & 0x80) != 0,
                   .payload_type = marker_and_type & 0x7F,
                   .sequence_number = static_cast<std::uint16_t>(read_big_endian(reader, 2)),
                   .timestamp = static_cast<std::uint32_t>(read_big_endian(reader, 4))};
  reader.read_bytes(4 + 4 * (flags & 0x0F));                                              // SSRC and CSRC list.
  if ((flags & 0x10) != 0) reader.read_bytes(4 * (read_big_endian(reader, 4) & 0xFFFF));  // Header extension.
  const ByteView payload = reader.read_remaining();
  const std::size_t padding_bytes = (flags & 0x20) != 0 && !payload.empty() ? payload.back() : 0;
  if (!reader.is_valid() || flags >> 6 != 2 || padding_bytes > payload.size()) return std::nullopt;
  packet.payload = payload.first(payload.size() - padding_bytes);
  return packet;
}

// The headers of a VPS, an aggregate and a fragment. In H.264 they are unspecified types and a data partition.
bool is_h265_payload(ByteView payload) {
  return payload.size() >= 2 && payload[1] == 1 && (payload[0] == 0x40 || payload[0] == 0x60 || payload[0] == 0x62);
}

}  // namespace

void RtpDepacketizer::push_packet(ByteView bytes) {
  // If an ignored packet belonged to the track, the next sequence number shows the loss.
  const std::optional<RtpPacket> packet = parse_rtp_packet(bytes);
  if (!packet || packet->payload_type != payload_type_) return;

  ticks_ += static_cast<std::int32_t>(packet->timestamp - static_cast<std::uint32_t>(ticks_));
  follows_loss_ = packet->sequence_number != next_sequence_number_.value_or(packet->sequence_number);
  next_sequence_number_ = static_cast<std::uint16_t>(packet->sequence_number + 1);
  // The lost packets may be the end of the current frame, and the start of this packet's frame.
  if (follows_loss_) {
    discard_fragment();
    unit_.is_damaged = true;
  }
  if (has_slice_ && ticks_ != unit_.presentation_ticks) {
    discard_fragment();
    finish_access_unit();
  }
  if (!has_slice_) unit_.presentation_ticks = ticks_;
  if (!packet->payload.empty()) handle_payload(packet->payload);
  if (unit_.data.size() + fragment_.size() > kMaxAccessUnitBytes) {
    throw MediaError(fmt::format("the camera sent a frame of over {} bytes", kMaxAccessUnitBytes));
  }
  follows_loss_ = false;
  if (!packet->has_marker || !has_slice_ || !fragment_.empty()) return;
  has_marker_ = true;
  // Otherwise only the next frame shows that this one is complete, a frame interval later.
  if (marker_reliability_ == MarkerReliability::kReliable) finish_access_unit();
}

std::optional<AccessUnit> RtpDepacketizer::pop_access_unit() {
  if (finished_units_.empty()) return std::nullopt;
  AccessUnit unit = std::move(finished_units_.front());
  finished_units_.pop_front();
  return unit;
}

void RtpDepacketizer::handle_payload(ByteView payload) {
  // Some cameras declare H.264 whatever they send.
  if (is_h265_payload(payload)) unit_.codec = Codec::kH265;
  const bool is_h264 = unit_.codec == Codec::kH264;
  const std::size_t header_bytes = get_nal_header_size(unit_.codec);
  const unsigned type = is_h264 ? payload[0] & 0x1FU : payload[0] >> 1 & 0x3FU;
  const unsigned aggregate_type = is_h264 ? 24 : 48;
  if (type == (is_h264 ? 28 : 49) && payload.size() > header_bytes) return handle_fragment(payload);
  discard_fragment();
  if (type < aggregate_type) return handle_nal_units(payload);
  if (type == aggregate_type && payload.size() > header_bytes) return handle_aggregate(payload.subspan(header_bytes));
  // The remaining types are the vendor's own, or hold video in a form that was not negotiated.
  unit_.is_damaged |= type <= (is_h264 ? 29 : 50);
}

void RtpDepacketizer::handle_aggregate(ByteView entries) {
  ByteReader reader(entries);
  while (reader.is_valid() && reader.get_remaining_size() > 0) {
    handle_nal_units(reader.read_bytes(read_big_endian(reader, 2)));
  }
  unit_.is_damaged |= !reader.is_valid();
}

void RtpDepacketizer::handle_fragment(ByteView payload) {
  const std::size_t header_bytes = get_nal_header_size(unit_.codec);
  const unsigned fragment_header = payload[header_bytes];
  if ((fragment_header & 0x80) != 0) {
    discard_fragment();
    fragment_.assign(payload.data(), payload.data() + header_bytes);
    fragment_[0] = unit_.codec == Codec::kH264 ? (payload[0] & 0xE0) | (fragment_header & 0x1F)
                                               : (payload[0] & 0x81) | (fragment_header & 0x3F) << 1;
  } else if (fragment_.empty()) {
    unit_.is_damaged = has_slice_ = true;
    return;
  }
  ByteWriter(fragment_).write_bytes(payload.subspan(header_bytes + 1));
  if ((fragment_header & 0x40) != 0) handle_nal_units(std::exchange(fragment_, {}));
}

// Some cameras send a keyframe and its parameter sets as one NAL unit, with start codes between them.
void RtpDepacketizer::handle_nal_units(ByteView nal_unit) {
  Bytes stream;
  append_nal_unit(nal_unit, stream);
  for (const ByteView part : split_annex_b(stream)) handle_nal_unit(part);
}

void RtpDepacketizer::handle_nal_unit(ByteView nal_unit) {
  const NalKind kind = classify_nal_unit(unit_.codec, nal_unit);
  const bool is_first = is_slice(kind) && is_first_slice(unit_.codec, nal_unit);
  // A camera may repeat a timestamp.
  if (has_slice_ && (is_first || kind <= NalKind::kSequenceParameterSet)) finish_access_unit();
  append_nal_unit(nal_unit, unit_.data);
  if (!is_slice(kind)) return;
  if (has_marker_ && !is_first && !unit_.is_damaged) marker_reliability_ = MarkerReliability::kUnreliable;
  unit_.is_damaged |= !is_first && !has_slice_;
  has_slice_ = true;
  has_keyframe_slice_ |= kind != NalKind::kOtherSlice;
  has_marker_ = false;
}

// The incomplete NAL unit counts as a slice, so that its frame ends when the timestamp changes.
void RtpDepacketizer::discard_fragment() {
  if (fragment_.empty()) return;
  fragment_.clear();
  unit_.is_damaged = has_slice_ = true;
}

void RtpDepacketizer::finish_access_unit() {
  // A keyframe is the frame most likely to have several slices.
  if (marker_reliability_ == MarkerReliability::kUnknown && has_keyframe_slice_ && has_marker_ && !unit_.is_damaged) {
    marker_reliability_ = MarkerReliability::kReliable;
  }
  const Codec codec = unit_.codec;
  finished_units_.push_back(std::move(unit_));
  unit_ = {.codec = codec, .presentation_ticks = ticks_, .is_damaged = follows_loss_};
  has_slice_ = has_keyframe_slice_ = false;
}

}  // namespace ridgeline
