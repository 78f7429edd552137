#pragma once

#include <optional>

#include "core/units.h"

namespace ridgeline {

// Converts a remote node's monotonic times to local times that are never later than the truth, so that an age is
// never underestimated. Delayed or replayed samples only loosen the bound. Use one instance per remote boot.
class ClockBound {
 public:
  // Records that the remote clock read `remote_time` at or after `local_time`: for example, a request sent at
  // `local_time` was received at `remote_time`.
  void add_sample(MonotonicTime local_time, MonotonicTime remote_time) {
    if (sample_ && local_time < *compute_earliest_local_time(remote_time)) return;
    sample_ = Sample{local_time, remote_time};
  }

  // Empty before the first sample.
  [[nodiscard]] std::optional<MonotonicTime> compute_earliest_local_time(MonotonicTime remote_time) const {
    if (!sample_) return std::nullopt;
    const Duration elapsed = remote_time - sample_->remote_time;
    return sample_->local_time + elapsed - std::chrono::abs(elapsed) / kInverseMaxDrift;
  }

 private:
  // 200 ppm between the two clocks.
  static constexpr int kInverseMaxDrift = 5000;

  struct Sample {
    MonotonicTime local_time;
    MonotonicTime remote_time;
  };
  std::optional<Sample> sample_;
};

}  // namespace ridgeline
