#include "testbed/model/battery_model.h"

#include <algorithm>
#include <cmath>
#include <numbers>

namespace ridgeline {
namespace {

// The solar yield up to `hour`, in days' yields. The sun follows a half sine from hour 12 to hour 24 of each day.
double integrate_sunlight(double hour) {
  const double angle = std::numbers::pi * std::max(0.0, std::fmod(hour, 24) - 12) / 12;
  return std::floor(hour / 24) + (1 - std::cos(angle)) / 2;
}

}  // namespace

double BatteryModel::compute_load_w(Duration interval, double transmit_s, double wakeup_count) const {
  return settings_.idle_w +
         (settings_.transmit_w * transmit_s + settings_.wakeup_j * wakeup_count) / to_seconds(interval);
}

void BatteryModel::advance_to_hour(double hour, double load_w) {
  const double yield_wh = settings_.solar_wh_per_day * (integrate_sunlight(hour) - integrate_sunlight(hour_));
  charge_wh_ = std::clamp(charge_wh_ + yield_wh - load_w * (hour - hour_), 0.0, settings_.battery_wh);
  hour_ = hour;
  is_empty_ = charge_wh_ <= (is_empty_ ? settings_.restart_wh : 0);
}

}  // namespace ridgeline
