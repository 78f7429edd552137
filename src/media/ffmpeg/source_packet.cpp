#include "media/ffmpeg/source_packet.h"

#include <algorithm>

#include "media/nal_unit.h"

namespace ridgeline {
namespace {

constexpr std::int64_t kDefaultIntervalTicks = kTicksPerSecond / 25;

std::optional<std::int64_t> to_interval_ticks(AVRational frame_rate) {
  const double frames_per_second = av_q2d(frame_rate);
  if (!(frames_per_second >= 0.1 && frames_per_second <= 240)) return std::nullopt;
  return av_rescale(kTicksPerSecond, frame_rate.den, frame_rate.num);
}

// MP4 and Matroska hold both fields in one sample. H.265 fields are pictures like any other.
bool is_single_field(const SourcePacket& packet, AVPictureStructure structure) {
  const bool is_field = structure == AV_PICTURE_STRUCTURE_TOP_FIELD || structure == AV_PICTURE_STRUCTURE_BOTTOM_FIELD;
  const auto starts_picture = [&](ByteView nal_unit) {
    return is_slice(classify_nal_unit(packet.codec, nal_unit)) && is_first_slice(packet.codec, nal_unit);
  };
  return is_field && packet.codec == Codec::kH264 && !packet.is_damaged &&
         std::ranges::count_if(split_annex_b(packet.data), starts_picture) == 1;
}

}  // namespace

std::optional<SourcePacket> PacketInspector::add_access_unit(SourcePacket packet) {
  const PictureHeader header = parser_.parse_access_unit(packet.data);
  packet.codec = codec_;
  packet.order_count = header.order_count;
  packet.is_flagged_key = header.is_flagged_key;
  packet.is_intra = header.is_intra;
  packet.timing.is_idr = contains_nal_kind(codec_, packet.data, NalKind::kIdrSlice);

  std::optional<SourcePacket> first_field = std::exchange(first_field_, std::nullopt);
  const bool is_field = is_single_field(packet, header.structure);
  // A keyframe starts a pair, which aligns a session that has joined at a second field.
  const bool starts_keyframe =
      packet.timing.is_idr || (packet.is_flagged_key && first_field && !first_field->is_flagged_key);
  if (is_field && first_field && header.structure != first_field_structure_ && !starts_keyframe) {
    ByteWriter(first_field->data).write_bytes(packet.data);
    packet = std::move(*first_field);
  } else {
    // A field without its complement is dropped.
    packet.follows_loss |= first_field.has_value();
    if (is_field) {
      first_field_ = std::move(packet);
      first_field_structure_ = header.structure;
      return std::nullopt;
    }
  }
  if (header.width == 0 && packet.timing.presentation_ticks) {
    packet.timing.reorder_depth = estimate_reorder_depth(*packet.timing.presentation_ticks);
  } else {
    packet.timing.is_in_order = check_display_order(packet);
    packet.timing.reorder_depth = measure_reorder_depth(packet);
  }
  // The raw demuxers report a default frame rate, so the bitstream's goes first. AVI has only the container's.
  packet.timing.nominal_interval_ticks =
      to_interval_ticks(header.frame_rate)
          .value_or(to_interval_ticks(container_frame_rate_).value_or(kDefaultIntervalTicks));
  return packet;
}

std::size_t PacketInspector::estimate_reorder_depth(std::int64_t presentation_ticks) {
  // A smaller step back is a repeated timestamp, and a larger one is a jump.
  constexpr std::int64_t kMinStepTicks = kTicksPerSecond / 250;
  constexpr std::int64_t kMaxStepTicks = 4 * kTicksPerSecond;
  const auto depth = std::ranges::count_if(recent_ticks_, [&](std::int64_t ticks) {
    return ticks > presentation_ticks + kMinStepTicks && ticks <= presentation_ticks + kMaxStepTicks;
  });
  if (recent_ticks_.size() == kMaxReorderDepth) recent_ticks_.pop_front();
  recent_ticks_.push_back(presentation_ticks);
  return static_cast<std::size_t>(depth);
}

// A frame's order count exceeds the previous frame's by 1 or 2. A larger step leaves room for frames that follow it.
bool PacketInspector::check_display_order(const SourcePacket& packet) {
  constexpr int kMinRunFrameCount = 3;
  if (!packet.timing.is_idr && !recent_order_counts_.empty()) {
    const std::int64_t step = std::int64_t{packet.order_count} - recent_order_counts_.back();
    const bool is_next = step == std::exchange(order_step_, step) && step <= 2 &&
                         packet.order_count > std::ranges::max(recent_order_counts_);
    in_order_count_ = is_next ? std::min(in_order_count_ + 1, kMinRunFrameCount) : 0;
  }
  return in_order_count_ == kMinRunFrameCount;
}

std::size_t PacketInspector::measure_reorder_depth(const SourcePacket& packet) {
  if (packet.timing.is_idr) recent_order_counts_.clear();
  const auto depth = std::ranges::count_if(recent_order_counts_, [&](int count) { return count > packet.order_count; });
  if (recent_order_counts_.size() == kMaxReorderDepth) recent_order_counts_.pop_front();
  recent_order_counts_.push_back(packet.order_count);
  return static_cast<std::size_t>(depth);
}

}  // namespace ridgeline
