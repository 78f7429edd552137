#include "media/rtsp/rtp_depacketizer.h"

#include <fmt/format.h>

#include <algorithm>

#include "core/block.h"
#include "media/media_error.h"
#include "media/nal_unit.h"

namespace ridgeline {
namespace {

// Above the limit of a frame, so that ingest can report the size of one that is merely too large.
constexpr std::size_t kMaxAccessUnitBytes = 8 * kMaxVideoFrameBytes;

constexpr std::size_t kDuplicateWindowPacketCount = 64;
// A larger step of the sequence number is a restart (RFC 3550, appendix A.1).
constexpr std::uint16_t kMaxDropoutPacketCount = 3000;

// Recognizes the headers of a keyframe's packets that the other codec does not use in a base layer.
std::optional<Codec> detect_codec(ByteView payload) {
  if (payload.size() < 4 || payload[0] >= 0x80) return std::nullopt;
  // A VPS, an aggregate and a fragment.
  if (payload[1] == 1 && (payload[0] == 0x40 || payload[0] == 0x60 || payload[0] == 0x62)) return Codec::kH265;
  const unsigned type = payload[0] & 0x1FU;
  const bool is_h264 = (type == 7 && payload[1] >= 44) || (type == 5 && payload[1] >= 0x80) ||
                       (type == 24 && payload[1] == 0) || (type == 28 && (payload[1] & 0x9D) == 0x85);
  return is_h264 ? std::optional(Codec::kH264) : std::nullopt;
}

bool is_prefix_sei(Codec codec, ByteView payload) {
  return !payload.empty() && (codec == Codec::kH264 ? (payload[0] & 0x1F) == 6 : payload[0] >> 1 == 39);
}

bool is_suffix_sei(Codec codec, ByteView nal_unit) { return codec == Codec::kH265 && nal_unit[0] >> 1 == 40; }

// Returns the kind of a single NAL unit, or of the first in an aggregate.
NalKind classify_payload(Codec codec, ByteView payload) {
  const std::size_t header_bytes = get_nal_header_size(codec);
  if (payload.size() < header_bytes + 1) return NalKind::kOther;
  const bool is_h264 = codec == Codec::kH264;
  const unsigned type = is_h264 ? payload[0] & 0x1FU : payload[0] >> 1 & 0x3FU;
  if (type == (is_h264 ? 24 : 48) && payload.size() > header_bytes + 2) payload = payload.subspan(header_bytes + 2);
  return classify_nal_unit(codec, payload);
}

}  // namespace

// A recovery point has no NAL unit type of its own, but cameras send the parameter sets with it.
bool is_start_point(const AccessUnit& unit) {
  return !unit.is_damaged && (contains_nal_kind(unit.codec, unit.data, NalKind::kIdrSlice) ||
                              contains_nal_kind(unit.codec, unit.data, NalKind::kOpenGopSlice) ||
                              contains_nal_kind(unit.codec, unit.data, NalKind::kSequenceParameterSet));
}

void RtpDepacketizer::push_packet(ByteView bytes, MonotonicTime arrival_time) {
  // If an ignored packet belonged to the track, the next sequence number shows the loss.
  const std::optional<RtpPacket> packet = parse_rtp_packet(bytes);
  trailing_nal_unit_.clear();
  has_ignored_packet_ = !packet || !select_packet(*packet);
  if (!packet || has_ignored_packet_) return;

  arrival_time_ = arrival_time;
  if (const std::optional<Codec> codec = detect_codec(packet->payload); codec && codec != unit_.codec) {
    unit_ = {.codec = *codec};
    fragment_.clear();
    has_slice_ = has_keyframe_slice_ = has_marker_ = false;
  }
  if (!packet->payload.empty()) ticks_ = unwrap_timestamp(packet->timestamp);
  check_sequence(*packet);
  if (has_slice_ && ticks_ != unit_.presentation_ticks) {
    discard_fragment();
    finish_access_unit();
  }
  if (!has_slice_) unit_.presentation_ticks = ticks_;
  if (!has_slice_ && fragment_.empty()) unit_.arrival_time = arrival_time;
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

// Returns false for a duplicate, and for a packet that is not video.
bool RtpDepacketizer::select_packet(const RtpPacket& packet) {
  constexpr unsigned kMinDynamicType = 96;
  has_declared_payload_type_ |= packet.payload_type == declared_payload_type_;
  if (has_declared_payload_type_) {
    payload_type_ = declared_payload_type_;
  } else if (payload_type_ == declared_payload_type_ && packet.payload_type >= kMinDynamicType &&
             detect_codec(packet.payload)) {
    payload_type_ = packet.payload_type;
  }
  if (packet.payload_type != payload_type_) {
    const auto step = static_cast<std::uint16_t>(packet.sequence_number - next_sequence_number_);
    if (step == foreign_packet_count_ && step < kDuplicateWindowPacketCount) ++foreign_packet_count_;
    return false;
  }
  const std::pair identity(packet.sequence_number, packet.timestamp);
  if (packet.ssrc == ssrc_ && std::ranges::find(recent_packets_, identity) != recent_packets_.end()) return false;
  if (recent_packets_.size() == kDuplicateWindowPacketCount) recent_packets_.pop_front();
  recent_packets_.push_back(identity);
  return true;
}

void RtpDepacketizer::check_sequence(const RtpPacket& packet) {
  const auto step = static_cast<std::uint16_t>(packet.sequence_number - next_sequence_number_);
  const bool is_continuous = !std::exchange(has_recorded_loss_, false) && (!ssrc_ || step <= foreign_packet_count_);
  const bool is_restart = packet.ssrc != ssrc_ || step > kMaxDropoutPacketCount;
  ssrc_ = packet.ssrc;
  next_sequence_number_ = static_cast<std::uint16_t>(packet.sequence_number + 1);
  foreign_packet_count_ = 0;
  if (is_continuous) return;

  // The lost packets may be the end of the current frame, and the start of this packet's frame.
  discard_fragment();
  const NalKind kind = classify_payload(unit_.codec, packet.payload);
  const NalKind first_kind = unit_.codec == Codec::kH264 ? NalKind::kSequenceParameterSet : NalKind::kVideoParameterSet;
  const bool may_start_keyframe =
      kind == first_kind ||
      (is_restart && (kind == NalKind::kPadding || kind == NalKind::kIdrSlice || detect_codec(packet.payload) ||
                      is_prefix_sei(unit_.codec, packet.payload)));
  if (!may_start_keyframe) {
    follows_loss_ = unit_.is_damaged = true;
    return;
  }
  const bool lacks_marker = !has_marker_ && marker_reliability_ == MarkerReliability::kReliable;
  unit_.is_damaged |= has_slice_ && (!is_restart || lacks_marker);
  if (has_slice_) finish_access_unit();
  unit_.is_damaged = false;
  unit_.follows_loss = !is_restart;
  needs_keyframe_ = true;
}

void RtpDepacketizer::handle_payload(ByteView payload) {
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
  // Some cameras pad with zeros, which are empty entries but for an odd last one.
  const std::size_t padding_bytes = entries.back() == 0 ? 1 : 0;
  while (reader.is_valid() && reader.get_remaining_size() > padding_bytes) {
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
  // A suffix SEI that follows the marker bit belongs to a frame that has been passed on.
  if (has_slice_ || !is_suffix_sei(unit_.codec, nal_unit)) append_nal_unit(nal_unit, unit_.data);
  if (!is_slice(kind)) return trailing_nal_unit_.assign(nal_unit.begin(), nal_unit.end());
  trailing_nal_unit_.clear();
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
  unit_.is_damaged |= std::exchange(needs_keyframe_, false) && !has_keyframe_slice_;
  const Codec codec = unit_.codec;
  finished_units_.push_back(std::move(unit_));
  unit_ = {.codec = codec, .presentation_ticks = ticks_, .arrival_time = arrival_time_, .is_damaged = follows_loss_};
  has_slice_ = has_keyframe_slice_ = false;
}

}  // namespace ridgeline
