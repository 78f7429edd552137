// What the terrain does to one straight path. Cells without an elevation obstruct nothing.
#pragma once

#include "terrain/terrain_settings.h"
#include "terrain/viewpoint.h"

namespace ridgeline {

struct Antenna {
  GeographicPosition position;
  double mast_m = kDefaultMastM;
};

// kUnknown is clear wherever the terrain is known.
enum class LinkClearance : std::uint8_t { kClear, kUnknown, kObstructed };

LinkClearance check_link(const ElevationGrid& grid, const Antenna& from, const Antenna& to,
                         const TerrainSettings& settings);

struct Sightline {
  double distance_m = 0;
  double bearing_deg = 0;
  // Smoke at the target is hidden up to this height above the ground; 0 if the ground is visible.
  double hidden_height_m = 0;
  // Of the lowest visible point, above the horizontal.
  double elevation_deg = 0;
};

// Empty if the elevation of either end is unknown.
std::optional<Sightline> find_sightline(const Viewpoint& viewpoint, GeographicPosition target);

// A target is not hidden by its own cell, or by less than the roughness of an elevation model.
inline constexpr double kOwnCellStepCount = 1.5;
inline constexpr double kGroundToleranceM = 2;

}  // namespace ridgeline
