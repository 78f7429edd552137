#include "planning/reachability.h"

#include "wire/radio_frame.h"

namespace ridgeline {

Routes find_routes(const Plan& plan, std::uint32_t failed_site) {
  Routes routes;
  routes.hop_counts.resize(plan.sites.size());
  routes.gateways.resize(plan.sites.size(), kNoSite);
  const auto visit_site = [&](std::uint32_t index, std::uint32_t hop_count, std::uint32_t gateway) {
    if (index == failed_site || routes.hop_counts[index] || hop_count > kMaxHopCount) return;
    routes.hop_counts[index] = hop_count;
    routes.gateways[index] = gateway;
    routes.order.push_back(index);
  };
  for (std::uint32_t index = 0; index < plan.sites.size(); ++index) {
    if (plan.sites[index].id.role == Role::kGateway && plan.sites[index].has_radio()) visit_site(index, 0, index);
  }
  for (std::size_t position = 0; position < routes.order.size(); ++position) {
    const std::uint32_t index = routes.order[position];
    if (plan.sites[index].id.role == Role::kCamera) continue;
    for (const std::uint32_t neighbor : plan.sites[index].neighbors) {
      visit_site(neighbor, *routes.hop_counts[index] + 1, routes.gateways[index]);
    }
  }
  return routes;
}

// The iterative algorithm of Cooper, Harvey and Kennedy. kNoSite is the root, which precedes every gateway. A dominator
// has fewer hops than the sites that it dominates, so the hop limit bounds the tree's depth.
std::vector<std::uint32_t> find_dominators(const Plan& plan, const Routes& routes) {
  std::vector<std::uint32_t> dominators(plan.sites.size(), kNoSite);
  const auto find_common_dominator = [&](std::uint32_t first, std::uint32_t second) {
    while (first != second) {
      if (first == kNoSite || second == kNoSite) return kNoSite;
      std::uint32_t& deeper = routes.hop_counts[first] >= routes.hop_counts[second] ? first : second;
      deeper = dominators[deeper];
    }
    return first;
  };
  std::vector<bool> is_initialized(plan.sites.size());
  for (bool has_changed = true; std::exchange(has_changed, false);) {
    for (const std::uint32_t index : routes.order) {
      std::optional<std::uint32_t> dominator;
      if (plan.sites[index].id.role == Role::kGateway) dominator = kNoSite;
      for (const std::uint32_t next_hop : plan.sites[index].neighbors) {
        if (!is_initialized[next_hop] || plan.sites[next_hop].id.role == Role::kCamera) continue;
        dominator = dominator ? find_common_dominator(*dominator, next_hop) : next_hop;
      }
      has_changed |= !is_initialized[index] || dominators[index] != *dominator;
      dominators[index] = *dominator;
      is_initialized[index] = true;
    }
  }
  return dominators;
}

}  // namespace ridgeline
