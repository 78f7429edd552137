#pragma once

#include <vector>

#include "media/picture_renumberer.h"

namespace ridgeline {

// Lets a stream resume at an open GOP. Its leading pictures follow the keyframe in decode order, precede it in display
// order and refer to the GOP before it, so after a gap they would decode to wrong pictures.
class LeadingPictureFilter {
 public:
  // The next frame is a keyframe that does not continue the previous frame. The first frame never does.
  void resume() { is_resuming_ = true; }
  // Returns false if `frame` must be dropped. Relabels an H.265 keyframe after a gap, so that it resets the decoder.
  [[nodiscard]] bool filter_frame(VideoFrame& frame);
  // Whether filter_frame() would now drop a frame that is displayed at `presentation_ticks`.
  [[nodiscard]] bool is_leading(std::int64_t presentation_ticks) const {
    return keyframe_ticks_ && presentation_ticks < *keyframe_ticks_;
  }
  // Filters the `frames` of a camera's next block, and resumes if that does not continue the previous one. Also
  // renumbers H.264 pictures after a gap, which suits only the last step before a decoder.
  void filter_block(const BlockHeader& header, std::vector<VideoFrame>& frames);

 private:
  BlockHeader previous_header_;
  PictureRenumberer renumberer_;
  bool is_resuming_ = true;
  bool has_output_ = false;
  // Set from an open GOP's keyframe after a gap until the first picture that is displayed after it.
  std::optional<std::int64_t> keyframe_ticks_;
};

}  // namespace ridgeline
