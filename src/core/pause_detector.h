#pragma once

#include <utility>

#include "core/units.h"

namespace ridgeline {

// Notices that this process did not run, which from the inside looks like the silence or delay of every other node.
class PauseDetector {
 public:
  // An interval of `threshold` or more between two polls is a pause. So is that before the first, without `start_time`.
  constexpr explicit PauseDetector(Duration threshold, MonotonicTime start_time = kDistantPast)
      : threshold_(threshold), poll_time_(start_time) {}

  // Returns the length of the pause that ends now, or zero.
  Duration poll(MonotonicTime now) {
    const Duration interval = now - std::exchange(poll_time_, now);
    if (interval < threshold_) return Duration::zero();
    end_time_ = now;
    return interval;
  }

  // Whether a pause has ended less than `age` ago, or would at a poll now.
  [[nodiscard]] bool has_paused(MonotonicTime now, Duration age) const {
    return now - poll_time_ >= threshold_ || now - end_time_ < age;
  }
  [[nodiscard]] MonotonicTime get_poll_time() const { return poll_time_; }

 private:
  Duration threshold_;
  MonotonicTime poll_time_;
  MonotonicTime end_time_ = kDistantPast;
};

}  // namespace ridgeline
