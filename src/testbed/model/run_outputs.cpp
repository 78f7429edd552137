#include "testbed/model/run_outputs.h"

namespace ridgeline {
namespace {

constexpr const char* kAirtimeCounter = "radio_airtime_bytes_total";
constexpr const char* kSentCounter = "radio_frames_sent_total";
constexpr const char* kLostCounter = "radio_frames_lost_total";

double to_mbit_s(DataRate rate) { return static_cast<double>(rate.bits_per_second) / 1e6; }

std::map<CameraId, IdealRoute> find_ideal_routes(const RadioSettings& radio, const Topology& topology) {
  const Duration hop_delay = (radio.hop_delay[0] + radio.hop_delay[1]) / 2 + radio.access_overhead;
  const std::vector<BestPath> paths = find_best_paths(topology, [&](const RadioLink& link) {
    const auto delay = hop_delay + compute_transmission_time(kMaxFrameBytes + kFrameOverheadBytes, link.rate);
    return std::chrono::duration<double>(delay).count();
  });
  std::map<CameraId, IdealRoute> routes;
  for (CameraId camera = 0; camera < topology.camera_count; ++camera) {
    const std::uint32_t site = topology.get_site_index({Role::kCamera, camera});
    if (paths[site].first_link == nullptr) continue;
    IdealRoute& route = routes[camera] = {.delay = from_seconds(paths[site].cost), .min_rate = topology.rate};
    for (const RadioLink* link = paths[site].first_link; link != nullptr; link = paths[link->receiver].first_link) {
      route.nodes.push_back(topology.sites[link->receiver].id);
      route.min_rate = std::min(route.min_rate, link->rate);
    }
    for (const RadioLink& link : topology.links[site]) route.max_first_rate = std::max(route.max_first_rate, link.rate);
  }
  return routes;
}

}  // namespace

RunDescription make_run_description(const Scenario& scenario, const Topology& topology, bool is_simulated) {
  const ViewerId viewer_count = scenario.viewers.count;
  RunDescription run{.start = scenario.warmup,
                     .end = scenario.get_interval_end(),
                     .recording_viewers = {viewer_count, viewer_count + 1},
                     .camera_count = topology.camera_count,
                     .is_simulated = is_simulated,
                     .link_retry_limit = scenario.protocol.link_retry_limit,
                     .gateway_count = topology.get_node_count(Role::kGateway),
                     .archive_count = topology.archive_count};
  for (ViewerId viewer = viewer_count - scenario.viewers.slow_count; viewer < viewer_count; ++viewer) {
    run.slow_viewers.push_back(viewer);
  }
  return run;
}

FaultRecorder::FaultRecorder(const FaultSchedule& schedule, HistoryWriter& writer)
    : schedule_(schedule), writer_(writer) {
  record_reachability(0us);
}

void FaultRecorder::record_step(Duration now, const FaultStep& step) {
  if (step.phase == FaultStep::Phase::kSnapshot) return;
  writer_.write_fault(now, to_string(step.action), step.nodes, step.phase == FaultStep::Phase::kUndo);
  record_reachability(now);
}

void FaultRecorder::record_reachability(Duration now) {
  const std::vector<bool> is_reachable = schedule_.compute_reachability();
  is_reachable_.resize(is_reachable.size(), true);
  for (CameraId camera = 0; camera < is_reachable.size(); ++camera) {
    if (is_reachable[camera] != is_reachable_[camera]) writer_.write_reachable(now, camera, is_reachable[camera]);
  }
  is_reachable_ = is_reachable;
}

RetentionBounds compute_retention_bounds(const Scenario& scenario, Duration now) {
  RetentionBounds bounds;
  if (scenario.archive.retention.value_or(now) < now) bounds.start = now - *scenario.archive.retention;
  // Deletion is by whole files, and compaction needs room, so only half of the quota is sure to hold footage.
  if (scenario.archive.quota_bytes) bounds.size_bytes = *scenario.archive.quota_bytes / 2;
  return bounds;
}

void visit_radio_counters(const RadioCounters& counters, const MetricVisitor& visitor) {
  visitor(kAirtimeCounter, static_cast<double>(counters.airtime_bytes));
  visitor(kSentCounter, static_cast<double>(counters.frames_sent));
  visitor(kLostCounter, static_cast<double>(counters.frames_lost));
  visitor("frames_dropped_queue_total", static_cast<double>(counters.frames_overflowed));
  for (std::size_t use = 0; use < kGatewayInputCounters.size(); ++use) {
    visitor(kGatewayInputCounters[use], static_cast<double>(counters.gateway_input_bytes[use]));
  }
  visitor(kHopCounter, static_cast<double>(counters.hop_count));
  visitor(kHopQueueCounter, std::chrono::duration<double>(counters.queue_time).count());
  visitor(kHopFlightCounter, std::chrono::duration<double>(counters.flight_time).count());
  visitor(kPacketCounter, static_cast<double>(counters.packet_count));
  visitor(kPacketHopCounter, static_cast<double>(counters.packet_hop_count));
  visitor(kPacketAgeCounter, to_seconds(counters.packet_age));
}

void subtract_counters(RoleMetrics& metrics, const RoleMetrics& earlier_metrics) {
  for (const auto& [role, values] : earlier_metrics) {
    for (const auto& [name, value] : values) {
      if (is_counter(name)) metrics[role][name] -= value;
    }
  }
}

double sum_role_metric(const RoleMetrics& metrics, const std::string& name) {
  double sum = 0;
  for (const auto& [role, values] : metrics) sum += values.contains(name) ? values.at(name) : 0;
  return sum;
}

ReportInputs make_report_inputs(const Scenario& scenario, const Topology& topology, const RoleMetrics& metrics) {
  ReportInputs inputs{.rate_mbit_s = to_mbit_s(topology.rate),
                      .capacity_bound_mbit_s = to_mbit_s(topology.capacity_bound),
                      .cost_floor = topology.cost_floor,
                      .link_loss = {topology.link_loss.min, topology.link_loss.mean, topology.link_loss.max}};
  inputs.routes = find_ideal_routes(scenario.radio, topology);
  for (GatewayId gateway = 0; gateway < topology.gateway_count; ++gateway) {
    for (const RadioLink& link : topology.links[topology.get_site_index({Role::kGateway, gateway})]) {
      const NodeId neighbor = topology.sites[link.receiver].id;
      if (neighbor.role != Role::kGateway) inputs.last_hop_radios.emplace(neighbor, link.receiver_radio);
    }
  }
  inputs.extra_fields["seed"] = scenario.seed;
  for (const auto& [role, values] : metrics) {
    inputs.extra_fields["role_metrics"][std::string(to_string(role))] = values;
    for (const auto& [name, value] : values) {
      if (is_counter(name)) inputs.node_counters[name] += value;
    }
  }
  inputs.airtime_bytes = static_cast<std::uint64_t>(inputs.node_counters[kAirtimeCounter]);
  inputs.sent_frame_count = static_cast<std::uint64_t>(inputs.node_counters[kSentCounter]);
  inputs.lost_frame_count = static_cast<std::uint64_t>(inputs.node_counters[kLostCounter]);
  return inputs;
}

}  // namespace ridgeline
