#pragma once

#include <algorithm>

#include "core/units.h"

namespace ridgeline {

// Estimates the delay from a block's last source symbol to its confirmation, as RFC 6298 does a round trip.
class ConfirmationTimer {
 public:
  void add_sample(Duration delay) {
    deviation_ += (std::chrono::abs(delay - mean_) - deviation_) / 4;
    mean_ += (delay - mean_) / 8;
  }

  [[nodiscard]] Duration get_mean_delay() const { return mean_; }
  [[nodiscard]] Duration get_timeout() const { return mean_ + std::max(4 * deviation_, kMinMargin); }

 private:
  // Outlasts most fades, which a steady route's deviation does not show.
  static constexpr Duration kMinMargin = 250ms;

  Duration mean_ = 300ms;
  Duration deviation_ = 100ms;
};

}  // namespace ridgeline
