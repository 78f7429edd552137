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

}  // namespace

SourcePacket PacketInspector::make_packet(Bytes data) {
  const PictureHeader header = parser_.parse_access_unit(data);
  SourcePacket packet{.codec = codec_,
                      .data = std::move(data),
                      .order_count = header.order_count,
                      .is_flagged_key = header.is_flagged_key};
  packet.timing.is_idr = std::ranges::any_of(split_annex_b(packet.data), [this](ByteView nal_unit) {
    return classify_nal_unit(codec_, nal_unit) == NalKind::kIdrSlice;
  });
  packet.timing.reorder_depth = measure_reorder_depth(packet);
  // The raw demuxers report a default frame rate, so the bitstream's goes first. AVI has only the container's.
  packet.timing.nominal_interval_ticks =
      to_interval_ticks(header.frame_rate)
          .value_or(to_interval_ticks(container_frame_rate_).value_or(kDefaultIntervalTicks));
  return packet;
}

std::size_t PacketInspector::measure_reorder_depth(const SourcePacket& packet) {
  if (packet.timing.is_idr) recent_order_counts_.clear();
  const auto depth = std::ranges::count_if(recent_order_counts_, [&](int count) { return count > packet.order_count; });
  if (recent_order_counts_.size() == kMaxReorderDepth) recent_order_counts_.pop_front();
  recent_order_counts_.push_back(packet.order_count);
  return static_cast<std::size_t>(depth);
}

}  // namespace ridgeline
