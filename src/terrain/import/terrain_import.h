#pragma once

#include <filesystem>
#include <span>

#include "terrain/elevation_grid.h"

namespace ridgeline {

// Merges GeoTIFF files and SRTM tiles, or directories of them, into one grid that reaches at most `margin_m` beyond
// `sites`. Where files overlap, the finest wins. A single kTerrainFileName is returned as it is. Throws ConfigError.
ElevationGrid import_terrain(std::span<const std::filesystem::path> paths, std::span<const GeographicPosition> sites,
                             double margin_m);

}  // namespace ridgeline
