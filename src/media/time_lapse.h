#pragma once

#include <optional>

#include "media/video_source.h"

namespace ridgeline {

inline constexpr Duration kTimeLapseFrameDuration = 100ms;

// Selects one keyframe for each interval of a time-lapse. The intervals are counted from the first keyframe, so that
// neither jitter nor a GOP that does not divide the interval accumulates.
class TimeLapseSampler {
 public:
  // Requires interval >= 1s.
  explicit TimeLapseSampler(Duration interval) : interval_(interval) {}

  // Keyframes that are thinned to at least half the interval still include one in every whole interval. That doubles
  // the disk's seeks, so a long interval is thinned to its full length. The selection then drifts by up to a GOP per
  // picture, and find_hidden_times() fills the rare interval that it skips.
  [[nodiscard]] Duration get_keyframe_spacing() const {
    return interval_ >= 1min ? interval_ : interval_ / 2 - kMaxJitter;
  }
  [[nodiscard]] bool admit_keyframe(UtcTime time);
  // Thinning can hide all keyframes of an interval in which the footage ends. Returns the times of those, if the next
  // keyframe, which is at `next_time` or absent, would leave an interval without one.
  [[nodiscard]] std::optional<std::pair<UtcTime, UtcTime>> find_hidden_times(std::optional<UtcTime> next_time) const;

 private:
  static constexpr Duration kMaxJitter = 250ms;

  Duration interval_;
  std::optional<UtcTime> next_interval_start_;
  UtcTime previous_time_ = UtcTime::min();
};

// Returns `keyframe` in a form that resets a decoder, so that any keyframe may precede it. Empty if it is only a
// recovery point, which has no such form.
std::optional<VideoFrame> make_independent_keyframe(VideoFrame keyframe);

// Returns `keyframe` alone, timed as frame `frame_index` of a time-lapse.
Block make_time_lapse_block(VideoFrame keyframe, std::int64_t frame_index);

}  // namespace ridgeline
