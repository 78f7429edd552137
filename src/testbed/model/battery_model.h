#pragma once

#include "testbed/model/scenario.h"

namespace ridgeline {

// One node's battery and solar panel. Hours are those of the batteries' clock, and hour 0 is a sunset.
class BatteryModel {
 public:
  explicit BatteryModel(const PowerSettings& settings) : settings_(settings), charge_wh_(settings.battery_wh) {}

  // The power of a running node over `interval` of the mesh's time.
  [[nodiscard]] double compute_load_w(Duration interval, double transmit_s, double wakeup_count) const;
  void advance_to_hour(double hour, double load_w);

  [[nodiscard]] double get_charge_ratio() const { return charge_wh_ / settings_.battery_wh; }
  // True from a charge of 0 until it exceeds `restart_wh`.
  [[nodiscard]] bool is_empty() const { return is_empty_; }

 private:
  PowerSettings settings_;
  double charge_wh_;
  double hour_ = 0;
  bool is_empty_ = false;
};

}  // namespace ridgeline
