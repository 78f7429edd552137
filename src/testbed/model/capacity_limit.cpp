#include "testbed/model/capacity_limit.h"

#include <algorithm>

#include "capacity/link_airtime.h"
#include "sites/range_index.h"

namespace ridgeline {
namespace {

constexpr std::size_t kMaxCheapLinkCount = 400'000;
// The centers of the conflict discs around a gateway form a square grid, whose step is a share of the range.
constexpr double kDiscStepShare = 7.0 / 32;
constexpr int kDiscStepCount = 10;

// All links of one channel with an end in a disc whose diameter is the range exclude each other. Conflicts count only
// near the gateways, where the traffic converges. Returns each site's discs, ascending.
std::vector<std::vector<std::uint32_t>> find_conflict_discs(const Scenario& scenario, const Topology& topology) {
  const double step_m = kDiscStepShare * scenario.radio.range_m;
  RangeIndex centers(scenario.radio.range_m / 2);
  std::uint32_t disc_count = 0;
  for (const Site& site : topology.sites) {
    if (site.id.role != Role::kGateway) continue;
    for (int column = -kDiscStepCount; column <= kDiscStepCount; ++column) {
      for (int row = -kDiscStepCount; row <= kDiscStepCount; ++row) {
        centers.add_site(disc_count++, {site.position.x_m + column * step_m, site.position.y_m + row * step_m});
      }
    }
  }
  std::vector<std::vector<std::uint32_t>> discs;
  discs.reserve(topology.sites.size());
  for (const Site& site : topology.sites) discs.push_back(centers.find_sites_in_range(site.position));
  return discs;
}

bool is_forwarding(const NodeFaults& faults) {
  return !faults.is_down && !faults.is_paused && !faults.is_radio_isolated && !faults.is_wired_isolated;
}

FlowProblem make_flow_problem(const Scenario& scenario, const Topology& topology, const FaultSchedule* schedule) {
  const auto get_faults = [&](const Site& site) { return schedule ? schedule->get_faults(site.id) : NodeFaults{}; };
  const RadioSettings& settings = scenario.radio;
  const RadioProperties radio{settings.fade_loss, settings.access_overhead, settings.has_mac_scheduler};
  FlowProblem problem;
  std::vector<std::uint32_t> first_radios;
  for (const Site& site : topology.sites) {
    const DataRate bitrate = site.id.role == Role::kCamera ? topology.camera_bitrates[site.id.index] : DataRate{};
    problem.nodes.push_back(
        {static_cast<double>(bitrate.bits_per_second) / 1e6 * get_faults(site).source.bitrate_factor,
         site.id.role == Role::kGateway});
    first_radios.push_back(problem.resource_count);
    problem.resource_count += settings.get_radio_count(site.id.role);
  }
  const std::uint32_t radio_count = problem.resource_count;
  const auto discs = settings.channel_count > 0 ? find_conflict_discs(scenario, topology)
                                                : std::vector<std::vector<std::uint32_t>>(topology.sites.size());

  for (std::uint32_t sender = 0; sender < topology.sites.size(); ++sender) {
    const NodeFaults faults = get_faults(topology.sites[sender]);
    if (problem.nodes[sender].is_sink || !is_forwarding(faults)) continue;
    for (const RadioLink& link : topology.links[sender]) {
      const Role receiver_role = topology.sites[link.receiver].id.role;
      if (receiver_role == Role::kCamera || !is_forwarding(get_faults(topology.sites[link.receiver]))) continue;
      LinkProperties properties{
          .sender = sender,
          .receiver = link.receiver,
          .sender_radio = first_radios[sender] + link.sender_radio,
          .rate_mbit_s = static_cast<double>(link.rate.bits_per_second) / 1e6 * faults.rate_factor,
          .mean_loss = 1 - link.reception_rate};
      if (settings.is_half_duplex && (receiver_role == Role::kRelay || settings.has_mac_scheduler)) {
        properties.receiver_radio = first_radios[link.receiver] + link.receiver_radio;
      }
      FlowLink& flow_link = problem.links.emplace_back(make_flow_link(radio, properties));

      std::vector<std::uint32_t> link_discs;
      std::ranges::set_union(discs[sender], discs[link.receiver], std::back_inserter(link_discs));
      for (const std::uint32_t disc : link_discs) {
        const std::uint32_t resource = radio_count + disc * settings.channel_count + link.sender_radio;
        flow_link.uses.push_back({resource, flow_link.uses.front().seconds_per_mbit});
        problem.resource_count = std::max(problem.resource_count, resource + 1);
      }
    }
  }
  return problem;
}

}  // namespace

CapacityLimit compute_capacity_limit(const Scenario& scenario, const Topology& topology,
                                     const FaultSchedule* schedule) {
  const ConcurrentFlow flow = solve_concurrent_flow(make_flow_problem(scenario, topology, schedule));
  CapacityLimit limit{.total_mbit_s = flow.total_mbit_s,
                      .bitrate_multiple = flow.demand_multiple,
                      .limited_camera_count = flow.limited_sources.size()};
  for (const std::uint32_t sender : flow.limiting_senders) limit.limiting_nodes.push_back(topology.sites[sender].id);
  return limit;
}

std::optional<double> find_reported_capacity_limit(const Scenario& scenario, const Topology& topology,
                                                   bool is_requested) {
  std::size_t link_count = 0;
  for (const std::vector<RadioLink>& links : topology.links) link_count += links.size();
  if (link_count > kMaxCheapLinkCount && !is_requested) return std::nullopt;
  return compute_capacity_limit(scenario, topology).total_mbit_s;
}

}  // namespace ridgeline
