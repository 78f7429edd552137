// Pictures of the terrain.
#pragma once

#include <span>

#include "terrain/elevation_grid.h"

namespace ridgeline {

inline constexpr std::uint32_t kMaxTileZoom = 20;

// The brightness of the ground under a light from the north-west, in [0, 1], for a pixel of `pixel_m`. Flat ground has
// 0.5. NaN where the terrain is unknown.
double compute_shade(const ElevationGrid& grid, GeographicPosition position, double pixel_m);

// `pixels` has 2 bytes each for gray and alpha, or 4 for RGBA.
std::string encode_png(std::span<const std::uint8_t> pixels, std::uint32_t width, std::uint32_t height);

// A Web Mercator tile as a PNG file, transparent where the terrain is unknown.
std::string render_relief_tile(const ElevationGrid& grid, std::uint32_t zoom, std::uint32_t x, std::uint32_t y);

}  // namespace ridgeline
