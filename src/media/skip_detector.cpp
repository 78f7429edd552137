#include "media/skip_detector.h"

#include <algorithm>

#include "core/block.h"

namespace ridgeline {
namespace {

// The shortest period with which a slice header's frame number or order count can wrap.
constexpr std::int64_t kMinWrapFrameCount = 16;

}  // namespace

bool SkipDetector::add_frame(const FrameTimes& times, int order_count, bool is_keyframe) {
  const std::int64_t step = std::int64_t{order_count} - std::exchange(order_count_, order_count);
  const Duration hole = times.capture_time - std::min(end_time_, times.capture_time);
  const bool is_regular = !order_steps_.empty() && std::ranges::min(order_steps_) > 0;
  const bool has_skip =
      !is_keyframe && hole >= kMinHoleDuration && is_regular &&
      (std::ranges::count(order_steps_, step) == 0 || could_hide_skip((hole + duration_ / 2) / duration_));
  end_time_ = times.capture_time + times.duration;
  duration_ = std::max<Duration>(times.duration, 1us);

  if (is_keyframe) {
    // A GOP with a hole seems shorter than it is.
    if (is_gop_whole_ && hole < kMinHoleDuration) gop_frame_count_ = frame_index_;
    frame_index_ = 0;
  } else if (frame_index_ > 0 && !has_skip) {
    if (order_steps_.size() == kMaxReorderDepth) order_steps_.pop_front();
    order_steps_.push_back(step);
  }
  is_gop_whole_ = is_keyframe || (is_gop_whole_ && hole < kMinHoleDuration);
  if (is_keyframe || frame_index_ > 0) ++frame_index_;
  return has_skip;
}

// Dropping whole GOPs, or a whole period of the count, leaves it unbroken.
bool SkipDetector::could_hide_skip(std::int64_t missing_count) const {
  const std::int64_t index = frame_index_ + missing_count;
  return ((gop_frame_count_ > 0 ? index % gop_frame_count_ : index) - frame_index_) % kMinWrapFrameCount == 0;
}

}  // namespace ridgeline
