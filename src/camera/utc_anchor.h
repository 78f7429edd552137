#pragma once

#include <algorithm>
#include <optional>

#include "core/units.h"

namespace ridgeline {

// Maps the camera's monotonic clock to the gateways' UTC. It slews to follow drift, and steps only for an offset that
// persists, so that a brief wrong clock at a gateway does not mislabel footage.
class UtcAnchor {
 public:
  void add_sample(MonotonicTime now, UtcTime gateway_utc) {
    const Duration sampled_offset = gateway_utc.time_since_epoch() - now.time_since_epoch();
    const Duration error = sampled_offset - offset_.value_or(sampled_offset);
    const Duration max_slew = (now - std::exchange(sample_time_, now)) / kInverseSlewRate;
    if (std::chrono::abs(error) < kStepThreshold) agreement_time_ = now;
    if (!offset_ || now - agreement_time_ > kStepDelay) {
      offset_ = sampled_offset;
      agreement_time_ = now;
    } else {
      *offset_ += std::clamp(error, -max_slew, max_slew);
    }
  }

  // Requires a sample.
  [[nodiscard]] UtcTime convert(MonotonicTime time) const { return UtcTime{time.time_since_epoch() + *offset_}; }

 private:
  static constexpr int kInverseSlewRate = 1000;
  static constexpr Duration kStepThreshold = 5s;
  static constexpr Duration kStepDelay = 60s;

  std::optional<Duration> offset_;
  MonotonicTime sample_time_;
  MonotonicTime agreement_time_;
};

}  // namespace ridgeline
