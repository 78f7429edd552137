// One file of elevations, in its own grid. Everything here throws ConfigError, which names the file.
#pragma once

#include <filesystem>
#include <memory>

#include "terrain/elevation_grid.h"

namespace ridgeline {

// Every `stride`th pixel of a rectangle.
struct RasterWindow {
  std::uint32_t first_column = 0;
  std::uint32_t first_row = 0;
  std::uint32_t stride = 1;
  // Of the pixels that are read.
  std::uint32_t column_count = 0;
  std::uint32_t row_count = 0;
};

class ElevationSource {
 public:
  virtual ~ElevationSource() = default;

  // These two give infinities or NaN where the file's projection is undefined.
  [[nodiscard]] virtual GeographicPosition get_position(GridPoint pixel) const = 0;
  [[nodiscard]] virtual GridPoint find_pixel(GeographicPosition position) const = 0;
  // In meters, row by row. NaN or any impossible value means no data.
  virtual std::vector<float> read_window(const RasterWindow& window) = 0;

  std::uint32_t column_count = 0;
  std::uint32_t row_count = 0;
  // Its rows and columns follow parallels and meridians.
  bool is_geographic = true;
};

std::unique_ptr<ElevationSource> open_geotiff(const std::filesystem::path& path);
// Also reads .hgt.zip and .hgt.gz. Returns null unless the name has a tile's corner, such as N44W122.
std::unique_ptr<ElevationSource> open_srtm_tile(const std::filesystem::path& path);

}  // namespace ridgeline
