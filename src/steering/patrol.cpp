#include "steering/patrol.h"

#include <algorithm>

namespace ridgeline {
namespace {

constexpr Duration kRetryDelay = 3s;
// A stop shows an incident well if that is within this share of its width from its center.
constexpr double kMaxOffsetRatio = 0.4;

}  // namespace

void Patrol::set_orders(PatrolOrders orders) {
  if (orders.plan.dwell < kMinPatrolDwell) return;
  if (!orders.has_incident) has_operator_view_ = false;
  orders_ = std::move(orders);
}

void Patrol::yield_to_operator(MonotonicTime lease_end_time) {
  lease_end_time_ = lease_end_time;
  target_.reset();
}

void Patrol::record_failure(MonotonicTime now) { retry_time_ = now + kRetryDelay; }

std::optional<Pose> Patrol::take_target(MonotonicTime now, UtcTime utc) {
  if (now >= retry_time_) {
    retry_time_ = kNever;
    target_.reset();
  }
  const PatrolMode mode = get_mode(now);
  if (mode == PatrolMode::kOff) target_.reset();
  if (mode == PatrolMode::kOnIncident && now < get_resume_time()) has_operator_view_ = true;
  const std::int64_t slot = orders_.plan.get_slot(utc);
  std::optional<Pose> target;
  if (mode == PatrolMode::kOnIncident && !has_operator_view_) target = choose_incident_view();
  if (mode == PatrolMode::kTouring) target = orders_.plan.stops[orders_.plan.get_stop_index(slot)];
  // A tour of one stop repeats it too, in case another client has moved the camera.
  if (!target || (target == target_ && (mode != PatrolMode::kTouring || slot == target_slot_))) return std::nullopt;
  target_slot_ = slot;
  return target_ = target;
}

MonotonicTime Patrol::get_deadline(MonotonicTime now, UtcTime utc) const {
  const PatrolMode mode = get_mode(now);
  if (mode == PatrolMode::kYielding) return get_resume_time();
  if (mode != PatrolMode::kTouring) return retry_time_;
  return std::min(retry_time_, now + (UtcTime{(orders_.plan.get_slot(utc) + 1) * orders_.plan.dwell} - utc));
}

PatrolMode Patrol::get_mode(MonotonicTime now) const {
  if (orders_.plan.stops.empty()) return PatrolMode::kOff;
  if (orders_.has_incident) return PatrolMode::kOnIncident;
  return now < get_resume_time() ? PatrolMode::kYielding : PatrolMode::kTouring;
}

// A stop's own view keeps the incident's pictures comparable with the earlier ones.
std::optional<Pose> Patrol::choose_incident_view() const {
  if (!orders_.incident_bearing_deg) return std::nullopt;
  const double bearing_deg = *orders_.incident_bearing_deg;
  const auto get_offset_deg = [&](const Pose& stop) { return compute_angle_difference(stop.bearing_deg, bearing_deg); };
  Pose view = std::ranges::min(orders_.plan.stops, {}, get_offset_deg);
  if (get_offset_deg(view) > kMaxOffsetRatio * view.field_of_view_deg) view.bearing_deg = bearing_deg;
  return view;
}

}  // namespace ridgeline
