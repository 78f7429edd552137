#include <fmt/format.h>

#include <boost/algorithm/string.hpp>

#include "gateway/http/credentials.h"
#include "gateway/http/handlers.h"
#include "gateway/http/incident_handlers.h"
#include "gateway/http/patrol_handlers.h"
#include "gateway/http/request_parameters.h"

namespace ridgeline {
namespace {

using enum RouteKind;
constexpr auto kGet = http::verb::get;
constexpr auto kPost = http::verb::post;
constexpr auto kPut = http::verb::put;
constexpr auto kDelete = http::verb::delete_;
constexpr auto kViewer = AccessRole::kViewer;
constexpr auto kDetector = AccessRole::kDetector;
constexpr auto kOperator = AccessRole::kOperator;
constexpr auto kRoutes = std::to_array<HttpRoute>({
    {kGet, "/healthz", std::nullopt, handle_liveness, kProbe},
    {kGet, "/readyz", std::nullopt, handle_readiness, kProbe},
    {kGet, "/metrics", kViewer, handle_metrics, kProbe},
    {kGet, "/api/v1/gateways", std::nullopt, handle_list_gateways},
    {kPost, "/api/v1/session", std::nullopt, handle_login},
    {kGet, "/api/v1/session", kViewer, handle_get_session},
    {kDelete, "/api/v1/session", std::nullopt, handle_logout},
    {kGet, "/api/v1/groups", kViewer, handle_get_groups},
    {kPut, "/api/v1/groups", kViewer, handle_set_groups},
    {kGet, kStreamPath, kViewer, handle_stream, kLiveVideo},
    {kGet, "/api/v1/status", kViewer, handle_status},
    {kGet, "/api/v1/sites", kViewer, handle_list_sites},
    {kGet, "/api/v1/relays", kViewer, handle_list_relays},
    {kGet, "/api/v1/nodes", kViewer, handle_list_nodes},
    {kGet, "/api/v1/terrain", kViewer, handle_get_terrain},
    {kGet, "/api/v1/relief.png", kViewer, handle_relief_tile},
    {kGet, "/api/v1/sightlines", kViewer, handle_list_sightlines},
    {kGet, "/api/v1/cameras/{id}/location", kViewer, handle_locate},
    {kGet, "/api/v1/fleet", kOperator, handle_get_fleet},
    {kGet, "/api/v1/nodes/{id}/log", kOperator, handle_read_node_log},
    {kPost, "/api/v1/nodes/{id}/restart", kOperator, handle_restart_node},
    {kPost, "/api/v1/nodes/{id}/reboot-camera", kOperator, handle_reboot_camera},
    {kPost, "/api/v1/nodes/{id}/tunnel", kOperator, handle_tunnel},
    {kGet, "/api/v1/holds", kViewer, handle_list_holds},
    {kPost, "/api/v1/holds", kOperator, handle_add_hold},
    {kDelete, "/api/v1/holds/{id}", kOperator, handle_release_hold},
    {kPost, "/api/v1/detections", kDetector, handle_add_detection},
    {kGet, "/api/v1/detectors", kViewer, handle_list_detectors},
    {kPut, "/api/v1/detectors/{id}", kDetector, handle_report_detector},
    {kDelete, "/api/v1/detectors/{id}", kOperator, handle_remove_detector},
    {kGet, "/api/v1/incidents", kViewer, handle_list_incidents},
    {kPost, "/api/v1/incidents", kOperator, handle_add_incident},
    {kGet, "/api/v1/incidents.geojson", kViewer, handle_incident_feed},
    {kGet, "/api/v1/incidents/{id}", kViewer, handle_get_incident},
    {kPost, "/api/v1/incidents/{id}/changes", kOperator, handle_change_incident},
    {kGet, "/api/v1/incidents/{id}/picture.jpg", kViewer, handle_incident_picture},
    {kGet, "/api/v1/masks", kViewer, handle_list_masks},
    {kPost, "/api/v1/masks", kOperator, handle_add_mask},
    {kDelete, "/api/v1/masks/{id}", kOperator, handle_remove_mask},
    {kGet, "/api/v1/links", kOperator, handle_list_links},
    {kPost, "/api/v1/links", kOperator, handle_add_link},
    {kDelete, "/api/v1/links/{id}", kOperator, handle_revoke_link},
    {kGet, "/api/v1/shared/{id}", std::nullopt, handle_open_link},
    {kGet, "/api/v1/shared/{id}/picture.jpg", std::nullopt, handle_link_picture},
    {kGet, "/api/v1/cameras", kViewer, handle_list_cameras},
    {kGet, "/api/v1/cameras/{id}", kViewer, handle_get_camera},
    {kGet, "/api/v1/cameras/{id}/live.ts", kViewer, handle_live_ts, kLiveVideo},
    {kGet, "/api/v1/cameras/{id}/snapshot.jpg", kViewer, handle_snapshot},
    {kGet, "/api/v1/cameras/{id}/timeline", kViewer, handle_timeline},
    {kGet, "/api/v1/cameras/{id}/export.ts", kViewer, handle_export_ts, kExport},
    {kGet, "/api/v1/cameras/{id}/export.mp4", kViewer, handle_export_mp4, kExport},
    {kGet, "/api/v1/cameras/{id}/export.zip", kViewer, handle_export_zip, kExport},
    {kGet, "/api/v1/cameras/{id}/export.json", kViewer, handle_export_manifest, kExport},
    {kPost, "/api/v1/cameras/{id}/export-report", kViewer, handle_report_export},
    {kPost, "/api/v1/cameras/{id}/steering", kOperator, handle_steer},
    {kGet, "/api/v1/cameras/{id}/presets", kOperator, handle_list_presets},
    {kGet, "/api/v1/cameras/{id}/patrol", kViewer, handle_get_patrol},
    {kPut, "/api/v1/cameras/{id}/patrol", kOperator, handle_set_patrol},
    {kGet, "/api/v1/cameras/{id}/patrol.jpg", kViewer, handle_patrol_picture},
    {kPut, "/api/v1/cameras/{id}/pin", kOperator, handle_set_pin},
    {kDelete, "/api/v1/cameras/{id}/pin", kOperator, handle_set_pin},
});
constexpr std::size_t kIdSegmentIndex = 3;

Task<> handle_preflight(Exchange& exchange) {
  exchange.connection.set_header("Access-Control-Allow-Methods", "GET, POST, PUT, DELETE");
  exchange.connection.set_header("Access-Control-Allow-Headers", "Authorization, Content-Type");
  exchange.connection.set_header("Access-Control-Max-Age", "600");
  co_await exchange.connection.send_response(http::status::ok, "text/plain", "");
}

constexpr HttpRoute kPreflightRoute{http::verb::options, "*", std::nullopt, handle_preflight};
constexpr HttpRoute kStaticFileRoute{kGet, "*", std::nullopt, handle_static_file};

bool accepts_method(const HttpRoute& route, http::verb method) {
  const bool has_whole_body = route.kind == kProbe || route.kind == kRequest;
  return route.method == method || (method == http::verb::head && route.method == kGet && has_whole_body);
}

Task<> authorize_request(Exchange& exchange, AccessRole required_role) {
  const std::vector<std::string> credentials = list_credentials(exchange.connection.get_request());
  if (!credentials.empty()) exchange.credential = credentials.front();
  std::optional<Principal> principal = exchange.server.authenticate(exchange.credential);
  using Verdict = SessionVerifier::Verdict;
  Verdict verdict = Verdict::kVerified;
  if (principal && principal->is_session()) {
    co_await exchange.server.wait_for_records();
    verdict = co_await exchange.server.verify_session(exchange.credential);
    principal = exchange.server.authenticate(exchange.credential);
  }
  if (!principal) {
    throw HttpError(http::status::unauthorized, "unauthorized",
                    exchange.credential.empty() ? "a token or a login is required" : "the token is invalid or expired");
  }
  if (principal->role < required_role) {
    throw HttpError(http::status::forbidden, "forbidden",
                    fmt::format("this request needs the {} role", to_string(required_role)));
  }
  if (verdict == Verdict::kUnknown || (verdict == Verdict::kCutOff && required_role > AccessRole::kViewer)) {
    throw HttpError(http::status::service_unavailable, "session_unverified",
                    "the gateway reaches too few other nodes to know whether this login has ended; log in again");
  }
  exchange.principal = principal;
}

Task<> resolve_camera(Exchange& exchange) {
  const std::string& text = get_path_id(exchange);
  // A number is always the camera's own, so a numeric site id needs the prefix.
  constexpr std::string_view kSitePrefix = "site:";
  std::optional<NodeId> id = parse_node_id("camera:" + text);
  const auto site_camera =
      exchange.directory->find_camera(text.starts_with(kSitePrefix) ? text.substr(kSitePrefix.size()) : text);
  if (!id && site_camera) id = {Role::kCamera, *site_camera};
  if (!id) throw make_bad_request(fmt::format("the camera id must be a number or a known site id, got {}", text));
  co_await check_camera(exchange, id->index);
}

}  // namespace

std::span<const HttpRoute> get_routes() { return kRoutes; }

const std::string& get_path_id(const Exchange& exchange) {
  return exchange.connection.get_request().path_segments.at(kIdSegmentIndex);
}

const HttpRoute& find_route(HttpConnection& connection) {
  const http::verb method = connection.get_request().message.method();
  if (method == http::verb::options) return kPreflightRoute;
  std::vector<std::string> segments = connection.get_request().path_segments;
  if (segments.size() > kIdSegmentIndex) segments[kIdSegmentIndex] = "{id}";
  if (std::ranges::any_of(segments, [](const std::string& text) { return text.find('/') != std::string::npos; })) {
    return kStaticFileRoute;
  }
  const std::string path = "/" + boost::join(segments, "/");

  std::vector<std::string> methods;
  for (const HttpRoute& route : kRoutes) {
    if (route.path != path) continue;
    if (accepts_method(route, method)) return route;
    methods.emplace_back(http::to_string(route.method));
  }
  if (methods.empty()) return kStaticFileRoute;
  connection.set_header("Allow", boost::join(methods, ", "));
  throw HttpError(http::status::method_not_allowed, "method_not_allowed",
                  fmt::format("{} accepts {}", path, fmt::join(methods, ", ")));
}

// A browser sends Origin with every WebSocket handshake and every request that changes state, so this check keeps
// other sites from using a dispatcher's cookie.
void check_origin(Exchange& exchange) {
  const ParsedRequest& request = exchange.connection.get_request();
  exchange.connection.set_header("Vary", "Origin");
  const std::string origin(request.get_header(http::field::origin));
  const char* scheme = exchange.server.uses_tls() ? "https" : "http";
  if (origin.empty() || origin == fmt::format("{}://{}", scheme, request.get_header(http::field::host))) return;
  if (std::ranges::count(exchange.directory->get_gateway_origins(), origin) == 0) {
    throw HttpError(http::status::forbidden, "forbidden_origin", "the request's Origin is not one of gateway_urls");
  }
  exchange.connection.set_header("Access-Control-Allow-Origin", origin);
  exchange.connection.set_header("Access-Control-Expose-Headers", "*");
}

Task<> check_camera(Exchange& exchange, CameraId camera) {
  exchange.camera = camera;
  // A camera whose key is revoked keeps its site, and its footage stays readable.
  if (!exchange.directory->get_sites().contains({Role::kCamera, camera})) co_await read_camera(exchange);
}

Task<> check_request(Exchange& exchange, const HttpRoute& route) {
  // A crowd's idle connections must leave room for the dispatchers' streams.
  const SlotPool& connections = exchange.server.connection_slots;
  if (!route.required_role && 2 * connections.get_used_count() > connections.get_capacity())
    exchange.connection.close_after_response();
  if (route.required_role) co_await authorize_request(exchange, *route.required_role);
  if (route.path.starts_with("/api/v1/cameras/")) co_await resolve_camera(exchange);
  if (route.kind != kLiveVideo) co_return;
  // A WebSocket may be only a standby, so it is admitted at its first subscription.
  if (route.path == kStreamPath) {
    const bool is_archive_only = get_boolean_parameter(exchange.connection.get_request(), "archive_only");
    if (!is_archive_only && !has_stream_room(exchange)) refuse_stream(exchange.server);
    co_return;
  }
  co_await admit_stream(exchange);
  exchange.connection.count_chunk_bytes(exchange.server.counters.stream_sent_bytes);
}

std::vector<std::string> list_credentials(const ParsedRequest& request) {
  std::vector<std::string> credentials;
  constexpr std::string_view kBearerPrefix = "Bearer ";
  const std::string_view authorization = request.get_header(http::field::authorization);
  if (boost::istarts_with(authorization, kBearerPrefix))
    credentials.emplace_back(authorization.substr(kBearerPrefix.size()));
  if (auto token = request.find_parameter("token")) credentials.push_back(*std::move(token));

  std::vector<std::string> cookies;
  boost::split(cookies, request.get_header(http::field::cookie), boost::is_any_of("; "));
  const std::string prefix = fmt::format("{}=", kSessionCookieName);
  const auto cookie = std::ranges::find_if(cookies, [&](const std::string& text) { return text.starts_with(prefix); });
  if (cookie != cookies.end()) credentials.push_back(cookie->substr(prefix.size()));
  return credentials;
}

}  // namespace ridgeline
