#pragma once

#include "core/units.h"

namespace ridgeline {

// A node's own congestion price, in units of log weight: neighbors send e times less to a node that costs 1 more. The
// integral term rises for as long as the transmitter is saturated, until traffic moves elsewhere or cameras shed it.
//
// The price depends only weakly on the queue. Cameras take about a second to follow a price, and a steeper term makes
// that loop oscillate (journal/congestion.md).
class CongestionPrice {
 public:
  static constexpr Duration kUpdateInterval = 50ms;

  explicit CongestionPrice(MonotonicTime now) : update_time_(now) {}

  void add_busy_time(std::chrono::nanoseconds duration) { busy_time_ += duration; }
  // A packet was dropped for congestion. `bid_surplus` is its bid minus the route's price: how far that price must rise
  // before the camera sheds such a block.
  void add_drop(double bid_surplus);

  [[nodiscard]] bool is_update_due(MonotonicTime now) const { return now - update_time_ >= kUpdateInterval; }
  void update(MonotonicTime now, Duration queue_delay);

  [[nodiscard]] double get_price() const;
  [[nodiscard]] double get_utilization() const { return utilization_; }
  // kNever while the price is too low to matter, so that an idle node sleeps.
  [[nodiscard]] MonotonicTime get_deadline() const {
    return integral_ > 0 || utilization_ > 0.5 ? update_time_ + kUpdateInterval : kNever;
  }

 private:
  MonotonicTime update_time_;
  std::chrono::nanoseconds busy_time_{};
  double bid_surplus_sum_ = 0;
  int drop_count_ = 0;
  double utilization_ = 0;
  double queue_delay_s_ = 0;
  double integral_ = 0;
};

}  // namespace ridgeline
