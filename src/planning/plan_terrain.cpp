#include "planning/plan_terrain.h"

#include "planning/provision.h"
#include "planning/report_text.h"
#include "runtime/text_file.h"
#include "terrain/import/terrain_import.h"
#include "terrain/parallel.h"
#include "terrain/terrain_file.h"

namespace ridgeline {
namespace {

namespace fs = std::filesystem;

// How far beyond the sites the console can place a fire, unless the view range is longer.
constexpr double kTerrainMarginM = 40'000;
constexpr double kMetersPerFoot = 0.3048;
constexpr std::size_t kMaxListedCount = 10;

double read_mast_m(const SiteRecord& record, double default_m) {
  const std::optional<double> mast_m = record.find_number("mast_m", 0, kMaxMastM);
  const std::optional<double> mast_ft = record.find_number("mast_ft", 0, 3 * kMaxMastM);
  if (mast_m && mast_ft) record.throw_error("mast_m and mast_ft must not both be set");
  return mast_ft ? *mast_ft * kMetersPerFoot : mast_m.value_or(default_m);
}

double read_tilt_deg(const SiteRecord& record) {
  return record.fields.contains("tilt") ? record.require_degrees("tilt", -90, 90) : 0;
}

void check_elevations(const Plan& plan, const ElevationGrid& grid) {
  std::vector<std::string> labels;
  for (const PlannedSite& site : plan.sites) {
    if (site.has_radio() && std::isnan(grid.find_elevation_m(site.geographic_position))) labels.push_back(site.label);
  }
  if (labels.empty()) return;
  throw ConfigError(
      fmt::format("the terrain has no elevation for {}: {}. Pass --terrain with files that cover every site",
                  format_count(labels.size(), "site"), format_list(labels, kMaxListedCount)));
}

void remove_obstructed_links(Plan& plan, PlanTerrain& terrain) {
  std::vector<SitePair> links;
  for (std::uint32_t index = 0; index < plan.sites.size(); ++index) {
    for (const std::uint32_t neighbor : plan.sites[index].neighbors) {
      if (index < neighbor) links.emplace_back(index, neighbor);
    }
  }
  std::vector<LinkClearance> clearances(links.size());
  run_in_parallel(links.size(), [&](std::size_t index) {
    // The order of the rows must not decide a marginal link.
    const auto [from, to] = std::minmax(links[index].first, links[index].second, [&](auto left, auto right) {
      return plan.sites[left].label < plan.sites[right].label;
    });
    clearances[index] = check_link(terrain.grid, terrain.antennas[from], terrain.antennas[to], plan.settings.terrain);
  });
  std::vector<std::string> unknown_links;
  std::vector<std::string> listed_links;
  for (std::size_t index = 0; index < links.size(); ++index) {
    if (clearances[index] == LinkClearance::kClear) continue;
    PlannedSite& first = plan.sites[links[index].first];
    PlannedSite& second = plan.sites[links[index].second];
    const std::string name = first.label + "-" + second.label;
    if (clearances[index] == LinkClearance::kUnknown) {
      unknown_links.push_back(name);
      continue;
    }
    terrain.obstructed_links.push_back(links[index]);
    // A survey knows more than an elevation model.
    if (first.record.fields.contains("links") || second.record.fields.contains("links")) {
      listed_links.push_back(name);
      continue;
    }
    std::erase(first.neighbors, links[index].second);
    std::erase(second.neighbors, links[index].first);
    --plan.link_count;
  }
  if (!listed_links.empty()) {
    plan.warnings.push_back(fmt::format("the terrain obstructs {} of the site list, which the plan keeps: {}",
                                        format_count(listed_links.size(), "link"),
                                        format_list(listed_links, kMaxListedCount)));
  }
  if (!unknown_links.empty()) {
    plan.warnings.push_back(fmt::format("the terrain has voids under {}, which the plan takes to be clear: {}",
                                        format_count(unknown_links.size(), "link"),
                                        format_list(unknown_links, kMaxListedCount)));
  }
}

}  // namespace

void apply_terrain(Plan& plan, std::span<const fs::path> paths) {
  const TerrainSettings& settings = plan.settings.terrain;
  auto terrain = std::make_shared<PlanTerrain>(PlanTerrain{.link_count = plan.link_count});
  std::vector<GeographicPosition> positions;
  for (const PlannedSite& site : plan.sites) {
    terrain->antennas.push_back({site.geographic_position, read_mast_m(site.record, settings.mast_m)});
    if (site.has_radio()) positions.push_back(site.geographic_position);
    // `provision` must refuse a bad row before it writes any file.
    read_tilt_deg(site.record);
  }
  terrain->grid = import_terrain(paths, positions, std::max(kTerrainMarginM, settings.view_range_m));
  check_elevations(plan, terrain->grid);
  remove_obstructed_links(plan, *terrain);
  plan.terrain = std::move(terrain);
}

std::vector<fs::path> find_provisioned_terrain(const fs::path& output_directory) {
  for (GatewayId gateway = 0; gateway <= kMaxGatewayIndex; ++gateway) {
    const fs::path path =
        output_directory / "nodes" / make_directory_name({Role::kGateway, gateway}) / kTerrainFileName;
    if (fs::exists(path) && !fs::is_empty(path)) return {path};
  }
  return {};
}

void write_terrain_files(const Plan& plan, const fs::path& nodes_directory,
                         const std::function<void(NodeId)>& record_change) {
  std::map<CameraId, CameraMount> mounts;
  for (std::size_t index = 0; plan.terrain && index < plan.sites.size(); ++index) {
    const PlannedSite& site = plan.sites[index];
    if (site.id.role != Role::kCamera) continue;
    mounts[site.id.index] = {static_cast<float>(plan.terrain->antennas[index].mast_m),
                             static_cast<float>(read_tilt_deg(site.record))};
  }
  const std::string content = plan.terrain ? encode_terrain_file(plan.terrain->grid, mounts) : "";
  for (const PlannedSite& site : plan.sites) {
    const fs::path path = nodes_directory / make_directory_name(site.id) / kTerrainFileName;
    if (site.id.role != Role::kGateway || has_content(path, content)) continue;
    record_change(site.id);
    // An empty file replaces the host's, which copying the directory would not delete.
    write_text_file(path, content);
  }
}

std::string describe_terrain(const Plan& plan) {
  const PlanTerrain& terrain = *plan.terrain;
  double min_m = std::numeric_limits<double>::infinity();
  double max_m = -min_m;
  for (const PlannedSite& site : plan.sites) {
    if (!site.has_radio()) continue;
    min_m = std::min(min_m, terrain.grid.find_elevation_m(site.geographic_position));
    max_m = std::max(max_m, terrain.grid.find_elevation_m(site.geographic_position));
  }
  return fmt::format("Terrain:  cells of {:.0f} m, sites at {:.0f} to {:.0f} m; {} of {} obstructed at {:g} GHz\n",
                     terrain.grid.geometry.get_cell_height_m(), min_m, max_m, terrain.obstructed_links.size(),
                     format_count(terrain.link_count, "link"), plan.settings.terrain.frequency_ghz);
}

}  // namespace ridgeline
