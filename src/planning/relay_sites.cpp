// Estimates choose a few summits for each kind of gain, and the plan's own checks then measure those.
#include "planning/relay_sites.h"

#include "planning/plan_terrain.h"
#include "sites/projection.h"
#include "sites/range_index.h"
#include "terrain/parallel.h"

namespace ridgeline {
namespace {

constexpr std::size_t kMaxResultCount = 5;
// For each kind of gain.
constexpr std::size_t kShortlistSize = 5;
// One summit is tried in each block, of which a radio's range spans this many.
constexpr double kBlocksPerRange = 8;
// Relative to the range. Nearer alternatives are the same hill.
constexpr double kMinSpacing = 0.2;
// A smaller change of the load is the solver's rounding, or not worth a relay.
constexpr double kLoadResolution = 0.002;
constexpr double kFillingLinkCount = 4;

struct Candidate : RelaySite {
  Position projected_position;
  // For connecting cameras, protecting them, and relieving the bottleneck. 0 means no gain.
  std::array<double, 3> estimates{};
};

bool is_forwarder(const Plan& plan, const Routes& routes, std::uint32_t site) {
  return routes.hop_counts[site] && plan.sites[site].id.role != Role::kCamera;
}

// The highest cell of each block near a site that has a route, with its clear links.
std::vector<Candidate> find_summits(const Plan& plan, const Routes& routes) {
  const PlanTerrain& terrain = *plan.terrain;
  const GridGeometry& geometry = terrain.grid.geometry;
  const double range_m = plan.settings.range_m;
  const auto block_size =
      static_cast<std::uint32_t>(std::ceil(range_m / kBlocksPerRange / geometry.get_cell_height_m()));
  RangeIndex range_index(range_m);
  for (std::uint32_t site = 0; site < plan.sites.size(); ++site) {
    if (plan.sites[site].has_radio()) range_index.add_site(site, plan.sites[site].position);
  }
  // The outer cells have no neighbors to interpolate with.
  std::vector<std::vector<Candidate>> rows((geometry.row_count + block_size - 2) / block_size);
  run_in_parallel(rows.size(), [&](std::size_t row_index) {
    for (std::uint32_t left = 0; left + 1 < geometry.column_count; left += block_size) {
      GridPoint summit;
      Candidate candidate{{.elevation_m = ElevationGrid::kUnknown}};
      for (std::size_t row = row_index * block_size;
           row < std::min<std::size_t>((row_index + 1) * block_size, geometry.row_count - 1); ++row) {
        for (std::uint32_t column = left; column < std::min(left + block_size, geometry.column_count - 1); ++column) {
          const std::int16_t elevation_m = terrain.grid.cells[row * geometry.column_count + column];
          if (elevation_m <= candidate.elevation_m) continue;
          candidate.elevation_m = elevation_m;
          summit = {1.0 * column, 1.0 * row};
        }
      }
      const auto [latitude, longitude] = geometry.get_position(summit);
      // The links must hold for the coordinates that are printed.
      candidate.position = {std::round(latitude * 1e5) / 1e5, std::round(std::remainder(longitude, 360) * 1e5) / 1e5};
      if (candidate.elevation_m == ElevationGrid::kUnknown) continue;
      candidate.projected_position = project_position(plan.center, candidate.position);
      candidate.neighbors = range_index.find_sites_in_range(candidate.projected_position);
      const auto is_near = [&](std::uint32_t site) {
        return compute_distance_m(plan.sites[site].position, candidate.projected_position) <
               geometry.get_cell_height_m();
      };
      // A second relay on an existing mast would share its failures.
      if (std::ranges::any_of(candidate.neighbors, is_near)) continue;
      std::erase_if(candidate.neighbors, [&](std::uint32_t site) {
        return check_link(terrain.grid, {candidate.position, plan.settings.terrain.mast_m}, terrain.antennas[site],
                          plan.settings.terrain) != LinkClearance::kClear;
      });
      if (std::ranges::any_of(candidate.neighbors,
                              [&](std::uint32_t site) { return is_forwarder(plan, routes, site); }))
        rows[row_index].push_back(std::move(candidate));
    }
  });
  std::vector<Candidate> candidates;
  for (std::vector<Candidate>& row : rows) std::ranges::move(row, std::back_inserter(candidates));
  return candidates;
}

// The cameras among `routes.order` whose routes all cross one relay.
std::vector<bool> mark_dependent_cameras(const Plan& plan, const Routes& routes) {
  const std::vector<std::uint32_t> dominators = find_dominators(plan, routes);
  std::vector<bool> is_dependent(plan.sites.size());
  for (const std::uint32_t site : routes.order) {
    is_dependent[site] = plan.sites[site].id.role == Role::kCamera && dominators[site] != kNoSite &&
                         plan.sites[dominators[site]].id.role == Role::kRelay;
  }
  return is_dependent;
}

class GainEstimator {
 public:
  GainEstimator(const Plan& plan, const Routes& routes, const LoadCase& worst_case)
      : plan_(plan),
        routes_(routes),
        worst_routes_(find_routes(plan, worst_case.failed_gateway)),
        dominators_(find_dominators(plan, routes)),
        islands_(plan.sites.size(), kNoSite),
        camera_counts_(plan.sites.size()),
        sender_hop_counts_(plan.sites.size()) {
    for (std::uint32_t site = 0; site < plan.sites.size(); ++site) {
      if (!routes.hop_counts[site] && islands_[site] == kNoSite) mark_island(site);
      if (!routes.hop_counts[site] || plan.sites[site].id.role != Role::kCamera) continue;
      for (std::uint32_t next = site; next != kNoSite; next = dominators_[next]) ++camera_counts_[next];
    }
    for (const std::uint32_t sender : worst_case.bottleneck.senders) {
      for (const std::uint32_t site : plan.sites[sender].neighbors) {
        if (is_forwarder(plan, worst_routes_, site) &&
            worst_routes_.hop_counts[site] < worst_routes_.hop_counts[sender])
          sender_hop_counts_[site] = worst_routes_.hop_counts[sender];
      }
    }
  }

