// Which ground the cameras see.
#pragma once

#include <span>

#include "terrain/line_of_sight.h"

namespace ridgeline {

struct CameraView {
  Antenna mount;
  double bearing_deg = 0;
  double field_of_view_deg = 360;
};

struct CoverageCell {
  // It belongs to the area, and has an elevation.
  bool is_counted = false;
  // The cameras that see its ground, and those that see a plume of TerrainSettings::plume_height_m there.
  std::uint32_t ground_camera_count = 0;
  std::uint32_t plume_camera_count = 0;
};

struct Coverage {
  // Its cells are about square, and larger than the terrain's.
  GridGeometry geometry;
  std::vector<CoverageCell> cells;

  [[nodiscard]] double compute_area_km2() const;
  // The share of the area in which `member` equals `camera_count`.
  [[nodiscard]] double compute_share(std::uint32_t CoverageCell::*member, std::uint32_t camera_count) const;
};

// The area is the ground within `radius_m` of any of `sites`, which must not be empty.
Coverage compute_coverage(const ElevationGrid& grid, std::span<const GeographicPosition> sites, double radius_m,
                          std::span<const CameraView> cameras, const TerrainSettings& settings);

}  // namespace ridgeline
