#include "power/battery_forecast.h"

#include <algorithm>
#include <cmath>

namespace ridgeline {
namespace {

constexpr double kHoursPerDay = 24;
constexpr double kSampleIntervalHours = 0.2;
// Over a shorter time, one step of a controller that reports whole percents would look like a steep discharge.
constexpr double kMinSlopeHours = 1;
constexpr double kMaxHoursLeft = 30 * kHoursPerDay;

}  // namespace

BatteryInfo BatteryForecast::add_reading(Duration time, double charge_ratio) {
  const Reading current{to_seconds(time) / 3600, charge_ratio};
  while (!history_.empty() && history_.front().hour < current.hour - kHoursPerDay) history_.pop_front();
  if (history_.empty() || current.hour - history_.back().hour >= kSampleIntervalHours) history_.push_back(current);
  BatteryInfo info{.percent = static_cast<std::int8_t>(std::lround(charge_ratio * 100))};
  if (const double hours_left = compute_hours_left(current); hours_left <= kMaxHoursLeft)
    info.minutes_left = static_cast<std::uint16_t>(std::lround(hours_left * 60));
  return info;
}

// Both bounds are continuous in the readings, so a price does not jump when the end moves to another night.
double BatteryForecast::compute_hours_left(const Reading& current) const {
  const Reading& first = history_.front();
  if (current.hour - first.hour < kMinSlopeHours) return HUGE_VAL;
  const double mean_drain = (first.charge_ratio - current.charge_ratio) / (current.hour - first.hour);
  // How far the charge fell below the line of its mean drain, and its steepest fall per hour.
  double max_dip = 0;
  double max_drain = mean_drain;
  auto earlier = history_.begin();
  for (const Reading& reading : history_) {
    max_dip = std::max(max_dip, first.charge_ratio - mean_drain * (reading.hour - first.hour) - reading.charge_ratio);
    if (reading.hour - earlier->hour < kMinSlopeHours) continue;
    while (reading.hour - std::next(earlier)->hour >= kMinSlopeHours) ++earlier;
    max_drain = std::max(max_drain, (earlier->charge_ratio - reading.charge_ratio) / (reading.hour - earlier->hour));
  }
  const double margin = current.charge_ratio - max_dip;
  if (max_drain <= 0 || (margin > 0 && mean_drain <= 0)) return HUGE_VAL;
  return std::max(current.charge_ratio / max_drain, margin > 0 ? margin / mean_drain : 0);
}

}  // namespace ridgeline