  [[nodiscard]] std::array<double, 3> estimate_gains(const Candidate& candidate) const {
    std::set<std::uint32_t> islands;
    std::array<double, 3> gains{};
    const auto has_neighbor = [&](const auto& predicate) {
      return std::ranges::any_of(candidate.neighbors, predicate);
    };
    for (const std::uint32_t site : candidate.neighbors) {
      if (!routes_.hop_counts[site] && islands.insert(islands_[site]).second)
        gains[0] += camera_counts_[islands_[site]];
      const std::uint32_t dominator = dominators_[site];
      const auto is_bypass = [&](std::uint32_t other) {
        return is_forwarder(plan_, routes_, other) && !is_behind(other, dominator);
      };
      if (dominator != kNoSite && plan_.sites[dominator].id.role == Role::kRelay && has_neighbor(is_bypass))
        gains[1] += camera_counts_[site];
      if (!sender_hop_counts_[site]) continue;
      const auto is_upstream = [&](std::uint32_t other) {
        return worst_routes_.hop_counts[other] > sender_hop_counts_[site];
      };
      // A shorter link carries more, and few links in cannot fill it.
      const double length =
          compute_distance_m(plan_.sites[site].position, candidate.projected_position) / plan_.settings.range_m;
      const double fill = std::min(std::ranges::count_if(candidate.neighbors, is_upstream) / kFillingLinkCount, 1.0);
      gains[2] = std::max(gains[2], fill * (1 - length * length / 2));
    }
    // Of equal gains, the one with more links has more alternatives if one fails.
    for (double& gain : std::span(gains).first(2)) gain *= 1 + 1e-6 * candidate.neighbors.size();
    return gains;
  }

 private:
  // Visits the sites without a route that `first` would connect.
  void mark_island(std::uint32_t first) {
    std::vector<std::uint32_t> pending{islands_[first] = first};
    while (!pending.empty()) {
      const PlannedSite& site = plan_.sites[pending.back()];
      pending.pop_back();
      camera_counts_[first] += site.id.role == Role::kCamera ? 1 : 0;
      for (const std::uint32_t neighbor : site.neighbors) {
        if (routes_.hop_counts[neighbor] || islands_[neighbor] != kNoSite) continue;
        islands_[neighbor] = first;
        pending.push_back(neighbor);
      }
    }
  }

  [[nodiscard]] bool is_behind(std::uint32_t site, std::uint32_t dominator) const {
    while (site != kNoSite && site != dominator) site = dominators_[site];
    return site == dominator;
  }

