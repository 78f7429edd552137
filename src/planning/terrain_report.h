// The part of `check-plan` that needs terrain. Every function requires plan.terrain.
#pragma once

#include "planning/relay_sites.h"
#include "terrain/coverage.h"

namespace ridgeline {

struct TerrainCheck {
  Coverage coverage;
  std::vector<RelaySite> relay_sites;
};

TerrainCheck check_terrain(const Plan& plan, const PlanCheck& check);

std::string format_terrain_check(const Plan& plan, const PlanCheck& check, const TerrainCheck& terrain_check);
// Keys for the object of make_plan_check_json().
nlohmann::ordered_json make_terrain_check_json(const Plan& plan, const TerrainCheck& terrain_check);
// An SVG file of the relief, the unseen ground, the sites and the relay sites.
std::string draw_coverage_map(const Plan& plan, const TerrainCheck& terrain_check);

}  // namespace ridgeline
