#include "terrain/coverage.h"

#include "terrain/parallel.h"

namespace ridgeline {
namespace {

constexpr double kMinCellM = 100;
constexpr double kMaxCellCount = 4e6;
// Finer terrain changes a cell's result too rarely to pay for its samples.
constexpr double kMinStepM = 30;

GridGeometry make_geometry(const GridGeometry& terrain, std::span<const GeographicPosition> sites, double radius_m) {
  GridPoint low{std::numeric_limits<double>::max(), std::numeric_limits<double>::max()};
  GridPoint high{-low.column, -low.row};
  for (const GeographicPosition site : sites) {
    const auto [column, row] = terrain.find_point(site);
    low = {std::min(low.column, column), std::min(low.row, row)};
    high = {std::max(high.column, column), std::max(high.row, row)};
  }
  const double latitude_deg = terrain.get_position({0, (low.row + high.row) / 2}).latitude;
  const double row_m = terrain.get_cell_height_m();
  const double column_m = terrain.column_step_deg * kMetersPerDegree * std::cos(latitude_deg * kRadiansPerDegree);
  low = {std::max(low.column - radius_m / column_m, 0.0), std::max(low.row - radius_m / row_m, 0.0)};
  high = {std::min(high.column + radius_m / column_m, terrain.column_count - 1.0),
          std::min(high.row + radius_m / row_m, terrain.row_count - 1.0)};
  const double width_m = (high.column - low.column) * column_m;
  const double height_m = (high.row - low.row) * row_m;
  const double cell_m = std::max(kMinCellM, std::sqrt(width_m * height_m / kMaxCellCount));
  return {terrain.get_position(low), terrain.column_step_deg * cell_m / column_m, cell_m / kMetersPerDegree,
          static_cast<std::uint32_t>(width_m / cell_m) + 1, static_cast<std::uint32_t>(height_m / cell_m) + 1};
}

// Calls visit(cell, offset, distance_m) for each cell within `radius_m` of `viewpoint`.
template <typename Visit>
void visit_cells(Coverage& coverage, const Viewpoint& viewpoint, double radius_m, const Visit& visit) {
  const GridGeometry& geometry = coverage.geometry;
  // The margin covers the projection's curvature.
  const double extent_m = 1.02 * radius_m + geometry.get_cell_height_m();
  const auto find_point = [&](Position offset) { return geometry.find_point(viewpoint.get_position(offset)); };
  const auto clamp_index = [](double index, std::uint32_t count) {
    return static_cast<std::uint32_t>(std::clamp<double>(std::ceil(index), 0, count));
  };
  const std::uint32_t end_row = clamp_index(find_point({0, -extent_m}).row, geometry.row_count);
  const std::uint32_t begin_column = clamp_index(find_point({-extent_m, 0}).column, geometry.column_count);
  const std::uint32_t end_column = clamp_index(find_point({extent_m, 0}).column, geometry.column_count);
  for (std::uint32_t row = clamp_index(find_point({0, extent_m}).row, geometry.row_count); row < end_row; ++row) {
    for (std::uint32_t column = begin_column; column < end_column; ++column) {
      const Position offset = viewpoint.project_position(geometry.get_position({1.0 * column, 1.0 * row}));
      const double distance_m = compute_distance_m({}, offset);
      if (distance_m <= radius_m)
        visit(coverage.cells[std::size_t{row} * geometry.column_count + column], offset, distance_m);
    }
  }
}

// The steepest slope to any ground so far, along rays whose ends are one cell apart. A ray is traced as far as needed.
class HorizonTable {
 public:
  HorizonTable(const Viewpoint& viewpoint, double range_m, double cell_m)
      : viewpoint_(viewpoint),
        step_m_(std::max(viewpoint.get_step_m(), kMinStepM)),
        rays_(static_cast<std::size_t>(std::ceil(2 * std::numbers::pi * range_m / cell_m))) {}

