#pragma once

#include <map>
#include <optional>

#include "core/ids.h"
#include "core/units.h"

namespace ridgeline {

// Maps the camera's monotonic clock to the gateways' UTC. It slews toward the gateways that agree with it. It steps
// only if none does and another time has persisted, so that one wrong clock does not mislabel footage.
class UtcAnchor {
 public:
  // The first sample that `is_confirmed` by the wired majority corrects the time at once. From then on, other samples
  // are ignored.
  void add_sample(MonotonicTime now, GatewayId gateway, UtcTime gateway_utc, bool is_confirmed);
  // Requires a sample.
  [[nodiscard]] UtcTime convert(MonotonicTime time) const { return UtcTime{time.time_since_epoch() + *offset_}; }

 private:
  // Its times are values of contact_time_.
  struct GatewayClock {
    Duration offset{};
    Duration sample_time{};
    Duration step_time{};
  };

  [[nodiscard]] bool agrees_with_any_gateway() const;

  std::optional<Duration> offset_;
  bool is_confirmed_ = false;
  std::map<GatewayId, GatewayClock> clocks_;
  MonotonicTime sample_time_ = kDistantPast;
  // Stops during an outage, in which no gateway's time is seen to persist.
  Duration contact_time_{};
};

}  // namespace ridgeline
