#include "terrain/import/terrain_import.h"

#include <fmt/format.h>

#include <fstream>
#include <regex>
#include <utility>

#include "core/error.h"
#include "terrain/import/elevation_source.h"
#include "terrain/terrain_file.h"
#include "terrain/viewpoint.h"

namespace ridgeline {
namespace {

namespace fs = std::filesystem;

// About 10 m. Finer cells would slow every path, and a site's position is no more exact.
constexpr double kMinStepDeg = 0.333 / 3600;
// Anything else is a marker for no data, or the sea floor.
constexpr float kMinElevationM = -500;
constexpr float kMaxElevationM = 9000;
// Radar leaves voids of a few pixels on steep slopes, and so beside summits.
constexpr int kVoidFillPassCount = 4;
// Cells between which a projection is taken to be linear.
constexpr std::uint32_t kProjectionSpan = 32;
constexpr int kOutlinePointCount = 16;

struct Bounds {
  double south = std::numeric_limits<double>::infinity();
  double north = -south;
  double west = south;
  double east = -south;

  // Longitudes stay within 180° of `reference_deg`.
  void add_position(GeographicPosition position, double reference_deg) {
    if (!std::isfinite(position.latitude + position.longitude)) return;
    const double longitude = reference_deg + std::remainder(position.longitude - reference_deg, 360);
    *this = unite({position.latitude, position.latitude, longitude, longitude});
  }
  [[nodiscard]] Bounds unite(const Bounds& other) const {
    return {std::min(south, other.south), std::max(north, other.north), std::min(west, other.west),
            std::max(east, other.east)};
  }
  [[nodiscard]] Bounds intersect(const Bounds& other) const {
    return {std::max(south, other.south), std::min(north, other.north), std::max(west, other.west),
            std::min(east, other.east)};
  }
  [[nodiscard]] bool is_empty() const { return !(south < north && west < east); }
};

// Calls visit(x, y) for points around the edge of the unit square.
void visit_outline(const auto& visit) {
  for (int index = 0; index <= kOutlinePointCount; ++index) {
    const double fraction = static_cast<double>(index) / kOutlinePointCount;
    for (const double edge : {0.0, 1.0}) {
      visit(fraction, edge);
      visit(edge, fraction);
    }
  }
}

struct Layer {
  std::unique_ptr<ElevationSource> source;
  // The part that is needed.
  Bounds bounds;
  // Of a pixel.
  double column_step_deg = 0;
  double row_step_deg = 0;
};

std::vector<fs::path> list_files(std::span<const fs::path> paths) {
  static const std::regex kName(R"([^.].*\.(tiff?|hgt|hgt\.gz|hgt\.zip))", std::regex::icase);
  std::vector<fs::path> files;
  for (const fs::path& path : paths) {
    const auto first_index = std::ssize(files);
    if (!fs::is_directory(path)) {
      files.push_back(path);
      continue;
    }
    for (const fs::directory_entry& entry : fs::directory_iterator(path)) {
      if (std::regex_match(entry.path().filename().string(), kName)) files.push_back(entry.path());
    }
    if (first_index == std::ssize(files)) throw ConfigError(path.string() + " holds no .tif or .hgt file");
    std::sort(files.begin() + first_index, files.end());
  }
  return files;
}

std::string read_signature(const fs::path& path) {
  std::ifstream file(path, std::ios::binary);
  if (!file)
    throw ConfigError(fmt::format("cannot read {}: {}", path.string(), std::generic_category().message(errno)));
  std::string signature(4, '\0');
  file.read(signature.data(), std::ssize(signature));
  return signature;
}

Layer open_layer(const fs::path& path, double reference_deg) {
  // As elevations, these bytes would exceed 18 km.
  const std::string signature = read_signature(path);
  Layer layer{signature.starts_with("II") || signature.starts_with("MM") ? open_geotiff(path) : open_srtm_tile(path)};
  if (!layer.source) {
    throw ConfigError(
        path.string() +
        ": expected a GeoTIFF file outside any ZIP file, or an SRTM tile with a name such as N44W122.hgt");
  }
  const ElevationSource& source = *layer.source;
  const GridPoint center{source.column_count / 2.0, source.row_count / 2.0};
  const GeographicPosition middle = source.get_position(center);
  // A file on the far side of the Earth must not wrap around the sites.
  const double middle_deg = reference_deg + std::remainder(middle.longitude - reference_deg, 360);
  visit_outline([&](double x, double y) {
    layer.bounds.add_position(source.get_position({x * source.column_count - 0.5, y * source.row_count - 0.5}),
                              middle_deg);
  });
  const GeographicPosition next = source.get_position({center.column + 1, center.row + 1});
  layer.row_step_deg = std::abs(next.latitude - middle.latitude);
  layer.column_step_deg = std::abs(std::remainder(next.longitude - middle.longitude, 360));
  if (!source.is_geographic) {
    const double cosine = std::cos(middle.latitude * kRadiansPerDegree);
    layer.row_step_deg = std::hypot(layer.row_step_deg, layer.column_step_deg * cosine) / std::numbers::sqrt2;
    layer.column_step_deg = layer.row_step_deg / cosine;
  }
  if (!std::isnormal(layer.row_step_deg * layer.column_step_deg) || std::abs(middle.latitude) > 90)
    throw ConfigError(path.string() + ": its coordinates do not fit its coordinate reference system");
  return layer;
}

// The cells coincide with pixels of `finest`, if that is geographic, so that no summit is smoothed.
GridGeometry choose_geometry(const Layer& finest, const Bounds& bounds) {
  const GeographicPosition anchor = finest.source->get_position({});
  for (double factor = std::ceil(kMinStepDeg / finest.row_step_deg);; factor += std::ceil(factor / 4)) {
    const double column_step_deg = factor * finest.column_step_deg;
    const double row_step_deg = factor * finest.row_step_deg;
    const double west = bounds.west - std::remainder(bounds.west - anchor.longitude, 360);
    const GeographicPosition origin{
        anchor.latitude + std::ceil((bounds.north - anchor.latitude) / row_step_deg) * row_step_deg,
        west + std::floor((bounds.west - west) / column_step_deg) * column_step_deg};
    const double column_count = std::ceil((bounds.east - origin.longitude) / column_step_deg) + 1;
    const double row_count = std::ceil((origin.latitude - bounds.south) / row_step_deg) + 1;
    if (column_count * row_count > kMaxGridCellCount) continue;
    return {origin, column_step_deg, row_step_deg, static_cast<std::uint32_t>(column_count),
            static_cast<std::uint32_t>(row_count)};
  }
}

// The pixels of one layer that the grid needs.
class Raster {
 public:
  Raster(const Layer& layer, const GridGeometry& geometry) {
    ElevationSource& source = *layer.source;
    GridPoint low{source.column_count - 1.0, source.row_count - 1.0};
    GridPoint high;
    visit_outline([&](double x, double y) {
      const GridPoint pixel = source.find_pixel(
          {std::lerp(layer.bounds.south, layer.bounds.north, y), std::lerp(layer.bounds.west, layer.bounds.east, x)});
      low = {std::fmin(low.column, pixel.column), std::fmin(low.row, pixel.row)};
      high = {std::fmax(high.column, pixel.column), std::fmax(high.row, pixel.row)};
    });
    window_.stride = static_cast<std::uint32_t>(std::max(geometry.row_step_deg / layer.row_step_deg + 0.01, 1.0));
    const auto fit_range = [&](double first, double last, std::uint32_t count) {
      const double begin = std::max(std::floor(first / window_.stride) - 2, 0.0) * window_.stride;
      const double end = std::clamp(last + 2 * window_.stride, begin, count - 1.0);
      return std::pair(static_cast<std::uint32_t>(begin),
                       static_cast<std::uint32_t>((end - begin) / window_.stride) + 1);
    };
    std::tie(window_.first_column, window_.column_count) = fit_range(low.column, high.column, source.column_count);
    std::tie(window_.first_row, window_.row_count) = fit_range(low.row, high.row, source.row_count);
    values_ = source.read_window(window_);
    for (float& value : values_) value = value >= kMinElevationM && value <= kMaxElevationM ? value : std::nanf("");
  }

