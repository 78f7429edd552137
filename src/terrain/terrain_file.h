// What `provision` gives each gateway. docs/terrain.md has the format.
#pragma once

#include <filesystem>
#include <map>

#include "terrain/elevation_grid.h"
#include "terrain/terrain_settings.h"

namespace ridgeline {

// In the directory of the gateway's node.toml.
inline constexpr const char* kTerrainFileName = "terrain.bin";

struct CameraMount {
  float mast_m = kDefaultMastM;
  // Of a fixed camera's axis, above the horizontal.
  float tilt_deg = 0;
};

struct TerrainFile {
  ElevationGrid grid;
  std::map<CameraId, CameraMount> mounts;
  std::uint64_t checksum = 0;
};

std::string encode_terrain_file(const ElevationGrid& grid, const std::map<CameraId, CameraMount>& mounts);
// Throws ConfigError.
TerrainFile read_terrain_file(const std::filesystem::path& path);
// Whether `path` holds exactly `content`.
bool has_content(const std::filesystem::path& path, std::string_view content);

}  // namespace ridgeline
