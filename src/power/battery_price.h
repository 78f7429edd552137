#pragma once

#include "core/node_info.h"

namespace ridgeline {

// What a relay's battery adds to the price of its transmissions, as a multiple of an idle radio's airtime.
double compute_battery_price(const std::optional<BatteryInfo>& battery);

}  // namespace ridgeline
