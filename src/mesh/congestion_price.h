#pragma once

#include <algorithm>
#include <cmath>

#include "core/units.h"

namespace ridgeline {

// A node's own congestion price, in units of log weight: neighbors send e times less to a node that costs 1 more. The
// integral term rises for as long as the transmitter is saturated, until traffic moves elsewhere or cameras shed it.
class CongestionPrice {
 public:
  static constexpr Duration kUpdateInterval = 50ms;

  explicit CongestionPrice(MonotonicTime now) : update_time_(now) {}

  void add_busy_time(std::chrono::nanoseconds duration) { busy_time_ += duration; }

  // Returns false, and does nothing, until kUpdateInterval has passed.
  bool update(MonotonicTime now, Duration queue_delay) {
    if (now - update_time_ < kUpdateInterval) return false;
    const double elapsed_s = to_seconds(now - update_time_);
    const double smoothing = 1 - std::exp(-elapsed_s / kSmoothingSeconds);
    const double busy_share = std::min(1.1, std::chrono::duration<double>(busy_time_).count() / elapsed_s);
    utilization_ += smoothing * (busy_share - utilization_);
    queue_delay_s_ += smoothing * (to_seconds(queue_delay) - queue_delay_s_);
    update_time_ = now;
    busy_time_ = {};

    const double error = std::min(compute_load(), kMaxLoad) - kTargetLoad;
    // A high price must fall within a second or two of an overload's end.
    const double gain = kGainPerSecond * (1 + kUnwindGain * integral_ * std::max(0.0, -kUnwindMargin - error));
    integral_ = std::clamp(integral_ + gain * error * elapsed_s, 0.0, kMaxIntegral);
    return true;
  }

  [[nodiscard]] double get_price() const {
    return kProportionalGain * std::pow(std::min(kMaxLoad, compute_load()), 3) + integral_ +
           kPricePerQueueSecond * std::max(0.0, queue_delay_s_ - kToleratedQueueSeconds);
  }
  [[nodiscard]] double get_utilization() const { return utilization_; }
  // kNever while the price is too low to matter, so that an idle node sleeps.
  [[nodiscard]] MonotonicTime get_deadline() const {
    return integral_ > 0 || utilization_ > 0.5 ? update_time_ + kUpdateInterval : kNever;
  }

 private:
  static constexpr double kSmoothingSeconds = 0.28;
  static constexpr double kMaxIntegral = 60;
  static constexpr double kTargetLoad = 0.95;
  static constexpr double kGainPerSecond = 3;
  static constexpr double kProportionalGain = 3;
  static constexpr double kMaxLoad = 1.5;
  // The integral takes seconds to reach a shedding price, by which time a sudden overload has expired its packets.
  static constexpr double kPricePerQueueSecond = 25;
  static constexpr double kToleratedQueueSeconds = 0.1;
  static constexpr double kUnwindGain = 5;
  static constexpr double kUnwindMargin = 0.6;
  static constexpr double kQueueSecondsPerLoad = 0.4;

  // Utilization stops at 1, so the queue measures the load beyond it.
  [[nodiscard]] double compute_load() const { return utilization_ + queue_delay_s_ / kQueueSecondsPerLoad; }

  MonotonicTime update_time_;

  std::chrono::nanoseconds busy_time_{};
  double utilization_ = 0;
  double queue_delay_s_ = 0;
  double integral_ = 0;
};

}  // namespace ridgeline
