#pragma once

#include <sched.h>

#include "core/units.h"

namespace ridgeline {

// Keeps the calling thread on the CPU that it shares with the nodes along its routes, so that most frames and wake-ups
// stay on one CPU. Whenever that CPU is too busy, the thread may use any CPU for a while. See journal/runtime.md.
class CpuAffinity {
 public:
  // A frame waits for its node's tick, of at most 4 ms, and for the nodes that run first on that tick.
  static constexpr Duration kMaxFrameDelay = 7ms;
  static constexpr Duration kMinBackoff = 1s;

  // `sector_offset`, in [0, 1), selects among the CPUs that the thread may use now.
  explicit CpuAffinity(double sector_offset);

  // `frame_delay` is how long after its arrival a frame has just reached the node.
  void update(MonotonicTime now, Duration frame_delay);

 private:
  void set_pinned(bool is_pinned);

  bool is_pinned_ = false;
  // When the thread was pinned, or will be.
  MonotonicTime pin_time_ = kDistantPast;
  Duration backoff_{};
  cpu_set_t allowed_cpus_{};
  cpu_set_t home_cpu_{};
};

}  // namespace ridgeline
