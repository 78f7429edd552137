#pragma once

#include <algorithm>

#include "core/units.h"

namespace ridgeline {

// How long to leave something alone that has failed, when only trying it again can show whether it works.
class ExponentialBackoff {
 public:
  // A failure within `memory` of the previous delay's end quadruples the delay, and a later one resets it.
  constexpr ExponentialBackoff(Duration min_delay, Duration max_delay, Duration memory)
      : min_delay_(min_delay), max_delay_(max_delay), memory_(memory) {}

  void record_failure(MonotonicTime now) {
    delay_ = is_remembered(now) ? std::min(kFactor * delay_, max_delay_) : min_delay_;
    end_time_ = now + delay_;
  }
  // Ends the current delay early.
  void cancel_delay(MonotonicTime now) { end_time_ = std::min(end_time_, now); }

  [[nodiscard]] bool is_waiting(MonotonicTime now) const { return now < end_time_; }
  // Whether a failure now would count as a recurrence.
  [[nodiscard]] bool is_remembered(MonotonicTime now) const { return now - end_time_ < memory_; }
  [[nodiscard]] MonotonicTime get_end_time() const { return end_time_; }

 private:
  static constexpr int kFactor = 4;

  Duration min_delay_;
  Duration max_delay_;
  Duration memory_;
  Duration delay_{};
  MonotonicTime end_time_ = kDistantPast;
};

}  // namespace ridgeline
