#pragma once

#include <algorithm>

#include "core/units.h"

namespace ridgeline {

// Limits a node's wake-ups while its host is short of CPU time, so that each one serves more frames. A node that has
// been idle still reacts at once. journal/cpu-shortage.md has the measurements.
class WakeupThrottle {
 public:
  // `lateness` is how long after its timer the process ran, which is its wait in the host's run queue.
  void add_sample(Duration lateness) { lateness_ += (std::clamp(lateness, 0us, kMaxSleep) - lateness_) / kSampleCount; }

  // The least time to sleep after a wake-up that had work.
  [[nodiscard]] Duration get_min_sleep() const {
    return std::clamp(kGain * (lateness_ - kFreeLateness), 0us, kMaxSleep);
  }

 private:
  static constexpr int kSampleCount = 16;
  // Even with CPU time to spare, a process waits for the others that wake on the same tick.
  static constexpr Duration kFreeLateness = 1ms;
  // Sleeping delays only the frames of busy nodes, but the run queue delays all, so most of the wait should be sleep.
  static constexpr int kGain = 4;
  // With retries, a block needs about 60 wake-ups in sequence. Longer sleeps would make it late.
  static constexpr Duration kMaxSleep = 16ms;

  Duration lateness_{};
};

}  // namespace ridgeline
