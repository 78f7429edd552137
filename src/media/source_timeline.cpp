#include "media/source_timeline.h"

#include <algorithm>
#include <array>

#include "media/video_source.h"

namespace ridgeline {
namespace {

constexpr std::int64_t kMaxReorderTicks = 10 * kTicksPerSecond;
constexpr std::size_t kIntervalSampleCount = 5;

}  // namespace

void SourceTimeline::reserve_reorder_depth(std::size_t depth) {
  reorder_depth_ = std::clamp(depth, reorder_depth_, kMaxReorderDepth);
}

void SourceTimeline::reset() {
  const SourceTimeline previous = std::exchange(*this, {});
  reorder_depth_ = previous.reorder_depth_;
  repair_count_ = previous.repair_count_;
}

FrameTimestamps SourceTimeline::append_frame(const SourceTiming& timing, std::int64_t max_step_ticks) {
  if (recent_steps_.empty()) interval_ticks_ = timing.nominal_interval_ticks;
  if (last_decode_ticks_ < 0) max_presentation_ticks_ = -interval_ticks_;
  // The first steps of a stream that starts inside a GOP can span frames that are displayed between the received ones.
  if (timing.arrival_time && timing.presentation_ticks && offset_ticks_ &&
      recent_steps_.size() < kIntervalSampleCount) {
    const std::int64_t distance_ticks = *timing.presentation_ticks + *offset_ticks_ - max_presentation_ticks_;
    const bool is_reordered = distance_ticks < 0 && timing.reorder_depth > 0;
    const bool adds_depth = distance_ticks > 0 && timing.is_idr && pending_ticks_.size() < reorder_depth_;
    if (is_reordered || adds_depth) interval_ticks_ = std::min(interval_ticks_, std::abs(distance_ticks));
  }
  // Each frame of added reorder depth delays presentation by one interval.
  while (pending_ticks_.size() < reorder_depth_) {
    max_presentation_ticks_ += interval_ticks_;
    pending_ticks_.insert(max_presentation_ticks_);
    if (offset_ticks_) *offset_ticks_ += interval_ticks_;
  }

  const std::optional<std::int64_t> previous_offset_ticks = offset_ticks_;
  const std::int64_t presentation_ticks = map_presentation_ticks(timing, max_step_ticks);
  const std::int64_t step_ticks = presentation_ticks - max_presentation_ticks_;
  if (timing.is_in_order && timing.arrival_time && step_ticks > 0 && !pending_ticks_.empty()) {
    // A reorder depth that is declared but unused keeps its duration when the frame rate changes.
    shift_pending_ticks(step_ticks - std::max<std::int64_t>(*pending_ticks_.begin() - last_decode_ticks_, 1));
  } else if (timing.is_idr && step_ticks - interval_ticks_ >= to_ticks(kMinHoleDuration)) {
    // Otherwise the first frames after a hole would be decoded, and so dated, before it.
    shift_pending_ticks(step_ticks - interval_ticks_);
  }
  pending_ticks_.insert(presentation_ticks);
  std::int64_t decode_ticks = last_decode_ticks_ + 1;
  if (presentation_ticks < decode_ticks && timing.reorder_depth > reorder_depth_) {
    reserve_reorder_depth(reorder_depth_ + 1);
  } else {
    const std::int64_t earliest_ticks = pending_ticks_.extract(pending_ticks_.begin()).value();
    // A step that only keeps the decode times increasing says nothing about the frame rate.
    const bool is_forced = timing.arrival_time && earliest_ticks < decode_ticks;
    decode_ticks = std::max(decode_ticks, earliest_ticks);
    if (frames_since_rebase_++ > reorder_depth_ && !is_forced) measure_interval(decode_ticks - last_decode_ticks_);
  }
  last_decode_ticks_ = decode_ticks;
  max_presentation_ticks_ = std::max({max_presentation_ticks_, presentation_ticks, decode_ticks});
  return {decode_ticks, std::max(presentation_ticks, decode_ticks),
          previous_offset_ticks ? *previous_offset_ticks - *offset_ticks_ : 0};
}

std::int64_t SourceTimeline::compute_step_ticks(std::int64_t source_ticks) const {
  return offset_ticks_ ? source_ticks + *offset_ticks_ - max_presentation_ticks_ - compute_max_reorder_ticks() : 0;
}

std::int64_t SourceTimeline::compute_max_reorder_ticks() const {
  return reorder_depth_ > 0 ? std::min(interval_ticks_ * std::int64_t{kMaxReorderDepth}, kMaxReorderTicks) : 0;
}

void SourceTimeline::shift_pending_ticks(std::int64_t shift_ticks) {
  for (const std::int64_t ticks : std::exchange(pending_ticks_, {})) pending_ticks_.insert(ticks + shift_ticks);
}

std::int64_t SourceTimeline::map_presentation_ticks(const SourceTiming& timing, std::int64_t max_step_ticks) {
  if (!offset_ticks_) return rebase(timing);

  if (timing.presentation_ticks) {
    const std::int64_t ticks = *timing.presentation_ticks + *offset_ticks_;
    const std::int64_t step_ticks = ticks - max_presentation_ticks_;
    if (step_ticks > 0 && step_ticks <= max_step_ticks + compute_max_reorder_ticks()) return ticks;
    if (step_ticks < 0 && timing.reorder_depth > 0) return ticks;
    // An isolated repeat keeps the offset; otherwise every repeat would stretch the timeline by a frame.
    if (step_ticks <= 0 && step_ticks > -interval_ticks_ / 2 && frames_since_rebase_ > 1) {
      ++repair_count_;
      frames_since_rebase_ = 0;
      return max_presentation_ticks_ + (interval_ticks_ + 1) / 2;
    }
  }
  ++repair_count_;
  return rebase(timing);
}

std::int64_t SourceTimeline::rebase(const SourceTiming& timing) {
  const std::int64_t ticks = max_presentation_ticks_ + interval_ticks_;
  if (timing.presentation_ticks) offset_ticks_ = ticks - *timing.presentation_ticks;
  frames_since_rebase_ = 0;
  return ticks;
}

// The median ignores jitter and holes. The limit follows a rise of the frame rate at once, so that blocks do not
// overlap.
void SourceTimeline::measure_interval(std::int64_t step_ticks) {
  // A single long step may be a stall.
  const std::int64_t max_ticks =
      recent_steps_.empty() ? std::max(interval_ticks_, kTicksPerSecond) : step_ticks + to_ticks(kMinHoleDuration) / 2;
  if (recent_steps_.size() == kIntervalSampleCount) recent_steps_.pop_front();
  recent_steps_.push_back(step_ticks);
  std::array<std::int64_t, kIntervalSampleCount> steps{};
  std::ranges::partial_sort_copy(recent_steps_, steps);
  interval_ticks_ = std::min(steps.at((recent_steps_.size() - 1) / 2), max_ticks);
}

}  // namespace ridgeline
