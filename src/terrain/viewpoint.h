#pragma once

#include <numbers>

#include "steering/pose.h"
#include "terrain/elevation_grid.h"

namespace ridgeline {

inline constexpr double kEarthRadiusM = 6'371'000;
// The standard atmosphere bends light as if the Earth were this much larger.
inline constexpr double kOpticalRadiusFactor = 1.15;

// A camera or an antenna on its mast, and the terrain around it. A Position is meters east and north of it, in its
// azimuthal equidistant projection, so a straight line from it is a great circle. A second-order series replaces that
// projection, whose exact form would take most of the time of a viewshed. It errs by under 10 m within 80 km.
class Viewpoint {
 public:
  // `radius_factor` is the Earth's effective radius, relative to the true one.
  Viewpoint(const ElevationGrid& grid, GeographicPosition position, double mast_m,
            double radius_factor = kOpticalRadiusFactor);

  // Above sea level. NaN outside the terrain.
  [[nodiscard]] double get_elevation_m() const { return elevation_m_; }
  // The shorter side of a cell.
  [[nodiscard]] double get_step_m() const { return step_m_; }
  [[nodiscard]] Position project_position(GeographicPosition position) const;
  [[nodiscard]] GeographicPosition get_position(Position offset) const;

  // How far the Earth's surface falls below the horizontal.
  [[nodiscard]] double compute_drop_m(double distance_m) const { return distance_m * distance_m * curvature_; }
  // The height of the ground above this viewpoint's horizontal plane, in the direction of a unit vector. NaN if
  // unknown.
  [[nodiscard]] double find_height_m(Position direction, double distance_m) const {
    return grid_->interpolate_m(find_point(direction, distance_m)) - elevation_m_ - compute_drop_m(distance_m);
  }
  // Where a ray next crosses the centers of a column or a row after `distance_m`. Every crest lies at such a crossing,
  // so equal steps would miss it.
  [[nodiscard]] double find_next_crossing_m(Position direction, double distance_m) const;

 private:
  [[nodiscard]] GridPoint find_point(Position direction, double distance_m) const {
    const auto [north_deg, east_deg] = compute_angles({direction.x_m * distance_m, direction.y_m * distance_m});
    return {point_.column + east_deg * columns_per_degree_, point_.row - north_deg * rows_per_degree_};
  }
  // Relative to this viewpoint.
  [[nodiscard]] GeographicPosition compute_angles(Position offset) const {
    return {(offset.y_m - offset.x_m * offset.x_m * convergence_ / 2) * latitude_deg_per_m_,
            offset.x_m * (1 + offset.y_m * convergence_) * longitude_deg_per_m_};
  }

  const ElevationGrid* grid_;
  GeographicPosition position_;
  GridPoint point_;
  double elevation_m_;
  double curvature_;
  double columns_per_degree_;
  double rows_per_degree_;
  double latitude_deg_per_m_;
  double longitude_deg_per_m_;
  // Of the meridians, in radians per meter east.
  double convergence_;
  double step_m_;
};

// The unit vector of a bearing, which is clockwise from true north.
inline Position make_direction(double bearing_deg) {
  return {std::sin(bearing_deg * kRadiansPerDegree), std::cos(bearing_deg * kRadiansPerDegree)};
}

// In [0, 360).
inline double compute_bearing_deg(Position offset) {
  const double bearing_deg = std::atan2(offset.x_m, offset.y_m) / kRadiansPerDegree;
  return bearing_deg < 0 ? std::fmod(bearing_deg + 360, 360) : bearing_deg;
}

}  // namespace ridgeline
