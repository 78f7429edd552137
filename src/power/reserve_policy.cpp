#include "power/reserve_policy.h"

#include "power/battery_forecast.h"

namespace ridgeline {
namespace {

// Switching the camera off lengthens the forecast and lets a voltage recover, which alone must not end the mode.
constexpr double kHysteresisPercent = 10;
constexpr double kHysteresisFactor = 2;

}  // namespace

bool is_battery_low(const ReserveConfig& config, const BatteryInfo& battery, bool was_low) {
  const double percent = battery.percent - (was_low ? kHysteresisPercent : 0);
  const double min_minutes_left = 60 * config.hours_left * (was_low ? kHysteresisFactor : 1);
  return (config.percent > 0 && percent < config.percent) ||
         (percent < kMaxSavingPercent && battery.minutes_left && *battery.minutes_left < min_minutes_left);
}

}  // namespace ridgeline
