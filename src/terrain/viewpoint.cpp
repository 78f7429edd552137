#include "terrain/viewpoint.h"

namespace ridgeline {
namespace {

// WGS 84.
constexpr double kEquatorialRadiusM = 6'378'137;
constexpr double kSquaredEccentricity = 0.00669438;
// Bounds the work near a pole, where columns are narrow.
constexpr double kMinStepM = 5;

}  // namespace

Viewpoint::Viewpoint(const ElevationGrid& grid, GeographicPosition position, double mast_m, double radius_factor)
    : grid_(&grid),
      position_(position),
      point_(grid.geometry.find_point(position)),
      elevation_m_(grid.interpolate_m(point_) + mast_m),
      curvature_(1 / (2 * radius_factor * kEarthRadiusM)),
      columns_per_degree_(1 / grid.geometry.column_step_deg),
      rows_per_degree_(1 / grid.geometry.row_step_deg) {
  const double latitude = position.latitude * kRadiansPerDegree;
  const double scale = 1 - kSquaredEccentricity * std::sin(latitude) * std::sin(latitude);
  const double normal_radius_m = kEquatorialRadiusM / std::sqrt(scale);
  latitude_deg_per_m_ = scale / (normal_radius_m * (1 - kSquaredEccentricity) * kRadiansPerDegree);
  longitude_deg_per_m_ = 1 / (normal_radius_m * std::cos(latitude) * kRadiansPerDegree);
  convergence_ = std::tan(latitude) / normal_radius_m;
  step_m_ = std::max(kMinStepM, std::min(grid.geometry.row_step_deg / latitude_deg_per_m_,
                                         grid.geometry.column_step_deg / longitude_deg_per_m_));
}

Position Viewpoint::project_position(GeographicPosition position) const {
  const double east_m = std::remainder(position.longitude - position_.longitude, 360) / longitude_deg_per_m_;
  const double north_m = (position.latitude - position_.latitude) / latitude_deg_per_m_;
  // Each round of solving compute_angles() gains two digits.
  Position offset{east_m, north_m};
  for (int round = 0; round < 2; ++round) {
    offset.y_m = north_m + offset.x_m * offset.x_m * convergence_ / 2;
    offset.x_m = east_m / (1 + offset.y_m * convergence_);
  }
  return offset;
}

double Viewpoint::find_next_crossing_m(Position direction, double distance_m) const {
  // The previous step has ended about on a line, since the ray curves in the grid.
  constexpr double kMinAdvance = 0.03;
  const auto find_step_m = [](double index, double rate) {
    const double forward_index = rate < 0 ? -index : index;
    return (std::ceil(forward_index + kMinAdvance) - forward_index) / std::abs(rate);
  };
  const GridPoint point = find_point(direction, distance_m);
  return distance_m + std::min(find_step_m(point.column, direction.x_m * longitude_deg_per_m_ * columns_per_degree_),
                               find_step_m(point.row, -direction.y_m * latitude_deg_per_m_ * rows_per_degree_));
}

GeographicPosition Viewpoint::get_position(Position offset) const {
  const auto [north_deg, east_deg] = compute_angles(offset);
  return {position_.latitude + north_deg, std::remainder(position_.longitude + east_deg, 360)};
}

}  // namespace ridgeline
