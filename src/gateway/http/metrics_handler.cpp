#include <prometheus/text_serializer.h>

#include "core/random.h"
#include "gateway/http/handlers.h"
#include "gateway/http/incident_job.h"
#include "gateway/http/incident_json.h"
#include "gateway/http/request_parameters.h"
#include "gateway/http/webhook_sender.h"

namespace ridgeline {
namespace {

using Labels = std::vector<prometheus::ClientMetric::Label>;

class MetricSet {
 public:
  explicit MetricSet(const DirectoryIndex& directory) : directory_(directory) {}

  // Lists the metric even if it gets no sample.
  prometheus::MetricFamily& add_family(const std::string& name, std::string_view help) {
    prometheus::MetricFamily& family = families_[name];
    family.name = "ridgeline_" + name;
    family.help = help;
    family.type = is_counter(name) ? prometheus::MetricType::Counter : prometheus::MetricType::Gauge;
    return family;
  }

  // A sample whose first label is `camera` or `node` also gets `site_id`, if that node has one.
  template <typename Number>
  void add_sample(const std::string& name, std::string_view help, Number value, Labels labels = {}) {
    prometheus::MetricFamily& family = add_family(name, help);
    if (!labels.empty() && (labels.front().name == "camera" || labels.front().name == "node")) {
      const auto node = parse_node_id((labels.front().name == "camera" ? "camera:" : "") + labels.front().value);
      const std::string site_id = directory_.get_site_id(node.value());
      if (site_id != to_string(node.value())) labels.push_back({"site_id", site_id});
    }
    const auto number = static_cast<double>(value);
    family.metric.push_back({.label = std::move(labels), .counter = {number}, .gauge = {number}});
  }

  [[nodiscard]] std::string format_text() const {
    std::vector<prometheus::MetricFamily> families;
    families.reserve(families_.size());
    for (const auto& [name, family] : families_) families.push_back(family);
    const prometheus::Serializer& serializer = prometheus::TextSerializer();
    return serializer.Serialize(families);
  }

