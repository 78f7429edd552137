#include "planning/capacity.h"

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <future>
#include <unordered_map>

#include "capacity/link_airtime.h"
#include "capacity/radio_model.h"
#include "planning/link_rates.h"
#include "runtime/program.h"

namespace ridgeline {
namespace {

// Below the highest viewable loads of docs/results.md.
constexpr double kMaxLoadOfIdealRadios = 0.6;
constexpr double kMaxLoadOfOtherRadios = 0.25;

// Indices into Plan::sites.
using SiteSet = std::vector<std::uint32_t>;

double compute_mean_loss(const PlanSettings& settings, const Site& sender, const Site& receiver) {
  const double length = std::min(compute_distance_m(sender.position, receiver.position) / settings.range_m, 1.0);
  return std::lerp(settings.min_loss, settings.max_loss, length * length);
}

// Its nodes are `sites`, in that order.
FlowProblem make_flow_problem(const Plan& plan, const SiteSet& sites) {
  const PlanSettings& settings = plan.settings;
  FlowProblem problem;
  std::unordered_map<std::uint32_t, std::uint32_t> nodes_by_site;
  std::vector<std::uint32_t> first_radios;
  for (const std::uint32_t index : sites) {
    const PlannedSite& site = plan.sites[index];
    nodes_by_site[index] = problem.nodes.size();
    problem.nodes.push_back({site.bitrate_mbit_s, site.id.role == Role::kGateway});
    first_radios.push_back(std::exchange(problem.resource_count, problem.resource_count + site.radio_count));
  }
  const auto get_radio = [&](std::uint32_t node, std::uint32_t neighbor) {
    const PlannedSite& site = plan.sites[sites[node]];
    return first_radios[node] + select_sector(site.position, plan.sites[sites[neighbor]].position, site.radio_count);
  };
  const RadioProperties radio{.access_overhead = settings.access_overhead,
                              .has_mac_scheduler = settings.is_half_duplex};
  for (std::uint32_t sender = 0; sender < sites.size(); ++sender) {
    if (problem.nodes[sender].is_sink) continue;
    const PlannedSite& site = plan.sites[sites[sender]];
    for (const std::uint32_t neighbor : site.neighbors) {
      const auto entry = nodes_by_site.find(neighbor);
      if (entry == nodes_by_site.end() || plan.sites[neighbor].id.role == Role::kCamera) continue;
      const std::uint32_t receiver = entry->second;
      problem.links.push_back(make_flow_link(
          radio, {.sender = sender,
                  .receiver = receiver,
                  .sender_radio = get_radio(sender, receiver),
                  .receiver_radio = settings.is_half_duplex ? std::optional(get_radio(receiver, sender)) : std::nullopt,
                  .rate_mbit_s = get_link_rate_mbit_s(plan, sites[sender], neighbor),
                  .mean_loss = compute_mean_loss(settings, site, plan.sites[neighbor])}));
    }
  }
  return problem;
}

Bottleneck solve_district(const Plan& plan, const SiteSet& sites) {
  const ConcurrentFlow flow = solve_concurrent_flow(make_flow_problem(plan, sites));
  Bottleneck bottleneck;
  for (const std::uint32_t node : flow.limited_sources) {
    bottleneck.cameras.push_back(sites[node]);
    bottleneck.video_mbit_s += plan.sites[sites[node]].bitrate_mbit_s;
  }
  for (const std::uint32_t node : flow.limiting_senders) bottleneck.senders.push_back(sites[node]);
  bottleneck.capacity_mbit_s = bottleneck.video_mbit_s * flow.demand_multiple;
  return bottleneck;
}

struct GatewayArea {
  std::uint32_t gateway = 0;
  Position position;
  // Of the sites that are nearest to it.
  std::size_t link_count = 0;
  std::uint32_t district = 0;
};

// Halves `areas` along their longer axis until each part is small enough. Returns the next free district number.
std::uint32_t assign_districts(std::span<GatewayArea> areas, std::size_t max_link_count, std::uint32_t district) {
  std::size_t link_count = 0;
  for (GatewayArea& area : areas) {
    link_count += area.link_count;
    area.district = district;
  }
  if (link_count <= max_link_count || areas.size() <= 1) return district + 1;
  const auto sort_along = [&](double Position::*axis) {
    std::ranges::stable_sort(areas, {}, [&](const GatewayArea& area) { return area.position.*axis; });
    return areas.back().position.*axis - areas.front().position.*axis;
  };
  const double width_m = sort_along(&Position::x_m);
  if (sort_along(&Position::y_m) < width_m) sort_along(&Position::x_m);
  district = assign_districts(areas.first(areas.size() / 2), max_link_count, district);
  return assign_districts(areas.subspan(areas.size() / 2), max_link_count, district);
}

std::map<std::uint32_t, std::uint32_t> find_gateway_districts(const Plan& plan, std::size_t max_link_count) {
  const Routes routes = find_routes(plan);
  std::map<std::uint32_t, std::size_t> link_counts;
  for (const std::uint32_t site : routes.order) link_counts[routes.gateways[site]] += plan.sites[site].neighbors.size();
  std::vector<GatewayArea> areas;
  areas.reserve(link_counts.size());
  for (const auto& [gateway, count] : link_counts) areas.push_back({gateway, plan.sites[gateway].position, count});
  assign_districts(areas, max_link_count, 0);
  std::map<std::uint32_t, std::uint32_t> districts;
  for (const GatewayArea& area : areas) districts[area.gateway] = area.district;
  return districts;
}

}  // namespace

std::vector<Bottleneck> find_bottlenecks(const Plan& plan, std::span<const std::uint32_t> failed_sites,
                                         std::size_t max_district_link_count) {
  const auto gateway_districts = find_gateway_districts(plan, max_district_link_count);
  // A failure changes only the districts near it, so the cases share most solutions.
  std::map<SiteSet, std::shared_future<Bottleneck>> solutions;
  std::vector<std::vector<std::shared_future<Bottleneck>>> case_solutions;
  boost::asio::thread_pool threads(static_cast<std::size_t>(std::ceil(count_usable_cores())));
  for (const std::uint32_t failed_site : failed_sites) {
    const Routes routes = find_routes(plan, failed_site);
    std::map<std::uint32_t, SiteSet> districts;
    for (std::uint32_t site = 0; site < plan.sites.size(); ++site) {
      if (routes.hop_counts[site]) districts[gateway_districts.at(routes.gateways[site])].push_back(site);
    }
    case_solutions.emplace_back();
    for (auto& [district, sites] : districts) {
      const auto [entry, is_new] = solutions.try_emplace(std::move(sites));
      if (is_new) {
        std::packaged_task<Bottleneck()> task([&plan, &key = entry->first] { return solve_district(plan, key); });
        entry->second = task.get_future();
        boost::asio::post(threads, std::move(task));
      }
      case_solutions.back().push_back(entry->second);
    }
  }
  std::vector<Bottleneck> bottlenecks(failed_sites.size());
  for (std::size_t index = 0; index < bottlenecks.size(); ++index) {
    for (const std::shared_future<Bottleneck>& solution : case_solutions[index]) {
      if (solution.get().get_load() > bottlenecks[index].get_load()) bottlenecks[index] = solution.get();
    }
  }
  return bottlenecks;
}

double get_max_load(const Plan& plan) {
  const PlanSettings& settings = plan.settings;
  const bool has_ideal_radios =
      !settings.is_half_duplex && settings.access_overhead == 0us &&
      std::ranges::all_of(plan.sites, [](const PlannedSite& site) { return site.link_rates_mbit_s.empty(); });
  return settings.max_load.value_or(has_ideal_radios ? kMaxLoadOfIdealRadios : kMaxLoadOfOtherRadios);
}

}  // namespace ridgeline
