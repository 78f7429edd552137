#include <fmt/format.h>

#include <boost/algorithm/string.hpp>

#include "gateway/http/credentials.h"
#include "gateway/http/handlers.h"

namespace ridgeline {
namespace {

constexpr auto kGet = http::verb::get;
constexpr auto kViewer = AccessRole::kViewer;
constexpr std::array<Route, 19> kRoutes{{
    {kGet, "/healthz", std::nullopt, handle_liveness},
    {kGet, "/readyz", std::nullopt, handle_readiness},
    {kGet, "/metrics", kViewer, handle_metrics},
    {http::verb::post, "/api/v1/session", std::nullopt, handle_login},
    {kGet, "/api/v1/session", kViewer, handle_get_session},
    {http::verb::delete_, "/api/v1/session", std::nullopt, handle_logout},
    {kGet, kStreamPath, kViewer, handle_stream},
    {kGet, "/api/v1/status", kViewer, handle_status},
    {kGet, "/api/v1/sites", kViewer, handle_list_sites},
    {kGet, "/api/v1/relays", kViewer, handle_list_relays},
    {kGet, "/api/v1/cameras", kViewer, handle_list_cameras},
    {kGet, "/api/v1/cameras/{id}", kViewer, handle_get_camera},
    {kGet, "/api/v1/cameras/{id}/live.ts", kViewer, handle_live_ts},
    {kGet, "/api/v1/cameras/{id}/snapshot.jpg", kViewer, handle_snapshot},
    {kGet, "/api/v1/cameras/{id}/timeline", kViewer, handle_timeline},
    {kGet, "/api/v1/cameras/{id}/export.ts", kViewer, handle_export_ts},
    {kGet, "/api/v1/cameras/{id}/export.mp4", kViewer, handle_export_mp4},
    {http::verb::put, "/api/v1/cameras/{id}/pin", AccessRole::kOperator, handle_set_pin},
    {http::verb::delete_, "/api/v1/cameras/{id}/pin", AccessRole::kOperator, handle_set_pin},
}};
constexpr std::size_t kCameraSegmentIndex = 3;

bool has_camera_segment(const std::vector<std::string>& segments) {
  return segments.size() > kCameraSegmentIndex && segments[kCameraSegmentIndex - 1] == "cameras";
}

// Null if no route has the request's path.
const Route* find_route(HttpConnection& connection) {
  std::vector<std::string> segments = connection.get_request().path_segments;
  if (std::ranges::any_of(segments, [](const std::string& text) { return text.find('/') != std::string::npos; })) {
    return nullptr;
  }
  if (has_camera_segment(segments)) segments[kCameraSegmentIndex] = "{id}";
  const std::string path = "/" + boost::join(segments, "/");

  std::vector<std::string> methods;
  for (const Route& route : kRoutes) {
    if (route.path != path) continue;
    if (route.method == connection.get_request().message.method()) return &route;
    methods.emplace_back(http::to_string(route.method));
  }
  if (methods.empty()) return nullptr;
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

Task<> handle_preflight(Exchange& exchange) {
  exchange.connection.set_header("Access-Control-Allow-Methods", "GET, POST, PUT, DELETE");
  exchange.connection.set_header("Access-Control-Allow-Headers", "Authorization, Content-Type");
  exchange.connection.set_header("Access-Control-Max-Age", "600");
  co_await exchange.connection.send_response(http::status::ok, "text/plain", "");
}

std::string find_credential(const ParsedRequest& request) {
  constexpr std::string_view kBearerPrefix = "Bearer ";
  const std::string_view authorization = request.get_header(http::field::authorization);
  if (boost::istarts_with(authorization, kBearerPrefix)) return std::string(authorization.substr(kBearerPrefix.size()));
  if (auto token = request.find_parameter("token")) return *std::move(token);

  std::vector<std::string> cookies;
  boost::split(cookies, request.get_header(http::field::cookie), boost::is_any_of("; "));
  const std::string prefix = fmt::format("{}=", kSessionCookieName);
  for (const std::string& cookie : cookies) {
    if (cookie.starts_with(prefix)) return cookie.substr(prefix.size());
  }
  return {};
}

void authorize_request(Exchange& exchange, AccessRole required_role) {
  exchange.credential = find_credential(exchange.connection.get_request());
  exchange.principal = exchange.directory->authenticate(exchange.credential, exchange.server.get_utc());
  if (!exchange.principal) {
    throw HttpError(http::status::unauthorized, "unauthorized",
                    exchange.credential.empty() ? "a token or a login is required" : "the token is invalid or expired");
  }
  if (exchange.principal->role < required_role) {
    throw HttpError(http::status::forbidden, "forbidden",
                    fmt::format("this request needs the {} role", to_string(required_role)));
  }
}

Task<> run_camera_handler(Exchange& exchange, const Route& route) {
  const std::string& text = exchange.connection.get_request().path_segments[kCameraSegmentIndex];
  const std::optional<NodeId> id = parse_node_id("camera:" + text);
  if (!id) throw make_bad_request(fmt::format("the camera id must be a number, got {}", text));
  exchange.camera = id->index;
  // A camera whose key is revoked keeps its site, and its footage stays readable.
  if (!exchange.directory->get_sites().contains(*id)) co_await read_camera(exchange);
  co_await route.handler(exchange);
}

}  // namespace

std::span<const Route> get_routes() { return kRoutes; }

Task<> route_request(Exchange& exchange) {
  check_origin(exchange);
  const ParsedRequest& request = exchange.connection.get_request();
  if (request.message.method() == http::verb::options) return handle_preflight(exchange);
  const Route* route = find_route(exchange.connection);
  if (route == nullptr) return handle_static_file(exchange);
  if (route->required_role) authorize_request(exchange, *route->required_role);
  return has_camera_segment(request.path_segments) ? run_camera_handler(exchange, *route) : route->handler(exchange);
}

HttpError make_busy_error(const SlotPool& pool) {
  return {http::status::service_unavailable, "busy",
          fmt::format("the gateway is at its limit of {} {}", pool.get_capacity(), pool.get_name())};
}

SlotPool::Slot acquire_slot(SlotPool& pool) {
  SlotPool::Slot slot = pool.try_acquire();
  if (!slot) throw make_busy_error(pool);
  return slot;
}

}  // namespace ridgeline
