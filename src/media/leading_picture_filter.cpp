#include "media/leading_picture_filter.h"

#include "media/nal_unit.h"

namespace ridgeline {

bool LeadingPictureFilter::filter_frame(VideoFrame& frame) {
  if (!std::exchange(is_resuming_, false)) {
    if (is_leading(frame.presentation_ticks)) return false;
    keyframe_ticks_.reset();
    return true;
  }
  keyframe_ticks_.reset();
  const bool is_first = !std::exchange(has_output_, true);
  if (frame.codec == Codec::kSynthetic || contains_nal_kind(frame.codec, frame.data.view(), NalKind::kIdrSlice)) {
    return true;
  }
  keyframe_ticks_ = frame.presentation_ticks;
  // A decoder that starts here needs no reset, and some players cannot start at a BLA picture.
  if (is_first) return true;
  Bytes data(frame.data.view().begin(), frame.data.view().end());
  convert_to_broken_link(frame.codec, data);
  frame.data = SharedBytes(std::move(data));
  return true;
}

void LeadingPictureFilter::filter_block(const BlockHeader& header, std::vector<VideoFrame>& frames) {
  const BlockHeader previous = std::exchange(previous_header_, header);
  const bool lacks_block = header.boot_id != previous.boot_id || header.stream != previous.stream ||
                           header.id.sequence > previous.id.sequence + 1;
  if (header.is_keyframe && lacks_block) resume();
  using Gap = PictureRenumberer::Gap;
  Gap gap = is_resuming_ ? Gap::kCertain : Gap::kNone;
  if (header.is_keyframe && !is_resuming_ &&
      header.capture_time - previous.capture_time - previous.duration >= kMinHoleDuration) {
    resume();
    gap = Gap::kPossible;
  }
  std::vector<VideoFrame> kept_frames;
  for (VideoFrame& frame : frames) {
    if (!filter_frame(frame)) continue;
    renumberer_.renumber_frame(frame, std::exchange(gap, Gap::kNone));
    kept_frames.push_back(std::move(frame));
  }
  frames = std::move(kept_frames);
}

}  // namespace ridgeline
