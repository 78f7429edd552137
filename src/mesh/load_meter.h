#pragma once

#include <algorithm>
#include <utility>

#include "core/units.h"

namespace ridgeline {

// Smooths a node's queueing delay and the share of time that its radio is busy.
class LoadMeter {
 public:
  // `busy_time` counts from boot.
  void add_sample(MonotonicTime now, Duration queue_delay, Duration busy_time) {
    const double elapsed_s = to_seconds(now - std::exchange(sample_time_, now));
    const double window_s = elapsed_s + to_seconds(kSmoothingTime);
    // A sample after a long sleep says nothing about that sleep.
    const Duration delay = std::min(std::exchange(queue_delay_, queue_delay), queue_delay);
    price_s_ += (to_seconds(delay) - price_s_) * elapsed_s / window_s;
    utilization_ +=
        (to_seconds(busy_time - std::exchange(busy_time_, busy_time)) - utilization_ * elapsed_s) / window_s;
  }

  // The node's price is its smoothed delay. The queue itself integrates any excess load, so no controller needs to, and
  // the price falls as soon as the queue drains. An idle hop adds nothing to a route's price.
  [[nodiscard]] Duration get_price() const { return from_seconds(price_s_); }
  [[nodiscard]] double get_utilization() const { return std::min(utilization_, 1.0); }

 private:
  // Longer than the burst of a keyframe.
  static constexpr Duration kSmoothingTime = 120ms;

  double price_s_ = 0;
  double utilization_ = 0;
  Duration queue_delay_{};
  Duration busy_time_{};
  MonotonicTime sample_time_ = kDistantPast;
};

}  // namespace ridgeline
