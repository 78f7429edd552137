#include <fmt/format.h>

#include <cmath>

#include "gateway/http/handlers.h"
#include "gateway/http/persistent_state.h"
#include "gateway/http/utc_text.h"

namespace ridgeline {
namespace {

template <typename Range, typename Describe>
Json describe_all(const DirectoryIndex& directory, const Range& values, Describe describe) {
  return convert_range(values, std::bind_front(describe, std::cref(directory)));
}

std::string format_node_id(NodeId id) { return to_string(id); }

Json describe_camera(const DirectoryIndex& directory, const CameraSnapshot& camera) {
  return {
      {"id", camera.camera},
      {"site_id", directory.get_site_id({Role::kCamera, camera.camera})},
      {"name", directory.get_camera_name(camera.camera)},
      {"live", !camera.stall_cause},
      {"stall_cause", convert_optional(camera.stall_cause, [](GapCause cause) { return to_string(cause); })},
      {"reduced_quality_cause",
       convert_optional(camera.reduced_quality_cause, [](GapCause cause) { return to_string(cause); })},
      {"reserve_fault", convert_optional(camera.reserve.fault, [](ReserveFault fault) { return to_string(fault); })},
      {"has_substream", camera.has_substream},
      {"age_unverified", camera.is_age_unverified},
      {"last_picture", convert_optional(camera.last_picture_utc, format_utc)},
      {"last_picture_age_ms", convert_optional(camera.last_picture_age, to_milliseconds)},
      {"gateway", convert_optional(camera.gateway)},
      {"route", convert_range(camera.route, format_node_id)},
      {"symbol_loss", camera.symbol_loss},
      {"gop_ms", to_milliseconds(camera.gop_duration)},
      {"unsaved_bytes", camera.unsaved_bytes},
      {"lost_block_count", camera.lost_block_count},
      {"viewer_count", camera.viewer_count},
      {"watched", camera.is_watched},
      {"steering", convert_optional(camera.steering, describe_steering)},
      {"pinned", camera.is_pinned}};
}

// Telemetry has 8 bits of precision. All 17 digits would make the list of relays a third larger.
double round_ratio(double ratio) { return std::round(ratio * 1000) / 1000; }

Json describe_link(const LinkTelemetry& link) {
  return {{"neighbor", to_string(link.neighbor)},
          {"reception_rate", round_ratio(link.reception_rate)},
          {"traffic_share", round_ratio(link.traffic_share)}};
}

Json describe_relay(const DirectoryIndex& directory, const RelaySnapshot& relay) {
  return {{"node", to_string(relay.telemetry.relay)},
          {"site_id", directory.get_site_id(relay.telemetry.relay)},
          {"age_ms", to_milliseconds(relay.age)},
          {"utilization", round_ratio(relay.telemetry.utilization)},
          {"rate_mbit_s", relay.telemetry.rate_mbit_s},
          {"queue_delay_ms", relay.telemetry.queue_delay_ms},
          {"links", convert_range(relay.telemetry.links, describe_link)}};
}

Json describe_site(const DirectoryIndex& directory, const std::pair<const NodeId, MapSite>& entry) {
  const MapSite& site = entry.second;
  return {{"node", to_string(site.id)},
          {"site_id", directory.get_site_id(site.id)},
          {"name", site.name},
          {"latitude_deg", site.latitude_deg},
          {"longitude_deg", site.longitude_deg},
          {"bearing_deg", convert_optional(site.bearing_deg)},
          {"field_of_view_deg", convert_optional(site.field_of_view_deg)},
          {"steerable", site.is_steerable},
          {"realigned_at", convert_optional(site.realignment_time, format_utc)}};
}

Json describe_peer(const DirectoryIndex& directory, const WiredNodeSnapshot& peer) {
  return {{"node", to_string(peer.node)}, {"site_id", directory.get_site_id(peer.node)}, {"up", peer.is_up}};
}

Json describe_archive(const DirectoryIndex& directory, const WiredNodeSnapshot& node) {
  Json result = describe_peer(directory, node);
  result.update({{"writable", node.archive.is_writable},
                 {"reconciled", node.archive.is_reconciled},
                 {"retention_shortened", node.archive.is_retention_shortened},
                 {"used_bytes", node.archive.used_bytes},
                 {"oldest_footage_age_s", to_seconds(node.archive.oldest_footage_age)},
                 {"disks", Json::array()}});
  for (const archive::DiskStatus& disk : node.archive.disks) {
    result["disks"].push_back({{"name", disk.name},
                               {"online", disk.is_online},
                               {"writable", disk.is_writable},
                               {"slow", disk.is_slow},
                               {"used_bytes", disk.used_bytes},
                               {"free_bytes", disk.free_bytes}});
  }
  return result;
}

Json describe_node(const DirectoryIndex& directory, const FleetNode& node) {
  const auto convert_text = [](const std::string& text) { return text.empty() ? Json() : Json(text); };
  const std::optional<BatteryInfo>& battery = node.info.battery;
  return {{"node", to_string(node.id)},
          {"site_id", directory.get_site_id(node.id)},
          {"up", convert_optional(node.is_up)},
          {"version", convert_text(format_version(node.info.version))},
          {"battery_percent", battery ? Json(battery->percent) : Json()},
          {"battery_hours_left", battery && battery->minutes_left ? Json(*battery->minutes_left / 60) : Json()},
          {"temperature_c", convert_optional(node.info.temperature_c)},
          {"mesh_key_id", convert_text(format_key_id(node.info.mesh_key_id))},
          {"accepted_mesh_key_id", convert_text(format_key_id(node.info.accepted_mesh_key_id))}};
}

Json summarize_relays(const Exchange& exchange) {
  int up_count = 0;
  Json down_relays = Json::array();
  for (const FleetNode& node : exchange.server.fleet_monitor.get_nodes()) {
    if (node.id.role != Role::kRelay || !node.is_up.has_value()) continue;
    up_count += *node.is_up ? 1 : 0;
    if (!*node.is_up) down_relays.push_back(describe_peer(*exchange.directory, {node.id}));
  }
  return {{"up_count", up_count}, {"down", down_relays}};
}

Task<std::string> format_cameras(ServerState& server) {
  auto cameras = co_await server.call_gateway(std::mem_fn(&Gateway::get_cameras));
  auto format_body = [cameras = std::move(cameras), directory = server.get_directory()] {
    return format_json({{"cameras", describe_all(*directory, cameras, describe_camera)}}) + "\n";
  };
  co_return co_await call_on(server.workers.choose_executor(), std::move(format_body));
}

Task<std::string> format_relays(ServerState& server) {
  auto relays = co_await server.call_gateway(std::mem_fn(&Gateway::get_relays));
  auto format_body = [relays = std::move(relays), directory = server.get_directory()] {
    return format_json({{"relays", describe_all(*directory, relays, describe_relay)}});
  };
  co_return co_await call_on(server.workers.choose_executor(), std::move(format_body));
}

Task<std::string> format_nodes(ServerState& server) {
  auto format_body = [nodes = server.fleet_monitor.get_nodes(), directory = server.get_directory()] {
    return format_json({{"nodes", describe_all(*directory, nodes, describe_node)}});
  };
  co_return co_await call_on(server.workers.choose_executor(), std::move(format_body));
}

Task<> send_shared_response(Exchange& exchange, SharedResponse& response, Task<std::string> (*format)(ServerState&)) {
  const SharedResponse::Producer produce = [&server = exchange.server, format] { return format(server); };
  const SharedResponse::Body body = co_await response.get_body(produce);
  co_await exchange.connection.send_response(http::status::ok, kJsonType, *body);
}

}  // namespace

Task<CameraSnapshot> read_camera(Exchange& exchange) {
  const auto get_camera = [id = exchange.camera](Gateway& gateway, MonotonicTime now) {
    return gateway.get_camera(now, id);
  };
  const auto camera = co_await exchange.server.call_gateway(get_camera);
  if (camera) co_return *camera;
  throw HttpError(http::status::not_found, "unknown_camera", fmt::format("there is no camera {}", exchange.camera));
}

Task<> handle_list_cameras(Exchange& exchange) {
  return send_shared_response(exchange, exchange.server.camera_list, format_cameras);
}

Task<> handle_get_camera(Exchange& exchange) {
  const CameraSnapshot camera = co_await read_camera(exchange);
  const Json body = describe_camera(*exchange.directory, camera);
  co_await exchange.connection.send_json(body);
}

Task<> handle_set_pin(Exchange& exchange) {
  const bool is_pinned = exchange.connection.get_request().message.method() == http::verb::put;
  co_await read_camera(exchange);
  co_await put_pin(exchange.server, exchange.camera, is_pinned);
  audit_request(exchange, is_pinned ? "pin" : "unpin", {{"camera", exchange.camera}});
  co_await confirm_records(exchange.server);
  co_await handle_get_camera(exchange);
}

Task<> handle_list_relays(Exchange& exchange) {
  return send_shared_response(exchange, exchange.server.relay_list, format_relays);
}

Task<> handle_list_nodes(Exchange& exchange) {
  return send_shared_response(exchange, exchange.server.node_list, format_nodes);
}

Task<> handle_list_sites(Exchange& exchange) {
  const auto format_sites = [directory = exchange.directory] {
    return format_json({{"sites", describe_all(*directory, directory->get_sites(), describe_site)}});
  };
  const std::string body = co_await call_on(exchange.server.workers.choose_executor(), format_sites);
  co_await exchange.connection.send_response(http::status::ok, kJsonType, body);
}

Task<> handle_status(Exchange& exchange) {
  const auto health = co_await exchange.server.call_gateway(std::mem_fn(&Gateway::get_health));
  const Json body{{"time", format_utc(exchange.server.get_utc())},
                  {"node", to_string(health.self.node)},
                  {"ready", health.is_ready},
                  {"radio_working", health.is_radio_working},
                  {"isolated", health.is_isolated},
                  {"overloaded", !has_stream_room(exchange)},
                  {"viewer_connection_count", health.viewer_connection_count},
                  {"peers", describe_all(*exchange.directory, health.peers, describe_peer)},
                  {"archives", describe_all(*exchange.directory, health.archives, describe_archive)},
                  {"relays", summarize_relays(exchange)}};
  co_await exchange.connection.send_json(body);
}

Task<> handle_liveness(Exchange& exchange) {
  // A hung protocol thread must fail this check, so the reply comes from it.
  co_await exchange.server.call_gateway(std::mem_fn(&Gateway::get_health));
  co_await exchange.connection.send_response(http::status::ok, "text/plain", "ok\n");
}

Task<> handle_readiness(Exchange& exchange) {
  const auto health = co_await exchange.server.call_gateway(std::mem_fn(&Gateway::get_health));
  if (!health.is_ready || health.is_isolated) {
    throw HttpError(http::status::service_unavailable, "not_ready",
                    health.is_ready ? "the gateway reaches no majority of the gateways or of the archive nodes"
                                    : "the gateway is starting");
  }
  co_await exchange.connection.send_response(http::status::ok, "text/plain", "ok\n");
}

}  // namespace ridgeline
