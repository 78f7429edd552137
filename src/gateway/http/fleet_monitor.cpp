#include "gateway/http/fleet_monitor.h"

#include <fmt/format.h>

namespace ridgeline {
namespace {

// A relay reports every 30 s, whether or not it carries video. A report can be lost.
constexpr Duration kRelayTimeout = 95s;
// Shorter outages are part of a start or a reroute.
constexpr Duration kWiredTimeout = 2s;
constexpr Duration kCameraTimeout = 10s;

struct Observation {
  NodeId node;
  bool is_up = false;
  Duration timeout{};
  std::string_view cause;
};

std::vector<Observation> list_observations(const DirectoryIndex& directory, const FleetReading& reading) {
  std::vector<Observation> observations;
  for (const auto* nodes : {&reading.health.peers, &reading.health.archives}) {
    for (const WiredNodeSnapshot& node : *nodes)
      observations.push_back({node.node, node.is_up, kWiredTimeout, "no answer"});
  }
  for (const CameraSnapshot& camera : reading.cameras) {
    observations.push_back({{Role::kCamera, camera.camera},
                            !camera.stall_cause,
                            kCameraTimeout,
                            camera.stall_cause ? to_string(*camera.stall_cause) : ""});
  }
  std::map<NodeId, Duration> report_ages;
  for (const RelaySnapshot& relay : reading.relays) report_ages[relay.telemetry.relay] = relay.age;
  // A removed relay has a report but no site.
  for (const auto& [id, site] : directory.get_sites()) {
    if (id.role != Role::kRelay) continue;
    const auto age = report_ages.find(id);
    const bool has_report = age != report_ages.end();
    observations.push_back(
        {id, has_report && age->second < kRelayTimeout, has_report ? 0s : kRelayTimeout, "no report"});
  }
  return observations;
}

}  // namespace

std::vector<FleetMonitor::Change> FleetMonitor::add_reading(MonotonicTime now, const DirectoryIndex& directory,
                                                            const FleetReading& reading) {
  const std::vector<Observation> observations = list_observations(directory, reading);
  std::vector<Change> changes;
  const std::scoped_lock lock(mutex_);
  relay_states_.clear();
  for (const auto& [node, is_up, timeout, cause] : observations) {
    NodeState& state = states_.try_emplace(node, NodeState{now}).first->second;
    if (is_up) state.up_time = now;
    const bool is_down = !is_up && (state.is_reported_down || now - state.up_time >= timeout);
    if (node.role == Role::kRelay && (is_up || is_down)) relay_states_[node] = is_up;
    if (std::exchange(state.is_reported_down, is_down) == is_down) continue;
    const std::string site_id = directory.get_site_id(node);
    const std::string name = site_id == to_string(node) ? site_id : fmt::format("{} ({})", site_id, to_string(node));
    changes.push_back({is_up, is_up ? name + " is up again" : fmt::format("{} is down: {}", name, cause)});
  }
  return changes;
}

std::map<NodeId, bool> FleetMonitor::get_relay_states() const {
  const std::scoped_lock lock(mutex_);
  return relay_states_;
}

}  // namespace ridgeline
