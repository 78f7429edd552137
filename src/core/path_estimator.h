#pragma once

#include <algorithm>

#include "core/units.h"

namespace ridgeline {

// Splits the delay of one ordered connection into its base and its queue. The samples may be round trips, or one-way
// delays with any constant clock offset. Use one instance per connection.
class PathEstimator {
 public:
  void add_sample(MonotonicTime now, Duration delay) {
    if (now - window_start_time_ >= kBaseWindow) {
      window_start_time_ = now;
      previous_min_delay_ = min_delay_;
      min_delay_ = delay;
    }
    min_delay_ = std::min(min_delay_, delay);
    latest_delay_ = delay;
    probe_time_ = kNever;
  }

  // A probe has been sent. Until the next sample, its age counts as a round trip, so a silent path is a slow one.
  void record_probe(MonotonicTime now) { probe_time_ = std::min(probe_time_, now); }

  [[nodiscard]] bool has_sample() const { return window_start_time_ != kDistantPast; }
  // The minimum of the recent samples, or zero before the first.
  [[nodiscard]] Duration get_base_delay() const {
    return has_sample() ? std::min(min_delay_, previous_min_delay_) : Duration::zero();
  }
  [[nodiscard]] Duration get_latest_delay() const { return latest_delay_; }
  [[nodiscard]] Duration get_queue_delay(MonotonicTime now) const {
    return (probe_time_ <= now ? std::max(latest_delay_, now - probe_time_) : latest_delay_) - get_base_delay();
  }

 private:
  // The base is the minimum of one to two windows, so that it follows a new route and the drift of two clocks.
  static constexpr Duration kBaseWindow = 60s;

  MonotonicTime window_start_time_ = kDistantPast;
  MonotonicTime probe_time_ = kNever;
  Duration min_delay_ = Duration::max();
  Duration previous_min_delay_ = Duration::max();
  Duration latest_delay_{};
};

}  // namespace ridgeline
