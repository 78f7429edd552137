#pragma once

#include <algorithm>
#include <cmath>

#include "core/units.h"
#include "mesh/switches.h"

namespace ridgeline {

// A node's own congestion price, in units of log weight: neighbors send e times less to a node that costs 1 more. The
// integral term rises for as long as the transmitter is saturated, until traffic moves elsewhere or cameras shed it.
class CongestionPrice {
 public:
  static constexpr Duration kUpdateInterval = 50ms;

  CongestionPrice(MonotonicTime now, const Switches& s)
      : update_time_(now),
        target_(s.knob("target", 0.95)),
        gain_(s.knob("gain", 3)),
        delay_scale_(s.knob("qscale", 0.4)),
        proportional_(s.knob("prop", 3)),
        delay_price_(s.knob("qprice", 0)),
        unwind_(s.knob("unwind", 2)) {}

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

    const double error = utilization_ + queue_delay_s_ / delay_scale_ - target_;
    // A high price must fall within a second or two of an overload's end.
    const double gain = gain_ * (1 + (error < -0.2 ? unwind_ * integral_ * (-0.2 - error) : 0));
    integral_ = std::clamp(integral_ + gain * error * elapsed_s, 0.0, kMaxIntegral);
    return true;
  }

  [[nodiscard]] double get_price() const {
    return proportional_ * std::pow(std::min(1.5, utilization_ + queue_delay_s_ / delay_scale_), 3) + integral_ +
           delay_price_ * queue_delay_s_;
  }
  [[nodiscard]] double get_utilization() const { return utilization_; }
  // kNever while the price is too low to matter, so that an idle node sleeps.
  [[nodiscard]] MonotonicTime get_deadline() const {
    return integral_ > 0 || utilization_ > 0.5 ? update_time_ + kUpdateInterval : kNever;
  }

 private:
  static constexpr double kSmoothingSeconds = 0.28;
  static constexpr double kMaxIntegral = 60;

  MonotonicTime update_time_;
  double target_, gain_, delay_scale_, proportional_, delay_price_, unwind_;
  std::chrono::nanoseconds busy_time_{};
  double utilization_ = 0;
  double queue_delay_s_ = 0;
  double integral_ = 0;
};

}  // namespace ridgeline
