#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <limits>
#include <vector>

#include "sites/site.h"

namespace ridgeline {

inline constexpr double kMetersPerDegree = 111'195;
// They take 256 MiB.
inline constexpr std::size_t kMaxGridCellCount = 128 << 20;

// A position in a grid. Whole numbers are the centers of cells.
struct GridPoint {
  double column = 0;
  double row = 0;
};

// Cells of equal angular size, in rows from north to south.
struct GridGeometry {
  // Of the first cell's center.
  GeographicPosition origin;
  double column_step_deg = 0;
  double row_step_deg = 0;
  std::uint32_t column_count = 0;
  std::uint32_t row_count = 0;

  [[nodiscard]] std::size_t count_cells() const { return std::size_t{column_count} * row_count; }
  // The longitude may exceed 180, so that it is continuous across the antimeridian.
  [[nodiscard]] GeographicPosition get_position(GridPoint point) const {
    return {origin.latitude - point.row * row_step_deg, origin.longitude + point.column * column_step_deg};
  }
  [[nodiscard]] GridPoint find_point(GeographicPosition position) const {
    const double half_width_deg = column_step_deg * column_count / 2;
    const double east_deg =
        std::remainder(position.longitude - origin.longitude - half_width_deg, 360) + half_width_deg;
    return {east_deg / column_step_deg, (origin.latitude - position.latitude) / row_step_deg};
  }
  // From north to south.
  [[nodiscard]] double get_cell_height_m() const { return row_step_deg * kMetersPerDegree; }
};

// The ground's elevation above sea level, in whole meters.
struct ElevationGrid {
  static constexpr std::int16_t kUnknown = std::numeric_limits<std::int16_t>::min();

  GridGeometry geometry;
  std::vector<std::int16_t> cells;

  // Bilinear. NaN outside the grid, and beside an unknown cell, so every comparison with it is false.
  [[nodiscard]] double interpolate_m(GridPoint point) const {
    constexpr double kNan = std::numeric_limits<double>::quiet_NaN();
    if (!(point.column >= 0 && point.row >= 0 && point.column < geometry.column_count - 1.0 &&
          point.row < geometry.row_count - 1.0)) {
      return kNan;
    }
    const auto column = static_cast<std::uint32_t>(point.column);
    const auto row = static_cast<std::uint32_t>(point.row);
    const std::int16_t* north = &cells[std::size_t{row} * geometry.column_count + column];
    const std::int16_t* south = north + geometry.column_count;
    if (std::min({north[0], north[1], south[0], south[1]}) == kUnknown) return kNan;
    const double east_weight = point.column - column;
    const double north_m = north[0] + (north[1] - north[0]) * east_weight;
    const double south_m = south[0] + (south[1] - south[0]) * east_weight;
    return north_m + (south_m - north_m) * (point.row - row);
  }
  [[nodiscard]] double find_elevation_m(GeographicPosition position) const {
    return interpolate_m(geometry.find_point(position));
  }
};

}  // namespace ridgeline
