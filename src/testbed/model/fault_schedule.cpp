#include "testbed/model/fault_schedule.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

#include "core/error.h"
#include "testbed/model/seeds.h"

namespace ridgeline {
namespace {

using Kind = Target::Kind;
using Phase = FaultStep::Phase;

constexpr Duration kLoadWindow = 5s;

bool is_ranked_by_load(const Target& target) {
  return target.kind == Kind::kBusiest || target.kind == Kind::kGatewayNeighbors;
}

void validate_target(const Event& event, const Topology& topology) {
  const Target& target = event.target;
  const auto require_nodes = [&](Role role, std::uint64_t needed_count) {
    if (needed_count <= topology.get_node_count(role)) return;
    throw ConfigError(fmt::format("{} needs at least {} {} nodes, but the scenario has {}", event.target_location,
                                  needed_count, to_string(role), topology.get_node_count(role)));
  };
  if (target.kind == Kind::kNode) require_nodes(target.role, target.index + 1ULL);
  if (target.kind == Kind::kGatewayNeighbors) require_nodes(Role::kGateway, target.index + 1ULL);
  if (target.kind == Kind::kGatewayNeighbors && target.index >= topology.gateway_count)
    throw ConfigError(fmt::format("{} names gateway {}, which has no radio", event.target_location, target.index));
  if (event.action == Action::kPartition) require_nodes(event.peer.role, event.peer.index + 1ULL);
  require_nodes(target.role, target.count);
}

bool is_candidate(const Target& target, const Topology& topology, NodeId id) {
  if (target.kind == Kind::kArea) return contains_position(target.area, topology.get_site(id).position);
  if (target.kind != Kind::kGatewayNeighbors) return true;
  return std::ranges::binary_search(topology.get_site(id).neighbors,
                                    topology.get_site_index({Role::kGateway, target.index}));
}

void add_effect(const Event& event, Duration warmup, NodeFaults& faults) {
  const Action action = event.action;
  faults.is_down |=
      action == Action::kKill || action == Action::kPowerLoss || action == Action::kWipe || action == Action::kRollback;
  faults.is_paused |= action == Action::kPause;
  faults.is_radio_isolated |= action == Action::kIsolate || action == Action::kIsolateRadio;
  faults.is_wired_isolated |= action == Action::kIsolate || action == Action::kIsolateWired;
  faults.has_one_way_links |= action == Action::kOneWayLinks;
  faults.is_disk_full |= action == Action::kDiskFull;
  faults.is_fsync_failing |= action == Action::kFsyncFailure;
  if (action == Action::kDiskFailure) faults.failed_disk_mask |= std::uint64_t{1} << event.disk_index;
  faults.is_focused |= action == Action::kFocus;
  if (action == Action::kThrottle) {
    faults.rate_factor *= event.factor;
    faults.throttle_end_time =
        std::max(faults.throttle_end_time, event.duration ? warmup + event.time + *event.duration : Duration::max());
  }
  if (event.wired_rate) faults.wired_rate = std::min(*event.wired_rate, faults.wired_rate.value_or(*event.wired_rate));
  faults.wakeup_cost += event.wakeup_cost;
  faults.frame_cost += event.frame_cost;
  if (event.steal.share > faults.steal.share) faults.steal = event.steal;
  if (action == Action::kSurge) faults.source.bitrate_factor *= event.factor;
  if (action == Action::kSlowSource) {
    SourceConnection& connection = faults.source.connection;
    if (event.source_connection.speed <= connection.speed) connection = event.source_connection;
  }
  if (action == Action::kClockStep) faults.clock_offset += event.clock_offset;
}

}  // namespace

bool NodeFaults::is_cut_direction(NodeId sender, NodeId receiver) {
  const std::uint64_t pair_hash = derive_seed(derive_seed(0, std::min(sender, receiver)), std::max(sender, receiver));
  return pair_hash % 4 == (sender < receiver ? 0 : 1);
}

FaultSchedule::FaultSchedule(const Scenario& scenario, const Topology& topology)
    : scenario_(scenario), topology_(topology), states_(scenario.events.size()) {
  for (std::size_t index = 0; index < scenario.events.size(); ++index) {
    const Event& event = scenario.events[index];
    validate_target(event, topology);
    const Duration start_time = scenario.warmup + event.time;
    // A shortened run leaves out the events after its end. A duration of 0 means that the run has no end.
    if (scenario.duration > 0us && start_time >= scenario.get_drain_end()) continue;
    const bool has_snapshot = event.action == Action::kRollback;
    const Duration resolve_time = has_snapshot ? scenario.warmup + event.snapshot_time : start_time;
    if (is_ranked_by_load(event.target)) entries_.emplace(std::max(0us, resolve_time - kLoadWindow), Entry{index, {}});
    if (has_snapshot) entries_.emplace(resolve_time, Entry{index, Phase::kSnapshot});
    entries_.emplace(start_time, Entry{index, Phase::kApply});
    if (event.duration) entries_.emplace(start_time + *event.duration, Entry{index, Phase::kUndo});
  }
}

Duration FaultSchedule::get_next_time() const { return entries_.empty() ? Duration::max() : entries_.begin()->first; }

std::optional<FaultStep> FaultSchedule::take_due_step(Duration now, const ForwardedCounter& get_forwarded) {
  while (!entries_.empty() && get_next_time() <= now) {
    const Entry entry = entries_.extract(entries_.begin()).mapped();
    EventState& state = states_[entry.event_index];
    if (!entry.phase) {
      for (std::uint32_t relay = 0; relay < topology_.relay_count; ++relay) {
        state.forwarded_sample.push_back(get_forwarded({Role::kRelay, relay}));
      }
      continue;
    }
    const Action action = scenario_.events[entry.event_index].action;
    if (entry.phase == (action == Action::kRollback ? Phase::kSnapshot : Phase::kApply)) {
      state.nodes = resolve_target(entry.event_index, get_forwarded);
    }
    state.is_active = entry.phase == Phase::kApply;
    return FaultStep{*entry.phase, entry.event_index, action, state.nodes};
  }
  return std::nullopt;
}

std::vector<NodeId> FaultSchedule::resolve_target(std::size_t event_index,
                                                  const ForwardedCounter& get_forwarded) const {
  const Target& target = scenario_.events[event_index].target;
  if (target.kind == Kind::kNone) return {};
  if (target.kind == Kind::kNode) return {{target.role, target.index}};

  Random random(mix_seed(derive_seed(scenario_.seed, SeedStream::kTargets), event_index));
  const auto compute_priority = [&](NodeId id) {
    if (!is_ranked_by_load(target)) return random.draw_unit();
    if (get_faults(id).is_down) return -1.0;
    const double total = get_forwarded(id);
    const double sample = states_[event_index].forwarded_sample[id.index];
    // A smaller total means that the relay restarted after the sample.
    return total >= sample ? total - sample : total;
  };
  std::vector<std::pair<double, NodeId>> candidates;
  for (NodeId id{target.role, 0}; id.index < topology_.get_node_count(target.role); ++id.index) {
    if (is_candidate(target, topology_, id)) candidates.emplace_back(compute_priority(id), id);
  }
  if (target.kind != Kind::kAll && target.kind != Kind::kArea) {
    std::ranges::sort(candidates, std::greater<>());
    candidates.resize(std::min<std::size_t>(candidates.size(), target.count));
  }
  std::vector<NodeId> nodes(candidates.size());
  std::ranges::transform(candidates, nodes.begin(), [](const auto& candidate) { return candidate.second; });
  std::ranges::sort(nodes);
  return nodes;
}

void FaultSchedule::set_lost(const std::vector<NodeId>& nodes, bool is_lost) {
  for (const NodeId id : nodes) lost_nodes_.erase(id);
  if (is_lost) lost_nodes_.insert(nodes.begin(), nodes.end());
}

void FaultSchedule::set_battery_empty(NodeId id, bool is_empty) {
  empty_battery_nodes_.erase(id);
  if (is_empty) empty_battery_nodes_.insert(id);
}

NodeFaults FaultSchedule::get_faults(NodeId id) const {
  NodeFaults faults{.is_down = empty_battery_nodes_.contains(id)};
  for (std::size_t index = 0; index < states_.size(); ++index) {
    const EventState& state = states_[index];
    if (state.is_active && std::ranges::binary_search(state.nodes, id))
      add_effect(scenario_.events[index], scenario_.warmup, faults);
  }
  return faults;
}

std::vector<bool> FaultSchedule::compute_reachability() const {
  const std::vector<Site>& sites = topology_.sites;
  std::vector<NodeFaults> faults(sites.size());
  std::ranges::transform(sites, faults.begin(), [&](const Site& site) { return get_faults(site.id); });
  std::vector<bool> is_reached(sites.size());
  std::vector<std::uint32_t> stack;
  const auto reach_site = [&](std::uint32_t index) {
    if (is_reached[index] || faults[index].is_down || faults[index].is_paused) return;
    if (lost_nodes_.contains(sites[index].id)) return;
    is_reached[index] = true;
    if (sites[index].id.role != Role::kCamera) stack.push_back(index);
  };
  const auto blocks_link = [&](std::uint32_t end, std::uint32_t other_end) {
    return faults[end].blocks_frame(sites[end].id, sites[other_end].id) ||
           faults[end].blocks_frame(sites[other_end].id, sites[end].id);
  };
  for (GatewayId gateway = 0; gateway < topology_.gateway_count; ++gateway) {
    const std::uint32_t index = topology_.get_site_index({Role::kGateway, gateway});
    if (!faults[index].is_wired_isolated) reach_site(index);
  }
  while (!stack.empty()) {
    const std::uint32_t index = stack.back();
    stack.pop_back();
    for (const std::uint32_t neighbor : sites[index].neighbors) {
      // A gateway forwards nothing, so it can only end a path.
      if (sites[neighbor].id.role == Role::kGateway) continue;
      if (!blocks_link(index, neighbor) && !blocks_link(neighbor, index)) reach_site(neighbor);
    }
  }
  const auto first_camera = is_reached.begin() + topology_.relay_count;
  return {first_camera, first_camera + topology_.camera_count};
}

}  // namespace ridgeline
