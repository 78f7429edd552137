#pragma once

#include "core/node_info.h"
#include "core/units.h"

namespace ridgeline {

// The share of time for which a relay's battery can afford its radios, and a virtual queue that drains at that share.
// The relay advertises the queue's delay as if it were real, so packets avoid it and cameras shed as in any overload.
// No packet waits, so a budget below what the substreams need cuts nobody off. See journal/power.md.
class AirtimeBudget {
 public:
  // `busy_time` is the sum over the relay's radios since its boot. Returns the virtual queue's delay.
  Duration update_delay(MonotonicTime now, Duration busy_time, const std::optional<BatteryInfo>& battery);

 private:
  MonotonicTime update_time_ = kNever;
  Duration busy_time_{};
  Duration delay_{};
};

}  // namespace ridgeline
