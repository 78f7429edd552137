#pragma once

#include <cmath>

#include "core/units.h"

namespace ridgeline {

// A sum whose terms fade exponentially. A constant input gives what arrives in one time constant.
class DecayingSum {
 public:
  constexpr explicit DecayingSum(Duration time_constant) : time_constant_(time_constant) {}

  void add_value(MonotonicTime now, double value) {
    sum_ = get_sum(now) + value;
    update_time_ = now;
  }
  [[nodiscard]] double get_sum(MonotonicTime now) const {
    return sum_ * std::exp(to_seconds(update_time_ - now) / to_seconds(time_constant_));
  }
  [[nodiscard]] MonotonicTime get_update_time() const { return update_time_; }

 private:
  Duration time_constant_;
  double sum_ = 0;
  MonotonicTime update_time_ = kDistantPast;
};

}  // namespace ridgeline
