#include "steering/position_verifier.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "steering/pose_tracker.h"

namespace ridgeline {
namespace {

constexpr double kMinZoomChange = 0.005;
// In multiples of an axis's min_change, so 1 degree. Motors may ignore a smaller step.
constexpr double kMinAimDistance = 4;
// A tenth of a second at full speed. A shorter move may not overcome the motors' inertia.
constexpr double kMinTravelS = 0.1;
constexpr std::uint8_t kAnyAxisMask = 1 << 3;

double compute_min_change(const std::array<double, 2>& range_deg) {
  return 2 * PoseTracker::kMinAngleChangeDeg / std::abs(range_deg[1] - range_deg[0]);
}

}  // namespace

PositionVerifier::PositionVerifier(const PtzCalibration& calibration)
    : axes_{{{&PtzVector::pan, compute_min_change(calibration.pan_range_deg)},
             {&PtzVector::tilt, compute_min_change(calibration.tilt_range_deg)},
             {&PtzVector::zoom, kMinZoomChange, 0}}} {}

void PositionVerifier::add_sample(MonotonicTime now, const PtzResult& status) {
  if (!position_) position_ = status.position;
  axes_.back().is_reported = status.has_zoom;
  integrate_travel(now);
  // Another client, or the camera's own tour, may have started it.
  if (status.is_moving && has_reported_rest_) {
    expects_any_change_ = std::ranges::all_of(axes_, [](const Axis& axis) { return axis.change_time == kDistantPast; });
  }
  has_reported_rest_ = !status.is_moving;
  for (Axis& axis : axes_) {
    double& coordinate = (*position_).*axis.coordinate;
    if (std::abs(status.position.*axis.coordinate - coordinate) < axis.min_change) continue;
    coordinate = status.position.*axis.coordinate;
    axis.change_time = now;
    axis.unconfirmed_travel_s = 0;
    axis.stale_end_time = kDistantPast;
    expects_any_change_ = false;
  }
}

void PositionVerifier::add_motion(MonotonicTime now, MonotonicTime start_time, const PtzOperation& operation) {
  if (!position_) return;
  integrate_travel(now);
  // The camera may be at the preset already, so only a sensor that has never responded is suspect. PanProbe tests it.
  if (operation.action == PtzAction::kGoToPreset && !has_pan_changed()) axes_.front().stale_end_time = kNever;
  bool is_aim_at_position = operation.action == PtzAction::kAim;
  for (Axis& axis : axes_) {
    const double argument = operation.vector.*axis.coordinate;
    const double velocity = operation.action == PtzAction::kMove ? argument : 0;
    if (velocity * axis.velocity <= 0) axis.move_start_time = start_time;
    axis.velocity = velocity;
    if (operation.action != PtzAction::kAim || !axis.is_reported || axis.change_time >= start_time) continue;
    if (std::abs(argument - (*position_).*axis.coordinate) >= kMinAimDistance * axis.min_change) {
      axis.stale_end_time = kNever;
      is_aim_at_position = false;
    } else {
      // Even a constant is right once the camera has turned to it.
      axis.stale_end_time = std::min(axis.stale_end_time, now + PoseTracker::kArrivalTimeout);
      axis.unconfirmed_travel_s = 0;
    }
  }
  if (is_aim_at_position && std::exchange(expects_any_change_, false)) {
    axes_.front().stale_end_time = now + PoseTracker::kArrivalTimeout;
  }
}

void PositionVerifier::integrate_travel(MonotonicTime now) {
  const double elapsed_s = to_seconds(now - std::exchange(integration_time_, now));
  for (Axis& axis : axes_) {
    // A move that has changed the coordinate may end at a limit of the camera's own.
    if (axis.velocity == 0 || !axis.is_reported || axis.change_time >= axis.move_start_time) continue;
    const bool has_sensor = axis.change_time != kDistantPast;
    const double limit = axis.velocity > 0 ? 1 : axis.min_coordinate;
    // Pan may have no limit.
    const bool is_at_limit = std::abs((*position_).*axis.coordinate - limit) < kMinAimDistance * axis.min_change &&
                             (has_sensor || axis.coordinate != &PtzVector::pan);
    if (is_at_limit) continue;
    axis.unconfirmed_travel_s += std::abs(axis.velocity) * elapsed_s;
    if (!has_sensor || axis.unconfirmed_travel_s >= kMinTravelS) axis.stale_end_time = kNever;
  }
}

bool PositionVerifier::is_stale(MonotonicTime now) const { return get_stale_position(now).axis_mask != 0; }

StalePosition PositionVerifier::get_stale_position(MonotonicTime now) const {
  std::uint8_t axis_mask = expects_any_change_ ? kAnyAxisMask : 0;
  for (std::size_t index = 0; index < axes_.size(); ++index) {
    if (axes_[index].is_reported && now < axes_[index].stale_end_time) axis_mask |= 1U << index;
  }
  return axis_mask == 0 ? StalePosition{} : StalePosition{position_.value_or(PtzVector{}), axis_mask};
}

void PositionVerifier::restore_stale_position(const StalePosition& stale) {
  if (stale.axis_mask == 0) return;
  position_ = stale.position;
  expects_any_change_ = (stale.axis_mask & kAnyAxisMask) != 0;
  for (std::size_t index = 0; index < axes_.size(); ++index) {
    if ((stale.axis_mask >> index & 1) != 0) axes_[index].stale_end_time = kNever;
  }
}

}  // namespace ridgeline
