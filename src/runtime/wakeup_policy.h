#pragma once

#include <optional>

#include "core/units.h"

namespace ridgeline {

// Trades a radio node's latency for fewer wake-ups, as far as its host or its route is short of CPU time. Each wake-up,
// here and at the next hops, then serves more frames. journal/cpu-shortage.md has the measurements.
class WakeupPolicy {
 public:
  // Without `fixed_tick_interval`, the tick is 1 ms while the node's timers are punctual, and otherwise 2 ms.
  explicit WakeupPolicy(std::optional<Duration> fixed_tick_interval = {}) : fixed_tick_interval_(fixed_tick_interval) {}

  // `lateness` is how long after its timer the process ran.
  void add_lateness(Duration lateness);
  // Call it for each wake-up that has read input. Returns whether more probably follows within `poll_interval`, so that
  // a timer costs fewer wake-ups than waiting on the socket.
  bool record_input(MonotonicTime now, Duration poll_interval);

  [[nodiscard]] Duration get_tick_interval() const;
  // A fair scheduler delays only the busiest processes, so the others learn of a shortage from `route_cpu_delay`.
  [[nodiscard]] Duration get_min_sleep(Duration route_cpu_delay) const;

 private:
  std::optional<Duration> fixed_tick_interval_;
  Duration mean_lateness_{};
  // The lower tercile. A standing run queue delays every wake-up. A burst of work or a hypervisor delays only some, and
  // sleeping would not shorten those waits.
  Duration standing_lateness_{};
  MonotonicTime input_time_ = kDistantPast;
  // The recent share of inputs that followed the previous one within the poll interval.
  double hit_ratio_ = 0;
};

}  // namespace ridgeline
