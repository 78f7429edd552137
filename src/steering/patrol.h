#pragma once

#include "steering/patrol_plan.h"

namespace ridgeline {

// Decides where a camera turns while no operator wants it. It holds no lease, so it never delays or refuses anyone.
class Patrol {
 public:
  // Ignores a plan whose dwell is too short.
  void set_orders(PatrolOrders orders);
  [[nodiscard]] const PatrolOrders& get_orders() const { return orders_; }
  // Call for each command of an operator.
  void yield_to_operator(MonotonicTime lease_end_time);
  // The camera has not accepted the last target.
  void record_failure(MonotonicTime now);

  // Returns a pose once, when the camera should turn to it. `utc` is the time that dates the footage.
  std::optional<Pose> take_target(MonotonicTime now, UtcTime utc);
  // When take_target() can next return one.
  [[nodiscard]] MonotonicTime get_deadline(MonotonicTime now, UtcTime utc) const;
  [[nodiscard]] PatrolMode get_mode(MonotonicTime now) const;

 private:
  [[nodiscard]] MonotonicTime get_resume_time() const { return lease_end_time_ + orders_.plan.resume_delay; }
  [[nodiscard]] std::optional<Pose> choose_incident_view() const;

  PatrolOrders orders_;
  MonotonicTime lease_end_time_ = kDistantPast;
  // An operator has steered during the incident or just before it, and knows better what to show.
  bool has_operator_view_ = false;
  // What take_target() has last returned, while nothing else has moved the camera.
  std::optional<Pose> target_;
  std::int64_t target_slot_ = 0;
  MonotonicTime retry_time_ = kNever;
};

}  // namespace ridgeline
