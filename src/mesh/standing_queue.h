#pragma once

#include <algorithm>
#include <utility>

#include "core/units.h"

namespace ridgeline {

// A route advertises one unit of shortage for this much standing delay. Its next hops' levels combine as a soft
// maximum, so a much smaller unit would make one relay's queue throttle every camera that sometimes uses it.
inline constexpr Duration kDelayPerShortageLevel = 400ms;

// The least delay of a queue over the recent time in which it was served, as in CoDel (RFC 8289). Bursts drain within
// that time, and a fade serves nothing, so only an excess of load makes a queue stand.
class StandingQueue {
 public:
  void add_sample(MonotonicTime now, Duration delay, bool is_served) {
    current_min_ = std::min(current_min_, delay);
    if (!is_served) return;
    served_duration_ += std::min(now - std::exchange(service_time_, now), kMaxServiceInterval);
    if (served_duration_ < kWindow) return;
    served_duration_ = 0us;
    previous_min_ = std::exchange(current_min_, delay);
  }

  [[nodiscard]] Duration get_delay() const { return std::min(previous_min_, current_min_); }

 private:
  // The minimum covers one to two windows.
  static constexpr Duration kWindow = 100ms;
  // A longer time between two batches is a stall.
  static constexpr Duration kMaxServiceInterval = 30ms;

  Duration previous_min_{};
  Duration current_min_{};
  Duration served_duration_{};
  MonotonicTime service_time_ = kDistantPast;
};

}  // namespace ridgeline
