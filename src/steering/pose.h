// Where a camera looks, and how that relates to its pan-tilt-zoom (PTZ) coordinates.
#pragma once

#include <array>
#include <numbers>

namespace ridgeline {

inline constexpr double kRadiansPerDegree = std::numbers::pi / 180;

// A position or a velocity in ONVIF's generic spaces. Each value is in [-1, 1]; a zoom position is in [0, 1].
struct PtzVector {
  double pan = 0;
  double tilt = 0;
  double zoom = 0;
  bool operator==(const PtzVector&) const = default;
};

struct Pose {
  // Of the picture's center: clockwise from true north, and up from the horizon.
  double bearing_deg = 0;
  double tilt_deg = 0;
  // Horizontal.
  double field_of_view_deg = 0;
  // The angles may lag the picture.
  bool is_moving = false;
  bool operator==(const Pose&) const = default;
};

// Angles and magnification are taken to be linear in the PTZ coordinates.
struct PtzCalibration {
  // At a pan angle of 0.
  double bearing_deg = 0;
  // The angles at the coordinates -1 and 1. A descending pair describes a reversed axis.
  std::array<double, 2> pan_range_deg{-180, 180};
  std::array<double, 2> tilt_range_deg{};
  // At the zoom coordinate 0.
  double field_of_view_deg = 0;
  // The magnification at the zoom coordinate 1.
  double optical_zoom = 1;

  [[nodiscard]] Pose compute_pose(PtzVector position) const;
  // The reachable position that is nearest to `pose`.
  [[nodiscard]] PtzVector compute_position(const Pose& pose) const;
  // `velocity` is positive to the right and up. The result moves the picture equally fast at any `field_deg`.
  [[nodiscard]] PtzVector scale_velocity(PtzVector velocity, double field_deg) const;
};

// The smaller angle between two directions, in [0, 180].
double compute_angle_difference(double first_deg, double second_deg);
// Half the picture's width, in focal lengths.
double compute_half_width(double field_of_view_deg);
// The pose whose center is the point that `pose` shows `right` and `up` picture widths from its center.
Pose compute_centered_pose(const Pose& pose, double right, double up);

}  // namespace ridgeline
