#pragma once

#include <algorithm>
#include <optional>

#include "core/units.h"

namespace ridgeline {

// Estimates the delay from a block's last source symbol to its confirmation, as RFC 6298 does a round trip.
class ConfirmationTimer {
 public:
  void add_sample(Duration delay) {
    deviation_ += (std::chrono::abs(delay - mean_) - deviation_) / 4;
    mean_ += (delay - mean_) / 8;
  }

  // Unlike add_sample(), this is for repaired blocks too.
  void update_peak(Duration delay) {
    const Duration peak = peak_.value_or(delay);
    peak_ = std::max(delay, peak + (delay - peak) / kPeakSampleCount);
  }

  // Follows a longer delay at once, and shorter ones slowly. Empty before the first confirmation.
  [[nodiscard]] std::optional<Duration> get_peak_delay() const { return peak_; }
  [[nodiscard]] Duration get_mean_delay() const { return mean_; }
  [[nodiscard]] Duration get_timeout() const { return mean_ + std::max(4 * deviation_, kMinMargin); }

 private:
  // Outlasts most fades, which a steady route's deviation does not show.
  static constexpr Duration kMinMargin = 250ms;
  static constexpr int kPeakSampleCount = 32;

  Duration mean_ = 300ms;
  Duration deviation_ = 100ms;
  std::optional<Duration> peak_;
};

}  // namespace ridgeline