  const Plan& plan_;
  const Routes& routes_;
  Routes worst_routes_;
  std::vector<std::uint32_t> dominators_;
  // Per site without a route, the first site of its connected part.
  std::vector<std::uint32_t> islands_;
  // The cameras of an island, or those that depend on a site with a route.
  std::vector<std::uint32_t> camera_counts_;
  // Per site that receives across the bottleneck, the hop count of a sender.
  std::vector<std::optional<std::uint32_t>> sender_hop_counts_;
};

// Appends the first `count` of `sorted` that keep their distance from each other, and are not in `selection` yet.
void select_spaced(std::span<const Candidate> sorted, std::size_t count, double spacing_m,
                   std::vector<Candidate>& selection) {
  const auto first_index = std::ssize(selection);
  for (const Candidate& candidate : sorted) {
    const auto is_within = [&](double distance_m) {
      return [&, distance_m](const Candidate& other) {
        return compute_distance_m(other.projected_position, candidate.projected_position) < distance_m;
      };
    };
    if (selection.size() - first_index == count) return;
    if (std::ranges::none_of(std::span(selection).subspan(first_index), is_within(spacing_m)) &&
        std::ranges::none_of(selection, is_within(1)))
      selection.push_back(candidate);
  }
}

Plan add_relay(Plan plan, const Candidate& relay) {
  const auto index = static_cast<std::uint32_t>(plan.sites.size());
  PlannedSite site{{.id = {Role::kRelay, static_cast<std::uint32_t>(plan.count_sites(Role::kRelay))},
                    .position = relay.projected_position,
                    .geographic_position = relay.position,
                    .neighbors = relay.neighbors}};
  site.rate_mbit_s = plan.settings.rate_mbit_s;
  plan.sites.push_back(std::move(site));
  for (const std::uint32_t neighbor : relay.neighbors) plan.sites[neighbor].neighbors.push_back(index);
  plan.link_count += relay.neighbors.size();
  return plan;
}

void count_cameras(const Plan& old_plan, const Routes& old_routes, Candidate& relay) {
  const std::vector<bool> was_dependent = mark_dependent_cameras(old_plan, old_routes);
  const Plan plan = add_relay(old_plan, relay);
  const Routes routes = find_routes(plan);
  const std::vector<bool> is_dependent = mark_dependent_cameras(plan, routes);
  for (std::uint32_t camera = 0; camera < old_plan.sites.size(); ++camera) {
    if (plan.sites[camera].id.role != Role::kCamera) continue;
    relay.connected_camera_count += routes.hop_counts[camera] && !old_routes.hop_counts[camera] ? 1 : 0;
    relay.protected_camera_count += was_dependent[camera] && !is_dependent[camera] ? 1 : 0;
  }
}

}  // namespace

const LoadCase& find_worst_case(const PlanCheck& check) {
  return *std::ranges::max_element(
      check.load_cases, {}, [](const LoadCase& entry) { return std::llround(1e6 * entry.bottleneck.get_load()); });
}

std::vector<RelaySite> rank_relay_sites(const Plan& plan, const PlanCheck& check) {
  const Routes routes = find_routes(plan);
  const LoadCase& worst_case = find_worst_case(check);
  const GainEstimator estimator(plan, routes, worst_case);
  const double spacing_m = kMinSpacing * plan.settings.range_m;
  std::vector<Candidate> candidates = find_summits(plan, routes);
  for (Candidate& candidate : candidates) candidate.estimates = estimator.estimate_gains(candidate);
  const auto add_shortlist = [&](std::size_t kind, std::vector<Candidate>& shortlist) {
    const auto get_estimate = [&](const Candidate& candidate) { return candidate.estimates.at(kind); };
    std::ranges::stable_sort(candidates, std::greater{}, get_estimate);
    const std::size_t first_index = shortlist.size();
    select_spaced({candidates.begin(), std::ranges::find(candidates, 0.0, get_estimate)}, kShortlistSize, spacing_m,
                  shortlist);
    for (Candidate& candidate : std::span(shortlist).subspan(first_index)) count_cameras(plan, routes, candidate);
  };
  const double load = worst_case.bottleneck.get_load();
  const auto get_rank = [&](const Candidate& candidate) {
    const double gain = candidate.load > 0 ? std::max(load - candidate.load, 0.0) : 0;
    const auto relief = static_cast<std::size_t>(gain / kLoadResolution);
    return std::array{candidate.connected_camera_count, load > check.max_load ? relief : 0,
                      candidate.protected_camera_count, relief};
  };
  const auto select_best = [&](std::vector<Candidate> shortlist) {
    std::erase_if(shortlist, [&](const Candidate& candidate) { return std::ranges::max(get_rank(candidate)) == 0; });
    std::ranges::stable_sort(shortlist, std::greater{}, get_rank);
    std::vector<Candidate> selection;
    select_spaced(shortlist, kMaxResultCount, spacing_m, selection);
    return selection;
  };

  std::vector<Candidate> shortlist;
  add_shortlist(0, shortlist);
  add_shortlist(1, shortlist);
  // Each load takes a linear program, so it is computed only for those that can be among the results.
  shortlist = select_best(std::move(shortlist));
  if (shortlist.size() < kMaxResultCount || (load > check.max_load && shortlist.back().connected_camera_count == 0))
    add_shortlist(2, shortlist);
  run_in_parallel(shortlist.size(), [&](std::size_t index) {
    shortlist[index].load =
        find_bottlenecks(add_relay(plan, shortlist[index]), std::span(&worst_case.failed_gateway, 1))
            .front()
            .get_load();
  });
  const std::vector<Candidate> best = select_best(std::move(shortlist));
  return {best.begin(), best.end()};
}

}  // namespace ridgeline
