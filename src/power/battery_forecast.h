#pragma once

#include <deque>

#include "core/node_info.h"
#include "core/units.h"

namespace ridgeline {

// A forecast may cost video only below this charge. In the first night after a start, it knows no sunshine.
inline constexpr int kMaxSavingPercent = 50;

// Forecasts when a battery runs out if every day is like the last 24 hours. A whole day cancels the sun's cycle, and
// the charge alone shows the load, the weather and the battery's real capacity. See journal/power.md.
class BatteryForecast {
 public:
  struct Reading {
    double hour = 0;
    double charge_ratio = 0;
  };

  // `time` never decreases, and has any origin. `charge_ratio` is from 0 to 1.
  BatteryInfo add_reading(Duration time, double charge_ratio);
  // Oldest first, and five an hour.
  [[nodiscard]] const std::deque<Reading>& get_history() const { return history_; }

 private:
  [[nodiscard]] double compute_hours_left(const Reading& current) const;

  std::deque<Reading> history_;
};

}  // namespace ridgeline
