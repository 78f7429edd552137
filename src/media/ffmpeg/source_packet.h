#pragma once

#include <deque>

#include "media/ffmpeg/bitstream.h"
#include "media/source_timeline.h"

namespace ridgeline {

// One frame as the source sent it: an access unit, or the two of an H.264 field pair.
struct SourcePacket {
  Codec codec = Codec::kH264;
  // Annex B. Out-of-band parameter sets are prepended to the first undamaged packet that they apply to.
  Bytes data;
  SourceTiming timing;
  // Increases in display order, and restarts in a packet with timing.is_idr.
  int order_count = 0;
  // FFmpeg's keyframe flag, which it also sets on recovery points.
  bool is_flagged_key = false;
  bool is_intra = false;
  bool is_damaged = false;
  // Frames before this one were lost.
  bool follows_loss = false;
  // The parameter sets before this packet were wrong.
  bool replaces_parameter_sets = false;
};

// Reads what the bitstream says about each packet of one stream, in decode order.
class PacketInspector {
 public:
  // `container_frame_rate` applies if the bitstream has none.
  explicit PacketInspector(Codec codec, AVRational container_frame_rate = {0, 1})
      : codec_(codec), parser_(codec), container_frame_rate_(container_frame_rate) {}

  // Completes `packet` with what its data says. Empty for a first field, which is returned with the second.
  std::optional<SourcePacket> add_access_unit(SourcePacket packet);
  [[nodiscard]] Codec get_codec() const { return codec_; }

 private:
  std::size_t measure_reorder_depth(const SourcePacket& packet);
  std::size_t estimate_reorder_depth(std::int64_t presentation_ticks);
  bool check_display_order(const SourcePacket& packet);

  Codec codec_;
  PictureParser parser_;
  AVRational container_frame_rate_;
  std::deque<int> recent_order_counts_;
  // Of the frames before the first parameter sets, whose order counts cannot be parsed.
  std::deque<std::int64_t> recent_ticks_;
  // The last step between order counts, and how many frames in a row have been in display order with it.
  std::int64_t order_step_ = 0;
  int in_order_count_ = 0;
  std::optional<SourcePacket> first_field_;
  AVPictureStructure first_field_structure_ = AV_PICTURE_STRUCTURE_UNKNOWN;
};

}  // namespace ridgeline
