#pragma once

#include "core/node_info.h"
#include "core/units.h"

namespace ridgeline {

// The [reserve] table of a camera node.
struct ReserveConfig {
  // The battery is low below either of these. 0 disables one.
  double hours_left = 24;
  double percent = 15;
  // How long the camera is off between two stills.
  Duration still_interval = 600s;
  // How long it stays on after it was last needed.
  Duration linger = 120s;
  // From switching it on until its first frame.
  Duration boot_timeout = 180s;

  bool operator==(const ReserveConfig&) const = default;
};

// `was_low` is the previous result, which raises the thresholds.
bool is_battery_low(const ReserveConfig& config, const BatteryInfo& battery, bool was_low);

}  // namespace ridgeline
