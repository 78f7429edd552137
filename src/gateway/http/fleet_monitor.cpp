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
  NodeInfo info;
};

std::vector<Observation> list_observations(const DirectoryIndex& directory, const FleetReading& reading) {
  std::vector<Observation> observations{
      {.node = reading.health.self.node, .is_up = true, .info = reading.health.self.info}};
  for (const auto* nodes : {&reading.health.peers, &reading.health.archives}) {
    for (const WiredNodeSnapshot& node : *nodes)
      observations.push_back({node.node, node.is_up, kWiredTimeout, "no answer", node.info});
  }
  for (const CameraSnapshot& camera : reading.cameras) {
    // The node itself reports any other cause.
    const bool is_up = camera.stall_cause != GapCause::kNoRoute && camera.stall_cause != GapCause::kGatewayFailover;
    observations.push_back({{Role::kCamera, camera.camera},
                            is_up,
                            kCameraTimeout,
                            camera.stall_cause ? to_string(*camera.stall_cause) : "",
                            camera.info});
  }
  std::map<NodeId, const RelaySnapshot*> reports;
  for (const RelaySnapshot& relay : reading.relays) reports[relay.telemetry.relay] = &relay;
  // A removed relay has a report but no site.
  for (const auto& [id, site] : directory.get_sites()) {
    if (id.role != Role::kRelay) continue;
    const RelaySnapshot* const report = reports[id];
    observations.push_back(report
                               ? Observation{id, report->age < kRelayTimeout, 0s, "no report", report->telemetry.info}
                               : Observation{id, false, kRelayTimeout, "no report"});
  }
  return observations;
}

}  // namespace

std::string format_version(Version version) {
  return version == Version{} ? "" : fmt::format("{}.{}.{}", version.major, version.minor, version.patch);
}

std::string format_key_id(std::uint16_t key_id) { return key_id == 0 ? "" : fmt::format("{:04x}", key_id); }

std::vector<FleetMonitor::Change> FleetMonitor::add_reading(MonotonicTime now, const DirectoryIndex& directory,
                                                            const FleetReading& reading) {
  const std::vector<Observation> observations = list_observations(directory, reading);
  std::vector<Change> changes;
  const std::scoped_lock lock(mutex_);
  nodes_.clear();
  for (const auto& [node, is_up, timeout, cause, info] : observations) {
    NodeState& state = states_.try_emplace(node, NodeState{now}).first->second;
    const bool was_up = state.is_up.value_or(true);
    if (is_up) state.up_time = now;
    if (is_up || now - state.up_time >= timeout) state.is_up = is_up;
    if (info != NodeInfo{}) state.info = info;
    nodes_.push_back({node, state.is_up, state.info});
    if (state.is_up.value_or(true) == was_up) continue;
    const std::string site_id = directory.get_site_id(node);
    const std::string name = site_id == to_string(node) ? site_id : fmt::format("{} ({})", site_id, to_string(node));
    changes.push_back({is_up, is_up ? name + " is up again" : fmt::format("{} is down: {}", name, cause)});
  }
  return changes;
}

std::vector<FleetNode> FleetMonitor::get_nodes() const {
  const std::scoped_lock lock(mutex_);
  return nodes_;
}

}  // namespace ridgeline
