// Where one more relay would help most.
#pragma once

#include "planning/plan_check.h"

namespace ridgeline {

struct RelaySite {
  GeographicPosition position;
  double elevation_m = 0;
  // The sites to which it has a clear link, as indices into Plan::sites.
  std::vector<std::uint32_t> neighbors;
  // The cameras that get a route, and those that no longer depend on a single relay.
  std::size_t connected_camera_count = 0;
  std::size_t protected_camera_count = 0;
  // That of find_worst_case(), with this relay.
  double load = 0;
};

// The case with the highest load.
const LoadCase& find_worst_case(const PlanCheck& check);

// Returns alternatives, the best first; none if no summit helps. Requires plan.terrain.
std::vector<RelaySite> rank_relay_sites(const Plan& plan, const PlanCheck& check);

}  // namespace ridgeline