  // Bilinear, and extended by half a pixel, so that adjacent files leave no seam. NaN if unknown.
  [[nodiscard]] double interpolate_m(GridPoint pixel) const {
    const double x = (pixel.column - window_.first_column) / window_.stride;
    const double y = (pixel.row - window_.first_row) / window_.stride;
    const double margin = window_.stride == 1 ? 0.501 : 1;
    if (!(x > -margin && y > -margin && x < window_.column_count - 1 + margin && y < window_.row_count - 1 + margin))
      return std::nan("");
    const auto interpolate = [](double position, std::uint32_t count, const auto& get_value) -> double {
      const double clamped = std::clamp(position, 0.0, count - 1.0);
      // A pixel that is hit needs no neighbor, which may be unknown.
      const auto index = static_cast<std::size_t>(clamped + 0.001);
      return clamped - index < 0.001 ? get_value(index)
                                     : std::lerp(get_value(index), get_value(index + 1), clamped - index);
    };
    return interpolate(y, window_.row_count, [&](std::size_t row) {
      return interpolate(x, window_.column_count,
                         [&](std::size_t column) -> double { return values_[row * window_.column_count + column]; });
    });
  }

 private:
  RasterWindow window_;
  std::vector<float> values_;
};

// Sets the cells that are still unknown.
void add_layer(ElevationGrid& grid, const Layer& layer) {
  const GridGeometry& geometry = grid.geometry;
  const Raster raster(layer, geometry);
  const GridPoint first = geometry.find_point({layer.bounds.north, layer.bounds.west});
  const GridPoint last = geometry.find_point({layer.bounds.south, layer.bounds.east});
  const auto end_column = std::min(static_cast<std::uint32_t>(last.column + 2), geometry.column_count);
  const auto end_row = std::min(static_cast<std::uint32_t>(last.row + 2), geometry.row_count);
  for (auto row = static_cast<std::uint32_t>(std::max(first.row, 0.0)); row < end_row; ++row) {
    const auto find_pixel = [&](double column) {
      return layer.source->find_pixel(geometry.get_position({column, 1.0 * row}));
    };
    auto left = static_cast<std::uint32_t>(std::max(first.column, 0.0));
    for (GridPoint to = find_pixel(left); left < end_column; left += kProjectionSpan) {
      const GridPoint from = std::exchange(to, find_pixel(left + kProjectionSpan));
      for (std::uint32_t column = left; column < std::min(left + kProjectionSpan, end_column); ++column) {
        std::int16_t& cell = grid.cells[std::size_t{row} * geometry.column_count + column];
        if (cell != ElevationGrid::kUnknown) continue;
        const double fraction = static_cast<double>(column - left) / kProjectionSpan;
        const double elevation_m = raster.interpolate_m(
            {from.column + fraction * (to.column - from.column), from.row + fraction * (to.row - from.row)});
        if (!std::isnan(elevation_m)) cell = static_cast<std::int16_t>(std::lround(elevation_m));
      }
    }
  }
}

// Gives each unknown cell beside known ones their mean.
void shrink_voids(ElevationGrid& grid) {
  const std::size_t width = grid.geometry.column_count;
  std::vector<std::pair<std::size_t, std::int16_t>> changes;
  for (std::size_t index = 0; index < grid.cells.size(); ++index) {
    if (grid.cells[index] != ElevationGrid::kUnknown) continue;
    int sum_m = 0;
    int count = 0;
    const std::size_t column = index % width;
    // An index before the first row wraps beyond the last.
    for (const std::size_t neighbor :
         {index - width, index + width, column > 0 ? index - 1 : index, column + 1 < width ? index + 1 : index}) {
      if (neighbor >= grid.cells.size() || grid.cells[neighbor] == ElevationGrid::kUnknown) continue;
      sum_m += grid.cells[neighbor];
      ++count;
    }
    if (count > 0) changes.emplace_back(index, sum_m / count);
  }
  for (const auto& [index, elevation_m] : changes) grid.cells[index] = elevation_m;
}

std::string describe_bounds(const Bounds& bounds) {
  return fmt::format("latitudes {:.2f} to {:.2f} and longitudes {:.2f} to {:.2f}", bounds.south, bounds.north,
                     std::remainder(bounds.west, 360), std::remainder(bounds.east, 360));
}

}  // namespace

ElevationGrid import_terrain(std::span<const fs::path> paths, std::span<const GeographicPosition> sites,
                             double margin_m) {
  if (paths.size() == 1 && paths[0].filename() == kTerrainFileName) return read_terrain_file(paths[0]).grid;
  const double reference_deg = sites.front().longitude;
  Bounds site_bounds;
  for (const GeographicPosition site : sites) site_bounds.add_position(site, reference_deg);
  const double margin_deg = margin_m / kMetersPerDegree;
  const double side_margin_deg = margin_deg / std::max(std::cos(site_bounds.north * kRadiansPerDegree), 0.1);
  const Bounds needed{site_bounds.south - margin_deg, site_bounds.north + margin_deg,
                      site_bounds.west - side_margin_deg, site_bounds.east + side_margin_deg};

  std::vector<Layer> layers;
  Bounds file_bounds;
  Bounds grid_bounds;
  for (const fs::path& path : list_files(paths)) {
    Layer layer = open_layer(path, reference_deg);
    file_bounds = file_bounds.unite(layer.bounds);
    layer.bounds = layer.bounds.intersect(needed);
    if (layer.bounds.is_empty()) continue;
    grid_bounds = grid_bounds.unite(layer.bounds);
    layers.push_back(std::move(layer));
  }
  if (layers.empty()) {
    throw ConfigError(fmt::format("the terrain covers {}, but the sites have {}", describe_bounds(file_bounds),
                                  describe_bounds(site_bounds)));
  }
  std::ranges::stable_sort(layers, {}, &Layer::row_step_deg);
  ElevationGrid grid{choose_geometry(layers.front(), grid_bounds)};
  grid.cells.assign(grid.geometry.count_cells(), ElevationGrid::kUnknown);
  for (const Layer& layer : layers) add_layer(grid, layer);
  for (int pass = 0; pass < kVoidFillPassCount; ++pass) shrink_voids(grid);
  return grid;
}

}  // namespace ridgeline
