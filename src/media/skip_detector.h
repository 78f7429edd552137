#pragma once

#include "media/reference_tracker.h"

namespace ridgeline {

// Tells a camera that drops encoded frames, before it numbers its packets, from one whose encoder pauses. The slice
// headers show nearly every such loss. Their counters wrap, so the timestamps decide whether a hole hides one.
class SkipDetector {
 public:
  struct Frame {
    // On the source's timeline, like the interval.
    std::int64_t presentation_ticks = 0;
    std::int64_t interval_ticks = 0;
    std::int64_t order_count = 0;
    bool is_keyframe = false;
    ReferenceStatus references;
  };

  // Takes each frame in decode order. Returns whether frames that it refers to may be missing.
  bool add_frame(const Frame& frame);

 private:
  [[nodiscard]] bool is_hiding_skip(const Frame& frame, std::int64_t step, std::int64_t missing_count) const;
  [[nodiscard]] std::int64_t count_intervals(std::int64_t ticks) const;

  std::optional<Frame> previous_;
  std::int64_t max_presentation_ticks_ = 0;
  // Of the steps between order counts inside a GOP: the range, and the step of one frame. The last is 0 if unknown.
  std::int64_t min_step_ = 0;
  std::int64_t max_step_ = 0;
  std::int64_t unit_step_ = 0;
  // How many more frames must keep the frame rate before it counts as constant.
  int irregular_count_ = 0;
  // The index of the next frame in its GOP, and the length of the previous GOP; 0 if unknown.
  std::int64_t frame_index_ = 0;
  std::int64_t gop_frame_count_ = 0;
  bool is_gop_whole_ = false;
};

}  // namespace ridgeline
