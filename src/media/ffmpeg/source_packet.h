#pragma once

#include <deque>

#include "media/ffmpeg/bitstream.h"
#include "media/source_timeline.h"

namespace ridgeline {

// One access unit as the source sent it.
struct SourcePacket {
  Codec codec = Codec::kH264;
  // Annex B. Out-of-band parameter sets are prepended to the first undamaged packet that they apply to.
  Bytes data;
  SourceTiming timing;
  // Increases in display order, and restarts in a packet with timing.is_idr.
  int order_count = 0;
  // FFmpeg's keyframe flag, which it also sets on recovery points.
  bool is_flagged_key = false;
  bool is_damaged = false;
};

// Reads what the bitstream says about each packet of one stream, in decode order.
class PacketInspector {
 public:
  // `container_frame_rate` applies if the bitstream has none.
  explicit PacketInspector(Codec codec, AVRational container_frame_rate = {0, 1})
      : codec_(codec), parser_(codec), container_frame_rate_(container_frame_rate) {}

  // `data` is an Annex B access unit. The caller sets the timestamp and is_damaged.
  SourcePacket make_packet(Bytes data);
  [[nodiscard]] Codec get_codec() const { return codec_; }

 private:
  std::size_t measure_reorder_depth(const SourcePacket& packet);

  Codec codec_;
  PictureParser parser_;
  AVRational container_frame_rate_;
  std::deque<int> recent_order_counts_;
};

}  // namespace ridgeline
