#include "power/battery_price.h"

#include <cmath>

namespace ridgeline {
namespace {

// A steep curve evens out the forecasts of neighboring relays, which is what makes the first of them last longest.
// The offset keeps the price within the range of the surcharge on the air.
// journal/power.md compares other values.
constexpr double kReferenceHours = 72;
constexpr double kReferencePrice = 3;
constexpr double kOffsetHours = 24;
constexpr double kExponent = 7;

}  // namespace

double compute_battery_price(const std::optional<BatteryInfo>& battery) {
  if (!battery || !battery->minutes_left) return 0;
  const double hours_left = *battery->minutes_left / 60.0;
  return kReferencePrice * std::pow((kReferenceHours + kOffsetHours) / (hours_left + kOffsetHours), kExponent);
}

}  // namespace ridgeline
