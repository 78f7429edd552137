#include "incidents/plume_geometry.h"

#include <GeographicLib/Geodesic.hpp>
#include <algorithm>
#include <cmath>
#include <numeric>

namespace ridgeline {
namespace {

constexpr Pose kNominalPose{.field_of_view_deg = 60};
// A wider picture is a panorama or a fisheye, whose columns are equal angles apart.
constexpr double kMaxRectilinearFieldDeg = 120;
constexpr double kSurveySigmaDeg = 1;
// The radius, in standard deviations, that holds 95% of a two-dimensional normal distribution.
constexpr double kConfidenceScale = 2.448;
constexpr double kDriftMarginDeg = 2;
constexpr double kMinMaskMarginDeg = 0.25;
constexpr double kMinCrossingAngleDeg = 10;
constexpr double kMaxRangeM = 40'000;
// A vague position must not attract the detections of other fires.
constexpr double kMaxMatchRadiusM = 1000;

struct Course {
  double distance_m = 0;
  double bearing_deg = 0;
  // At the destination.
  double final_bearing_deg = 0;
};

Course compute_course(GeographicPosition from, GeographicPosition to) {
  Course course;
  GeographicLib::Geodesic::WGS84().Inverse(from.latitude, from.longitude, to.latitude, to.longitude, course.distance_m,
                                           course.bearing_deg, course.final_bearing_deg);
  return course;
}

double compute_sine(double angle_deg) { return std::sin(angle_deg * kRadiansPerDegree); }

// Smoke can rise from behind the ground that its base seems to touch, but not from before it.
bool is_possible_distance(const Sighting& sighting, double distance_m) {
  return distance_m > (sighting.ground ? sighting.ground->min_distance_m : 0) && distance_m <= kMaxRangeM;
}

}  // namespace

double compute_bearing_deg(GeographicPosition from, GeographicPosition to) {
  return std::fmod(compute_course(from, to).bearing_deg + 360, 360);
}

Extent compute_extent(const Box& box, const std::optional<Pose>& pose, double aspect_ratio) {
  const Pose view = pose.value_or(kNominalPose);
  const auto get_direction = [&](double x, double y) {
    const double right = x - 0.5;
    const double up = (0.5 - y) / aspect_ratio;
    if (view.field_of_view_deg <= kMaxRectilinearFieldDeg) return compute_centered_pose(view, right, up);
    return Pose{view.bearing_deg + right * view.field_of_view_deg, view.tilt_deg + up * view.field_of_view_deg};
  };
  const double center = std::midpoint(box.left, box.right);
  const Pose base = get_direction(center, box.bottom);
  const double width_deg =
      get_direction(box.right, box.bottom).bearing_deg - get_direction(box.left, box.bottom).bearing_deg;
  return {pose.has_value(), std::fmod(base.bearing_deg + 720, 360), std::abs(width_deg) / 2, base.tilt_deg,
          get_direction(center, box.top).tilt_deg};
}

double compute_bearing_sigma_deg(const Extent& extent) {
  return std::hypot(kSurveySigmaDeg, extent.half_width_deg / std::numbers::sqrt3);
}

double compute_elevation_sigma_deg(const Extent& extent) {
  return std::hypot(kSurveySigmaDeg, (extent.top_deg - extent.bottom_deg) / 10);
}

bool is_same_direction(const Extent& first, const Extent& second) {
  return first.has_pose == second.has_pose &&
         compute_angle_difference(first.bearing_deg, second.bearing_deg) <=
             first.half_width_deg + second.half_width_deg + kDriftMarginDeg &&
         std::max(first.bottom_deg, second.bottom_deg) <= std::min(first.top_deg, second.top_deg) + kDriftMarginDeg;
}

Extent add_mask_margin(Extent extent) {
  const double vertical_margin_deg = std::max((extent.top_deg - extent.bottom_deg) / 4, kMinMaskMarginDeg);
  extent.half_width_deg += std::max(extent.half_width_deg / 2, kMinMaskMarginDeg);
  extent.bottom_deg -= vertical_margin_deg;
  extent.top_deg += vertical_margin_deg;
  return extent;
}

bool contains_extent(const Extent& outer, const Extent& inner) {
  return outer.has_pose == inner.has_pose && outer.bottom_deg <= inner.bottom_deg && inner.top_deg <= outer.top_deg &&
         compute_angle_difference(outer.bearing_deg, inner.bearing_deg) + inner.half_width_deg <= outer.half_width_deg;
}

std::optional<Crossing> find_crossing(const Sighting& first, const Sighting& second) {
  if (!first.origin || !second.origin) return std::nullopt;
  // The law of sines, in the triangle of both cameras and the fire.
  const Course baseline = compute_course(*first.origin, *second.origin);
  const double first_angle_deg = first.first.extent.bearing_deg - baseline.bearing_deg;
  const double second_angle_deg = second.first.extent.bearing_deg - baseline.final_bearing_deg;
  const double crossing_sine = compute_sine(second_angle_deg - first_angle_deg);
  if (std::abs(crossing_sine) < compute_sine(kMinCrossingAngleDeg)) return std::nullopt;
  const double first_distance_m = baseline.distance_m * compute_sine(second_angle_deg) / crossing_sine;
  const double second_distance_m = baseline.distance_m * compute_sine(first_angle_deg) / crossing_sine;
  if (!is_possible_distance(first, first_distance_m) || !is_possible_distance(second, second_distance_m))
    return std::nullopt;

  const double error_m = std::hypot(first_distance_m * compute_bearing_sigma_deg(first.first.extent),
                                    second_distance_m * compute_bearing_sigma_deg(second.first.extent)) *
                         kRadiansPerDegree / std::abs(crossing_sine);
  Crossing crossing{{.radius_m = kConfidenceScale * error_m, .source = PositionSource::kBearings},
                    {first_distance_m, second_distance_m}};
  GeographicLib::Geodesic::WGS84().Direct(first.origin->latitude, first.origin->longitude,
                                          first.first.extent.bearing_deg, first_distance_m,
                                          crossing.fix.position.latitude, crossing.fix.position.longitude);
  return crossing;
}

bool is_aimed_at(const Sighting& sighting, const FirePosition& fix) {
  if (!sighting.origin) return false;
  const Course course = compute_course(*sighting.origin, fix.position);
  const double radius_m = std::min(fix.radius_m.value_or(0), kMaxMatchRadiusM);
  const Extent& extent = sighting.first.extent;
  return is_possible_distance(sighting, course.distance_m + radius_m) &&
         compute_angle_difference(extent.bearing_deg, course.bearing_deg) <=
             extent.half_width_deg + kConfidenceScale * kSurveySigmaDeg +
                 std::atan2(radius_m, course.distance_m) / kRadiansPerDegree;
}

std::optional<FirePosition> estimate_position(const std::vector<Sighting>& sightings) {
  std::optional<FirePosition> best;
  const auto add_candidate = [&](const FirePosition& fix) {
    if (!best || fix.source > best->source || (fix.source == best->source && fix.radius_m < best->radius_m)) best = fix;
  };
  for (auto first = sightings.begin(); first != sightings.end(); ++first) {
    if (first->ground) add_candidate({first->ground->position, first->ground->radius_m, PositionSource::kTerrain});
    for (auto second = std::next(first); second != sightings.end(); ++second) {
      if (const std::optional<Crossing> crossing = find_crossing(*first, *second)) add_candidate(crossing->fix);
    }
  }
  return best;
}

}  // namespace ridgeline
