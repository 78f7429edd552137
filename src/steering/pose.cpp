#include "steering/pose.h"

#include <algorithm>
#include <cmath>

namespace ridgeline {
namespace {

using Range = std::array<double, 2>;

double convert_to_angle(const Range& range, double coordinate) {
  return std::lerp(range[0], range[1], (coordinate + 1) / 2);
}

double convert_to_coordinate(const Range& range, double angle_deg) {
  const double offset_deg = std::remainder(angle_deg - convert_to_angle(range, 0), 360);
  return std::clamp(2 * offset_deg / (range[1] - range[0]), -1.0, 1.0);
}

}  // namespace

double compute_angle_difference(double first_deg, double second_deg) {
  return std::abs(std::remainder(first_deg - second_deg, 360));
}

double compute_half_width(double field_of_view_deg) { return std::tan(field_of_view_deg / 2 * kRadiansPerDegree); }

Pose PtzCalibration::compute_pose(PtzVector position) const {
  const double magnification = std::lerp(1.0, optical_zoom, position.zoom);
  return {
      .bearing_deg = std::fmod(bearing_deg + convert_to_angle(pan_range_deg, position.pan) + 720, 360),
      .tilt_deg = convert_to_angle(tilt_range_deg, position.tilt),
      .field_of_view_deg = 2 * std::atan(compute_half_width(field_of_view_deg) / magnification) / kRadiansPerDegree};
}

PtzVector PtzCalibration::compute_position(const Pose& pose) const {
  const double magnification = compute_half_width(field_of_view_deg) / compute_half_width(pose.field_of_view_deg);
  return {.pan = convert_to_coordinate(pan_range_deg, pose.bearing_deg - bearing_deg),
          .tilt = convert_to_coordinate(tilt_range_deg, pose.tilt_deg),
          .zoom = optical_zoom > 1 ? std::clamp((magnification - 1) / (optical_zoom - 1), 0.0, 1.0) : 0};
}

PtzVector PtzCalibration::scale_velocity(PtzVector velocity, double field_deg) const {
  const double scale = std::min(field_deg / field_of_view_deg, 1.0);
  return {velocity.pan * std::copysign(scale, pan_range_deg[1] - pan_range_deg[0]),
          velocity.tilt * std::copysign(scale, tilt_range_deg[1] - tilt_range_deg[0]), velocity.zoom};
}

Pose compute_centered_pose(const Pose& pose, double right, double up) {
  const double width = 2 * compute_half_width(pose.field_of_view_deg);
  const double tilt = pose.tilt_deg * kRadiansPerDegree;
  const double forward = std::cos(tilt) - up * width * std::sin(tilt);
  const double height = std::sin(tilt) + up * width * std::cos(tilt);
  return {.bearing_deg = pose.bearing_deg + std::atan2(right * width, forward) / kRadiansPerDegree,
          .tilt_deg = std::atan2(height, std::hypot(right * width, forward)) / kRadiansPerDegree,
          .field_of_view_deg = pose.field_of_view_deg};
}

}  // namespace ridgeline
