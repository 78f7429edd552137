#include "media/skip_detector.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace ridgeline {
namespace {

constexpr int kMinRegularFrameCount = 8;

}  // namespace

bool SkipDetector::add_frame(const Frame& frame) {
  bool has_skip = frame.references.has_missing_reference;
  if (previous_ && !frame.is_keyframe && !frame.references.resets_order_count &&
      !previous_->references.resets_order_count) {
    const std::int64_t step = frame.order_count - previous_->order_count;
    const std::int64_t missing_count =
        unit_step_ == 0 ? 0
                        : count_intervals(frame.presentation_ticks - previous_->presentation_ticks) - step / unit_step_;
    has_skip |= unit_step_ > 0 && is_hiding_skip(frame, step, missing_count);
    if (!has_skip && frame_index_ > 0) {
      min_step_ = unit_step_ == 0 ? step : std::min(min_step_, step);
      max_step_ = std::max(max_step_, step);
      unit_step_ = std::gcd(unit_step_, step);
      irregular_count_ = missing_count != 0 ? kMinRegularFrameCount : std::max(irregular_count_ - 1, 0);
    }
  }
  if (frame.is_keyframe) {
    // A GOP that has lost frames seems shorter than it is.
    const bool follows_hole =
        previous_ && count_intervals(frame.presentation_ticks - max_presentation_ticks_) >
                         std::max<std::int64_t>(max_step_ / std::max<std::int64_t>(unit_step_, 1), 1);
    if (is_gop_whole_ && !follows_hole) gop_frame_count_ = frame_index_;
    frame_index_ = 0;
  }
  is_gop_whole_ = frame.is_keyframe || (is_gop_whole_ && !has_skip);
  if (frame.is_keyframe || frame_index_ > 0) ++frame_index_;
  max_presentation_ticks_ = std::max(max_presentation_ticks_, frame.presentation_ticks);
  previous_ = frame;
  return has_skip;
}

// `missing_count` is the number of frames that the timestamps have room for beyond the order count's `step`.
bool SkipDetector::is_hiding_skip(const Frame& frame, std::int64_t step, std::int64_t missing_count) const {
  const ReferenceStatus& references = frame.references;
  const std::int64_t hole_count = count_intervals(frame.presentation_ticks - max_presentation_ticks_) - 1;
  if (hole_count <= 0) return false;
  if (references.has_allowed_gap && hole_count >= max_step_ / unit_step_) return true;
  // Time has advanced, so only a lost IDR or a wrap can have set the order count back.
  if (step <= 0 && step < min_step_) return true;
  const std::int64_t number_period = references.frame_number_period;
  if (step > max_step_ && number_period > 0 && hole_count >= number_period) {
    return min_step_ < 0 || (step / unit_step_ - 1) % number_period == 0;
  }

  // Dropping whole GOPs, or a whole period of the counters, leaves them unbroken. At a variable frame rate, a hole's
  // length says nothing about that.
  if (missing_count <= 0 || irregular_count_ > 0) return false;
  const std::int64_t period = std::max(number_period, references.order_count_period / unit_step_);
  const std::int64_t index = frame_index_ + missing_count;
  return period > 0 && ((gop_frame_count_ > 0 ? index % gop_frame_count_ : index) - frame_index_) % period == 0;
}

std::int64_t SkipDetector::count_intervals(std::int64_t ticks) const {
  const std::int64_t interval_ticks = std::max<std::int64_t>(previous_.value().interval_ticks, 1);
  return std::llround(static_cast<double>(ticks) / static_cast<double>(interval_ticks));
}

}  // namespace ridgeline