  // Of the ground before a target.
  double get_slope(double bearing_deg, double distance_m) {
    const std::size_t index = static_cast<std::size_t>(std::lround(bearing_deg / 360 * rays_.size())) % rays_.size();
    const auto last_step = static_cast<std::size_t>(std::max(distance_m / step_m_ - kOwnCellStepCount, 0.0));
    std::vector<float>& slopes = rays_[index];
    if (slopes.empty()) slopes.push_back(std::numeric_limits<float>::lowest());
    if (slopes.size() > last_step) return slopes[last_step];
    const Position direction = make_direction(360.0 * index / rays_.size());
    while (slopes.size() <= last_step) {
      const double step_distance_m = slopes.size() * step_m_;
      const auto slope = static_cast<float>(viewpoint_.find_height_m(direction, step_distance_m) / step_distance_m);
      slopes.push_back(slope > slopes.back() ? slope : slopes.back());
    }
    return slopes[last_step];
  }

 private:
  const Viewpoint& viewpoint_;
  double step_m_;
  std::vector<std::vector<float>> rays_;
};

void add_camera(Coverage& coverage, const Viewpoint& viewpoint, const CameraView& camera,
                const TerrainSettings& settings) {
  HorizonTable horizon(viewpoint, settings.view_range_m, coverage.geometry.get_cell_height_m());
  const Position axis = make_direction(camera.bearing_deg);
  const double min_cosine = camera.field_of_view_deg < 360 ? make_direction(camera.field_of_view_deg / 2).y_m : -2;
  visit_cells(coverage, viewpoint, settings.view_range_m, [&](CoverageCell& cell, Position offset, double distance_m) {
    if (!cell.is_counted || offset.x_m * axis.x_m + offset.y_m * axis.y_m < min_cosine * distance_m) return;
    const double hidden_height_m =
        horizon.get_slope(compute_bearing_deg(offset), distance_m) * distance_m -
        viewpoint.find_height_m({offset.x_m / distance_m, offset.y_m / distance_m}, distance_m);
    if (hidden_height_m > std::max(settings.plume_height_m, kGroundToleranceM)) return;
    ++std::atomic_ref(cell.plume_camera_count);
    if (!(hidden_height_m > kGroundToleranceM)) ++std::atomic_ref(cell.ground_camera_count);
  });
}

}  // namespace

double Coverage::compute_area_km2() const {
  return std::ranges::count_if(cells, &CoverageCell::is_counted) * std::pow(geometry.get_cell_height_m() / 1000, 2);
}

double Coverage::compute_share(std::uint32_t CoverageCell::*member, std::uint32_t camera_count) const {
  const auto is_match = [&](const CoverageCell& cell) { return cell.is_counted && cell.*member == camera_count; };
  return std::ranges::count_if(cells, is_match) /
         std::max<double>(std::ranges::count_if(cells, &CoverageCell::is_counted), 1);
}

Coverage compute_coverage(const ElevationGrid& grid, std::span<const GeographicPosition> sites, double radius_m,
                          std::span<const CameraView> cameras, const TerrainSettings& settings) {
  Coverage coverage{make_geometry(grid.geometry, sites, radius_m)};
  coverage.cells.resize(coverage.geometry.count_cells());
  run_in_parallel(sites.size(), [&](std::size_t index) {
    const Viewpoint viewpoint(grid, sites[index], 0);
    visit_cells(coverage, viewpoint, radius_m, [&](CoverageCell& cell, Position offset, double /*distance_m*/) {
      const std::atomic_ref is_counted(cell.is_counted);
      if (!is_counted && !std::isnan(grid.find_elevation_m(viewpoint.get_position(offset)))) is_counted = true;
    });
  });
  run_in_parallel(cameras.size(), [&](std::size_t index) {
    const CameraView& camera = cameras[index];
    add_camera(coverage, Viewpoint(grid, camera.mount.position, camera.mount.mast_m), camera, settings);
  });
  return coverage;
}

}  // namespace ridgeline
