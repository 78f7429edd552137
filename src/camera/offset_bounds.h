#pragma once

#include "camera/time_refiner.h"

namespace ridgeline {

// What the gateways' samples prove about UTC: the intersection of their ranges, widened by the drift since.
class OffsetBounds {
 public:
  void add_sample(MonotonicTime now, GatewayTime time);
  // How far `utc` may be from the gateways' time at `now`. Requires a sample.
  [[nodiscard]] Duration compute_max_error(MonotonicTime now, UtcTime utc) const;

 private:
  [[nodiscard]] Duration compute_drift(MonotonicTime now) const;

  // Of UTC minus the monotonic time, at `sample_time_`.
  Duration min_offset_{};
  Duration max_offset_{};
  std::optional<MonotonicTime> sample_time_;
};

}  // namespace ridgeline
