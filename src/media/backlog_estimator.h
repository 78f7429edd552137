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
    time_since_stall_ = excess >= kMinStall ? 0s : time_since_stall_ + arrival_interval;
    // The upper limit keeps the delay from accumulating if the source's timestamps run far too slowly.
    delay_ = std::clamp<Duration>(delay_ + excess, 0s, std::max(delay_, arrival_interval));
    if (time_since_stall_ >= kMaxBurstDuration) delay_ = 0s;
    return delay_;
  }

 private:
  static constexpr Duration kMinStall = 250ms;
  // A delay that outlasts this is an error in the source's timestamps, and must not make all later video late.
  static constexpr Duration kMaxBurstDuration = 1s;

  Duration delay_{};
  Duration time_since_stall_ = kMaxBurstDuration;
};

}  // namespace ridgeline
