#pragma once

#include <algorithm>

#include "core/units.h"

namespace ridgeline {

// Limits a node's wake-ups while its host or its route is short of CPU time, so that each wake-up, here and at the next
// hops, serves more frames. journal/cpu-shortage.md has the measurements.
class WakeupThrottle {
 public:
  // `lateness` is how long after its timer the process ran. A standing run queue delays every wake-up. A burst of work
  // or a hypervisor delays only some, and sleeping would not shorten those waits. So this tracks the lower tercile.
  void add_sample(Duration lateness) {
    const Duration step = (lateness_ + kFreeLateness) / kInverseStep;
    lateness_ = std::clamp(lateness > lateness_ ? lateness_ + step : lateness_ - 2 * step, 0us, kMaxLateness);
  }

  // A fair scheduler delays only the busiest processes, so the others learn of a shortage from `route_cpu_delay`.
  [[nodiscard]] Duration get_min_sleep(Duration route_cpu_delay) const {
    const Duration host_sleep = kGain * (lateness_ - kFreeLateness);
    const Duration route_sleep = (route_cpu_delay - kFreeRouteDelay) / kInverseRouteGain;
    return std::clamp(std::max(host_sleep, route_sleep), 0us, kMaxSleep);
  }

 private:
  static constexpr int kInverseStep = 24;
  // Even with CPU time to spare, a process waits for the others that wake on the same tick.
  static constexpr Duration kFreeLateness = 1ms;
  // Sleeping delays only the frames of busy nodes, but the run queue delays all, so most of the wait should be sleep.
  static constexpr int kGain = 4;
  // Limits the sleep to 8 ms. A longer one saves few wake-ups, and would itself count as the route's CPU delay.
  static constexpr Duration kMaxLateness = 3ms;
  // The route's delay includes these sleeps. The gain is low enough that they end with the shortage.
  static constexpr Duration kFreeRouteDelay = 20ms;
  static constexpr int kInverseRouteGain = 5;
  // With retries, a block needs about 60 wake-ups in sequence. Longer sleeps would make it late.
  static constexpr Duration kMaxSleep = 16ms;

  Duration lateness_{};
};

}  // namespace ridgeline
