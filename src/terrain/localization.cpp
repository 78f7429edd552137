#include "terrain/localization.h"

#include <utility>

namespace ridgeline {
namespace {

// The radius, in standard deviations, that holds 95% of a two-dimensional normal distribution.
constexpr double kConfidenceScale = 2.448;
// Of an elevation model's heights. Nearer to the camera than kCorrelationM, its own elevation shares the error.
constexpr double kHeightSigmaM = 5;
constexpr double kCorrelationM = 500;
constexpr double kMaxDistanceM = 80'000;
// On each side of the observed bearing.
constexpr int kRayCount = 24;

// The visible ground along one bearing that fits an observation.
struct RayMatch {
  double min_distance_m = std::numeric_limits<double>::infinity();
  double max_distance_m = 0;
  // The best fit, and its error in standard deviations of the elevation angle.
  double distance_m = 0;
  double error = std::numeric_limits<double>::infinity();
  bool is_blocked = false;
};

// Accepts errors up to `max_error` standard deviations.
RayMatch match_ray(const Viewpoint& viewpoint, Position direction, const Observation& observation, double max_error) {
  const double expected = observation.elevation_deg * kRadiansPerDegree;
  RayMatch match;
  double horizon = -std::numbers::pi / 2;
  double previous = horizon;
  double distance_m = 0;
  while (distance_m < kMaxDistanceM && !match.is_blocked) {
    const double step_m = viewpoint.find_next_crossing_m(direction, distance_m) - distance_m;
    distance_m += step_m;
    const double angle = std::atan(viewpoint.find_height_m(direction, distance_m) / distance_m);
    const double last_angle = std::exchange(previous, angle);
    if (!(angle > horizon)) continue;
    // This step's ground fills the angles from `horizon` to `angle`.
    const double error_angle = expected - std::clamp(expected, horizon, angle);
    const double sigma = std::hypot(observation.elevation_sigma_deg * kRadiansPerDegree,
                                    kHeightSigmaM / std::max(distance_m, kCorrelationM));
    horizon = angle;
    match.is_blocked = angle > expected + max_error * sigma;
    const double error = std::abs(error_angle) / sigma;
    if (error > max_error) continue;
    match.min_distance_m = std::min(match.min_distance_m, distance_m - step_m);
    match.max_distance_m = distance_m;
    // Ground that the line only passes is no intersection, however much the height's error allows there.
    const double fit = std::abs(error_angle) / (observation.elevation_sigma_deg * kRadiansPerDegree);
    if (fit >= match.error) continue;
    match.error = fit;
    match.distance_m =
        distance_m - (expected < angle ? step_m * std::fmin((angle - expected) / (angle - last_angle), 1) : 0);
  }
  return match;
}

Position scale_direction(Position direction, double distance_m) {
  return {direction.x_m * distance_m, direction.y_m * distance_m};
}

}  // namespace

std::optional<Location> locate_point(const Viewpoint& viewpoint, const Observation& observation) {
  Location location{.min_distance_m = kMaxDistanceM};
  Position best;
  double best_error = std::numeric_limits<double>::infinity();
  std::vector<Position> near_edge;
  std::vector<Position> far_edge;
  // Each ray stands for the bearings halfway to its neighbors.
  const double spacing = kConfidenceScale / (kRayCount + 0.5);
  const auto get_direction = [&](double index) {
    return make_direction(observation.bearing_deg + index * spacing * observation.bearing_sigma_deg);
  };
  for (int index = -kRayCount; index <= kRayCount; ++index) {
    const double bearing_error = index * spacing;
    const double max_error = std::sqrt(kConfidenceScale * kConfidenceScale - bearing_error * bearing_error);
    const RayMatch match = match_ray(viewpoint, get_direction(index), observation, max_error);
    location.may_be_farther = location.may_be_farther || !match.is_blocked;
    if (match.max_distance_m == 0) continue;
    for (const double side : {-0.5, 0.5}) {
      near_edge.push_back(scale_direction(get_direction(index + side), match.min_distance_m));
      far_edge.push_back(scale_direction(get_direction(index + side), match.max_distance_m));
    }
    location.min_distance_m = std::min(location.min_distance_m, match.min_distance_m);
    location.max_distance_m = std::max(location.max_distance_m, match.max_distance_m);
    if (std::hypot(bearing_error, match.error) >= best_error) continue;
    best_error = std::hypot(bearing_error, match.error);
    best = scale_direction(get_direction(index), location.distance_m = match.distance_m);
  }
  if (near_edge.empty()) return std::nullopt;
  location.position = viewpoint.get_position(best);
  near_edge.insert(near_edge.end(), far_edge.rbegin(), far_edge.rend());
  for (const Position corner : near_edge) {
    location.region.push_back(viewpoint.get_position(corner));
    location.radius_m = std::max(location.radius_m, compute_distance_m(best, corner));
  }
  return location;
}

}  // namespace ridgeline
