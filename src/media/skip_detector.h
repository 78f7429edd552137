#pragma once

#include <deque>

#include "media/source_clock.h"

namespace ridgeline {

// Tells a camera that drops encoded frames, before it numbers its packets, from one whose encoder pauses. Both leave a
// hole, but only the first breaks the picture order counts. Those of a stream with reordering are too irregular.
class SkipDetector {
 public:
  // Takes each frame of a live stream. Returns whether frames that it refers to may be missing.
  bool add_frame(const FrameTimes& times, int order_count, bool is_keyframe);

 private:
  [[nodiscard]] bool could_hide_skip(std::int64_t missing_count) const;

  // Of the previous frame.
  int order_count_ = 0;
  MonotonicTime end_time_ = kNever;
  Duration duration_{};
  // The last steps between order counts.
  std::deque<std::int64_t> order_steps_;
  // The index of the next frame in its GOP, and the length of the previous GOP; 0 if unknown.
  std::int64_t frame_index_ = 0;
  std::int64_t gop_frame_count_ = 0;
  bool is_gop_whole_ = false;
};

}  // namespace ridgeline
