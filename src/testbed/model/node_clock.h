#pragma once

#include "core/node.h"

namespace ridgeline {

// The clocks of one boot of a node, as functions of the test bed's time: a Duration since the start of the run.
// The monotonic clock has a random origin and drifts by up to 50 ppm.
class NodeClock final : public WallClock {
 public:
  // `start_utc` is the true time at the start of the run.
  NodeClock(BootId boot_id, UtcTime start_utc);

  [[nodiscard]] MonotonicTime to_monotonic(Duration testbed_time) const;
  // The earliest test bed time at which the monotonic clock reads at least `time`. Maps kNever to Duration::max().
  [[nodiscard]] Duration to_testbed(MonotonicTime time) const;

  [[nodiscard]] UtcTime get_utc(MonotonicTime now) const override;
  // The wall clock's total error, from NodeFaults::clock_offset.
  void set_wall_clock_offset(Duration offset) { wall_clock_offset_ = offset; }

 private:
  MonotonicTime origin_;
  double drift_;
  UtcTime start_utc_;
  Duration wall_clock_offset_{};
};

}  // namespace ridgeline
