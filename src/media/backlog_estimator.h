#pragma once

#include <algorithm>

#include "core/units.h"

namespace ridgeline {

// Estimates how long a live source's frames waited before they arrived, so that the burst of old frames after a
// stalled connection is not taken for live video.
class BacklogEstimator {
 public:
  // Takes the time since the previous frame by the receiver's clock and by the source's timestamps.
  Duration estimate_delay(Duration arrival_interval, Duration timestamp_interval) {
    const Duration excess = arrival_interval - timestamp_interval;
    if (excess >= kMinStall) {
      time_without_progress_ = 0s;
    } else if (time_without_progress_ < kProgressTimeout) {
      // Does not grow while the burst arrives at twice real time or faster, however long that lasts.
      time_without_progress_ = std::max<Duration>(time_without_progress_ + arrival_interval + excess, 0s);
    }
    // The upper limit keeps the delay from accumulating if the source's timestamps run far too slowly.
    delay_ = std::clamp<Duration>(delay_ + excess, 0s, std::max(delay_, arrival_interval));
    if (time_without_progress_ >= kProgressTimeout) delay_ = 0s;
    return delay_;
  }

 private:
  static constexpr Duration kMinStall = 250ms;
  // A delay that does not shrink is an error in the source's timestamps, and must not make all later video late.
  static constexpr Duration kProgressTimeout = 1s;

  Duration delay_{};
  Duration time_without_progress_ = kProgressTimeout;
};

}  // namespace ridgeline
