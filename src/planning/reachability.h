// Which sites have a route to a gateway, and through which others. All indices are into Plan::sites.
#pragma once

#include "planning/plan.h"

namespace ridgeline {

inline constexpr std::uint32_t kNoSite = std::numeric_limits<std::uint32_t>::max();

struct Routes {
  // The sites that have a route within the hop limit, by ascending hop count. The gateways come first.
  std::vector<std::uint32_t> order;
  // Per site, the links on its shortest route.
  std::vector<std::optional<std::uint32_t>> hop_counts;
  // Per site, the gateway at the end of that route, or kNoSite.
  std::vector<std::uint32_t> gateways;
};

// `failed_site` is absent from all routes.
Routes find_routes(const Plan& plan, std::uint32_t failed_site = kNoSite);

// Returns, per site, the nearest other site that all of its routes cross, or kNoSite. This is its immediate dominator.
std::vector<std::uint32_t> find_dominators(const Plan& plan, const Routes& routes);

}  // namespace ridgeline
