// What the terrain does to a plan's links, and what the gateways get of it.
#pragma once

#include "planning/plan.h"
#include "terrain/line_of_sight.h"

namespace ridgeline {

// Indices into Plan::sites, the lower one first.
using SitePair = std::pair<std::uint32_t, std::uint32_t>;

struct PlanTerrain {
  ElevationGrid grid;
  // Per site.
  std::vector<Antenna> antennas;
  // Plan::link_count before the terrain was applied.
  std::size_t link_count = 0;
  // The plan has lost these, except those that the site list names.
  std::vector<SitePair> obstructed_links;
};

// Sets plan.terrain from elevation files or directories, and removes the obstructed links that were assumed by range.
// Throws ConfigError, also for a site outside the terrain.
void apply_terrain(Plan& plan, std::span<const std::filesystem::path> paths);

// The terrain that an earlier run of `provision` has given the gateways; empty if there is none.
std::vector<std::filesystem::path> find_provisioned_terrain(const std::filesystem::path& output_directory);

// Writes or empties each gateway's terrain file, after calling `record_change` if it differs. Requires the sites'
// permanent IDs.
void write_terrain_files(const Plan& plan, const std::filesystem::path& nodes_directory,
                         const std::function<void(NodeId)>& record_change);

// A line for describe_inputs().
std::string describe_terrain(const Plan& plan);

}  // namespace ridgeline