 private:
  const DirectoryIndex& directory_;
  std::map<std::string, prometheus::MetricFamily> families_;
};

// What the protocol thread copies out, so that another thread formats it.
struct GatewayReading {
  std::vector<std::pair<std::string, double>> node_metrics;
  std::vector<CameraSnapshot> cameras;
  HealthSnapshot health;
};

GatewayReading read_gateway(Gateway& gateway, MonotonicTime now) {
  GatewayReading reading{.cameras = gateway.get_cameras(now), .health = gateway.get_health(now)};
  gateway.visit_metrics([&](std::string_view name, double value) { reading.node_metrics.emplace_back(name, value); });
  return reading;
}

// Each node is listed by the gateways that rank first for it among those that are up. A gateway that fails or is cut
// off thus leaves no node unlisted, and neither does one that only Prometheus cannot reach.
bool is_assigned(const HealthSnapshot& health, NodeId node) {
  constexpr int kReporterCount = 2;
  const auto get_rank = [seed = mix_seed(node.index, static_cast<std::uint64_t>(node.role))](NodeId gateway) {
    return mix_seed(seed, gateway.index);
  };
  const auto own_rank = get_rank(health.self.node);
  return std::ranges::count_if(health.peers, [&](const WiredNodeSnapshot& peer) {
           return peer.is_up && get_rank(peer.node) < own_rank;
         }) < kReporterCount;
}

void add_camera_metrics(const DirectoryIndex& directory, const CameraSnapshot& camera, MetricSet& metrics) {
  const prometheus::ClientMetric::Label id{"camera", std::to_string(camera.camera)};
  metrics.add_sample("camera_info", "Carries the camera's name.", 1,
                     {id, {"name", directory.get_camera_name(camera.camera)}});
  metrics.add_sample("camera_live", "1 while the camera's video arrives.", !camera.stall_cause, {id});
  metrics.add_sample("camera_reserve", "1 while the camera is off to spare its battery, or wakes from that.",
                     is_reserve_cause(camera.stall_cause), {id});
  const std::optional<ReserveFault> fault = camera.reserve.fault;
  metrics.add_sample("camera_reserve_fault", "1 while a fault keeps the camera on, whatever its battery.",
                     fault.has_value(), {id, {"fault", std::string(fault ? to_string(*fault) : "none")}});
  if (camera.stall_cause) {
    metrics.add_sample("camera_stalled", "Present while no video arrives, with the cause.", 1,
                       {id, {"cause", std::string(to_string(*camera.stall_cause))}});
  }
  if (camera.reduced_quality_cause) {
    metrics.add_sample("camera_reduced_quality", "Present while only the substream arrives, with the cause.", 1,
                       {id, {"cause", std::string(to_string(*camera.reduced_quality_cause))}});
  }
  if (camera.last_picture_age) {
    metrics.add_sample("camera_picture_age_seconds", "Time since the capture of the newest block or still.",
                       to_seconds(*camera.last_picture_age), {id});
  }
  metrics.add_sample("camera_symbol_loss_ratio", "End-to-end symbol loss on the route.", camera.symbol_loss, {id});
  metrics.add_sample("camera_route_relays", "Relays on the route.", camera.route.size(), {id});
  metrics.add_sample("camera_unsaved_bytes", "Video that only the camera holds.", camera.unsaved_bytes, {id});
  metrics.add_sample("camera_lost_blocks", "Blocks that the camera's spool has lost in this boot.",
                     camera.lost_block_count, {id});
  metrics.add_sample("camera_viewers", "Subscriptions on this gateway.", camera.viewer_count, {id});
  metrics.add_sample("camera_pinned", "1 while an operator has pinned the camera.", camera.is_pinned, {id});
}

void add_health_metrics(const HealthSnapshot& health, MetricSet& metrics) {
  metrics.add_sample("ready", "1 once the gateway answers camera handshakes.", health.is_ready);
  metrics.add_sample("radio_working", "1 while radio neighbors answer.", health.is_radio_working);
  metrics.add_sample("isolated", "1 while the gateway reaches no majority of the gateways or of the archive nodes.",
                     health.is_isolated);
  for (const auto& peer : health.peers) {
    metrics.add_sample("peer_up", "1 while the other gateway answers.", peer.is_up, {{"node", to_string(peer.node)}});
  }
  for (const auto& archive : health.archives) {
    const Labels labels{{"node", to_string(archive.node)}};
    metrics.add_sample("archive_up", "1 while the archive node answers.", archive.is_up, labels);
    if (!archive.is_up) continue;
    const ArchiveHealth& state = archive.archive;
    metrics.add_sample("archive_writable", "0 after a failed write or sync.", state.is_writable, labels);
    metrics.add_sample("archive_reconciled", "1 once the node has caught up with all others.", state.is_reconciled,
                       labels);
    metrics.add_sample("archive_retention_shortened", "1 while lack of space deletes footage early.",
                       state.is_retention_shortened, labels);
    metrics.add_sample("archive_used_bytes", "Size of the node's data files.", state.used_bytes, labels);
    metrics.add_sample("archive_oldest_footage_age_seconds", "How far back the node's footage reaches.",
                       to_seconds(state.oldest_footage_age), labels);
    const auto add_disk_samples = [&](const std::string& name, std::string_view help, auto field) {
      metrics.add_family(name, help);
      for (const archive::DiskStatus& disk : state.disks)
        metrics.add_sample(name, help, disk.*field, {{"node", to_string(archive.node)}, {"disk", disk.name}});
    };
    add_disk_samples("archive_disk_writable", "0 while a footage disk is offline or read-only.",
                     &archive::DiskStatus::is_writable);
    add_disk_samples("archive_disk_slow", "1 while a footage disk is too slow to get new footage.",
                     &archive::DiskStatus::is_slow);
    add_disk_samples("archive_disk_free_bytes", "Free space of a footage disk.", &archive::DiskStatus::free_bytes);
  }
}

void add_node_metrics(const FleetNode& node, MetricSet& metrics) {
  const prometheus::ClientMetric::Label id{"node", to_string(node.id)};
  if (node.id.role == Role::kRelay && node.is_up.has_value()) {
    metrics.add_sample("relay_up", "1 while the relay's reports arrive.", *node.is_up, {id});
  }
  const NodeInfo& info = node.info;
  if (node.is_up != true || info == NodeInfo{}) return;
  metrics.add_sample("node_info", "Carries the node's version and the ids of its mesh keys.", 1,
                     {id,
                      {"version", format_version(info.version)},
                      {"mesh_key_id", format_key_id(info.mesh_key_id)},
                      {"accepted_mesh_key_id", format_key_id(info.accepted_mesh_key_id)}});
  if (info.battery) {
    metrics.add_sample("node_battery_ratio", "The charge of the emptiest battery.", info.battery->percent / 100.0,
                       {id});
    metrics.add_sample("node_battery_left_seconds", "Until the battery is empty, if each day is like the last one.",
                       info.battery->minutes_left ? *info.battery->minutes_left * 60.0 : HUGE_VAL, {id});
  }
  if (info.temperature_c) {
    metrics.add_sample("node_temperature_celsius", "The hottest thermal zone.", *info.temperature_c, {id});
  }
}

void add_server_metrics(const ServerState& server, MetricSet& metrics) {
  for (const SlotPool* pool : {&server.connection_slots, &server.export_slots, &server.snapshot_slots}) {
    const Labels labels{{"kind", pool->get_name()}};
    metrics.add_sample("http_active", "Connections, exports or snapshots in progress.", pool->get_used_count(), labels);
    metrics.add_sample("http_limit", "The limit on ridgeline_http_active.", pool->get_capacity(), labels);
  }
  metrics.add_sample("http_streams", "Live streams that have been admitted.", server.admission.count_streams());
  metrics.add_sample("http_closed_streams_total", "Live streams closed in overload.",
                     server.admission.get_closed_count());
  metrics.add_sample("audit_failures_total", "Failed writes to the audit log.", server.audit_log.get_failure_count());
  metrics.add_sample("clock_seconds", "The gateway's own wall clock, as Unix time.",
                     to_seconds(server.loop.get_clock().get_utc(server.get_now()).time_since_epoch()));
  if (const auto identity = server.get_tls_identity()) {
    metrics.add_sample("tls_certificate_expiry_seconds", "Time until the gateway's certificate expires.",
                       to_seconds(identity->expiry - server.get_utc()));
  }
  const ServerCounters& counters = server.counters;
  metrics.add_sample("http_client_errors_total", "4xx responses.", counters.client_error_count.load());
  metrics.add_sample("http_server_errors_total", "5xx responses.", counters.server_error_count.load());
  metrics.add_sample("http_refused_connections_total", "Connections beyond the limit.",
                     counters.refused_connection_count.load());
  metrics.add_sample("http_refused_streams_total", "Live streams refused in overload.",
                     counters.refused_stream_count.load());
  metrics.add_sample("http_stream_late_bytes_total", "Bytes of live video that waited for their viewer.",
                     counters.late_stream_bytes.load());
  metrics.add_sample("http_failed_logins_total", "Logins with a wrong name or password.",
                     counters.failed_login_count.load());
  metrics.add_sample("http_stream_sent_bytes_total", "Bytes sent in live streams.", counters.stream_sent_bytes.load());
}

void add_incident_metrics(ServerState& server, const DirectoryIndex& directory, MetricSet& metrics) {
  const UtcTime now = server.get_utc();
  const std::vector<IncidentPointer> incidents =
      server.table.use_index([&](IncidentIndex& index) { return index.list_recent_incidents(now - 24h); });
  const auto find_max_age_s = [&](const auto& is_selected) {
    UtcTime oldest = now;
    for (const IncidentPointer& incident : incidents) {
      if (is_selected(*incident)) oldest = std::min(oldest, incident->revision_time);
    }
    return to_seconds(now - oldest);
  };
  for (const IncidentState state :
       {IncidentState::kUnconfirmed, IncidentState::kConfirmed, IncidentState::kContained}) {
    metrics.add_sample("incidents", "Open incidents.", std::ranges::count(incidents, state, &Incident::state),
                       {{"state", std::string(to_string(state))}});
  }
  metrics.add_sample(
      "incident_unconfirmed_seconds", "The longest that an alarm has waited for a dispatcher.",
      find_max_age_s([](const Incident& incident) { return incident.state == IncidentState::kUnconfirmed; }));
  metrics.add_sample("incident_unheld_seconds", "The longest that an incident has waited for its hold.",
                     find_max_age_s(lacks_hold));
  constexpr std::string_view kWebhookHelp = "The longest that an incident has waited for the webhook.";
  metrics.add_family("webhook_pending_seconds", kWebhookHelp);
  for (const WebhookTarget& target : directory.get_webhooks()) {
    metrics.add_sample("webhook_pending_seconds", kWebhookHelp, find_max_age_s([&](const Incident& incident) {
                         return is_delivery_pending(target, incident, now);
                       }),
                       {{"host", target.address.authority}, {"webhook", format_record_id(target.id)}});
  }
  constexpr std::string_view kDetectorHelp = "1 while the detector reports in time.";
  metrics.add_family("detector_up", kDetectorHelp);
  for (const DetectorReport& report :
       server.table.use_index(std::mem_fn(&IncidentIndex::list_records<DetectorReport>))) {
    if (!report.is_removed)
      metrics.add_sample("detector_up", kDetectorHelp, report.is_up(now), {{"detector", report.name}});
  }
  metrics.add_sample("detections_total", "Detections that were accepted.", server.counters.detection_count.load());
  metrics.add_sample("refused_detections_total", "Detections beyond a limit.",
                     server.counters.refused_detection_count.load());
}

}  // namespace

Task<> handle_metrics(Exchange& exchange) {
  const bool lists_all = get_boolean_parameter(exchange.connection.get_request(), "all");
  const GatewayReading reading = co_await exchange.server.call_gateway(read_gateway);
  const auto format_metrics = [reading, lists_all, directory = exchange.directory, &server = exchange.server] {
    MetricSet metrics(*directory);
    for (const auto& [name, value] : reading.node_metrics) {
      metrics.add_sample("gateway_" + name, "Reported by the gateway's protocol code.", value);
    }
    const auto is_listed = [&](NodeId node) { return lists_all || is_assigned(reading.health, node); };
    for (const CameraSnapshot& camera : reading.cameras) {
      // Only this gateway knows its viewers, and a slow wired link can hide its cameras' video from the others.
      const bool is_local = camera.viewer_count > 0 || camera.gateway == reading.health.self.node.index;
      if (is_local || is_listed({Role::kCamera, camera.camera})) add_camera_metrics(*directory, camera, metrics);
    }
    add_health_metrics(reading.health, metrics);
    for (const FleetNode& node : server.fleet_monitor.get_nodes()) {
      if (is_listed(node.id)) add_node_metrics(node, metrics);
    }
    add_server_metrics(server, metrics);
    add_incident_metrics(server, *directory, metrics);
    return metrics.format_text();
  };
  const std::string body = co_await call_on(exchange.server.workers.choose_executor(), format_metrics);
  co_await exchange.connection.send_response(http::status::ok, "text/plain; version=0.0.4; charset=utf-8", body);
}

}  // namespace ridgeline
