// Generated terrain around kOrigin.
#pragma once

#include <functional>

#include "terrain/viewpoint.h"

namespace ridgeline {

inline constexpr GeographicPosition kOrigin{45, -120};
// Of WGS 84 at that latitude.
inline constexpr double kMetersPerLatitudeDegree = 111'132;
inline constexpr double kMetersPerLongitudeDegree = 78'847;

// The elevation at meters east and north of kOrigin.
using Landscape = std::function<double(double east_m, double north_m)>;

inline GeographicPosition make_position(double east_m, double north_m = 0) {
  return {kOrigin.latitude + north_m / kMetersPerLatitudeDegree,
          kOrigin.longitude + east_m / kMetersPerLongitudeDegree};
}

inline double sample_landscape(const Landscape& landscape, GeographicPosition position) {
  return landscape((position.longitude - kOrigin.longitude) * kMetersPerLongitudeDegree,
                   (position.latitude - kOrigin.latitude) * kMetersPerLatitudeDegree);
}

// A square with cells of 30 m.
inline ElevationGrid make_grid(const Landscape& landscape, double radius_m = 6000) {
  const auto count = static_cast<std::uint32_t>(2 * radius_m / 30) + 1;
  ElevationGrid grid{{make_position(-radius_m, radius_m), 30 / kMetersPerLongitudeDegree, 30 / kMetersPerLatitudeDegree,
                      count, count}};
  for (std::uint32_t row = 0; row < count; ++row) {
    for (std::uint32_t column = 0; column < count; ++column) {
      const double elevation_m = sample_landscape(landscape, grid.geometry.get_position({1.0 * column, 1.0 * row}));
      grid.cells.push_back(std::isnan(elevation_m) ? ElevationGrid::kUnknown
                                                   : static_cast<std::int16_t>(std::lround(elevation_m)));
    }
  }
  return grid;
}

// A plain at 100 m, with a flat-topped ridge that runs from north to south.
inline Landscape make_ridge(double ridge_east_m, double height_m) {
  return [=](double east_m, double /*north_m*/) { return 100 + (std::abs(east_m - ridge_east_m) < 40 ? height_m : 0); };
}

inline double compute_hills(double east_m, double north_m) {
  return 600 + 200 * std::sin(east_m / 900) * std::cos(north_m / 700) + 60 * std::sin((east_m + north_m) / 310);
}

}  // namespace ridgeline
