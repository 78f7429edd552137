#include "power/airtime_budget.h"

#include <algorithm>
#include <utility>

#include "power/battery_forecast.h"

namespace ridgeline {
namespace {

// The budget is the hours left over this. A higher value sheds earlier; journal/power.md compares some.
constexpr double kFullBudgetHours = 36;
constexpr double kMinBudget = 0.05;
// Beyond every target delay of the rate allocation.
constexpr Duration kMaxDelay = 1s;

double compute_budget(const std::optional<BatteryInfo>& battery) {
  if (!battery || !battery->minutes_left || battery->percent >= kMaxSavingPercent) return 1;
  return std::max(kMinBudget, *battery->minutes_left / 60.0 / kFullBudgetHours);
}

}  // namespace

Duration AirtimeBudget::update_delay(MonotonicTime now, Duration busy_time, const std::optional<BatteryInfo>& battery) {
  const Duration elapsed = now - std::min(now, std::exchange(update_time_, now));
  const double busy_s = to_seconds(busy_time - std::exchange(busy_time_, busy_time));
  const double budget = compute_budget(battery);
  delay_ = budget >= 1 ? 0us : std::clamp(delay_ + from_seconds(busy_s / budget) - elapsed, 0us, kMaxDelay);
  return delay_;
}

}  // namespace ridgeline
