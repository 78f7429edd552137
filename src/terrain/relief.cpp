#include "terrain/relief.h"

#include <png.h>

#include "core/error.h"
#include "terrain/viewpoint.h"

namespace ridgeline {

double compute_shade(const ElevationGrid& grid, GeographicPosition position, double pixel_m) {
  const GridGeometry& geometry = grid.geometry;
  const double span_m = std::max(pixel_m / 2, geometry.get_cell_height_m());
  const double rows = span_m / geometry.get_cell_height_m();
  const double columns =
      span_m / (geometry.column_step_deg * kMetersPerDegree * std::cos(position.latitude * kRadiansPerDegree));
  const auto [column, row] = geometry.find_point(position);
  const double east_slope =
      (grid.interpolate_m({column + columns, row}) - grid.interpolate_m({column - columns, row})) / (2 * span_m);
  const double south_slope =
      (grid.interpolate_m({column, row + rows}) - grid.interpolate_m({column, row - rows})) / (2 * span_m);
  // The light is 30° above the horizon.
  constexpr double kHorizontalLight = 0.612;
  const double shade = (0.5 + kHorizontalLight * (east_slope + south_slope)) /
                       std::sqrt(1 + east_slope * east_slope + south_slope * south_slope);
  return std::clamp(shade, 0.0, 1.0);
}

std::string encode_png(std::span<const std::uint8_t> pixels, std::uint32_t width, std::uint32_t height) {
  const bool is_gray = pixels.size() == std::size_t{2} * width * height;
  png_image image{.version = PNG_IMAGE_VERSION,
                  .width = width,
                  .height = height,
                  .format = is_gray ? PNG_FORMAT_GA : PNG_FORMAT_RGBA};
  png_alloc_size_t size_bytes = PNG_IMAGE_PNG_SIZE_MAX(image);
  std::string file(size_bytes, '\0');
  RIDGELINE_CHECK(png_image_write_to_memory(&image, file.data(), &size_bytes, 0, pixels.data(), 0, nullptr) != 0);
  file.resize(size_bytes);
  return file;
}

std::string render_relief_tile(const ElevationGrid& grid, std::uint32_t zoom, std::uint32_t x, std::uint32_t y) {
  constexpr std::uint32_t kSize = 256;
  // 32 levels halve the file, and the map is drawn faintly anyway.
  constexpr int kLevelMask = 0xF8;
  const double pixel_deg = 360 / std::ldexp(kSize, static_cast<int>(zoom));
  std::vector<std::uint8_t> pixels;
  for (std::uint32_t row = 0; row < kSize; ++row) {
    const double latitude = std::atan(std::sinh((180 - (y * kSize + row + 0.5) * pixel_deg) * kRadiansPerDegree));
    const double pixel_m = pixel_deg * kMetersPerDegree * std::cos(latitude);
    for (std::uint32_t column = 0; column < kSize; ++column) {
      const double shade =
          compute_shade(grid, {latitude / kRadiansPerDegree, (x * kSize + column + 0.5) * pixel_deg - 180}, pixel_m);
      pixels.push_back(std::isnan(shade) ? 0 : static_cast<int>(255 * shade) & kLevelMask);
      pixels.push_back(std::isnan(shade) ? 0 : 255);
    }
  }
  return encode_png(pixels, kSize, kSize);
}

}  // namespace ridgeline
