// One function per operation in docs/openapi.yaml. Each sends one response or throws HttpError.
#pragma once

#include "gateway/http/http_connection.h"
#include "gateway/http/server_state.h"

namespace ridgeline {

// One request, as the router has resolved it.
struct Exchange {
  ServerState& server;
  HttpConnection& connection;
  std::shared_ptr<const DirectoryIndex> directory;
  // Set once the request is authenticated.
  std::string credential;
  std::optional<Principal> principal;
  // The {id} in the path, which is a camera that the gateway has a key or a site for.
  CameraId camera = 0;
};

struct Route {
  http::verb method;
  std::string_view path;
  // Empty if the route needs no credentials.
  std::optional<AccessRole> required_role;
  Task<> (*handler)(Exchange&);
};

std::span<const Route> get_routes();

// Checks the request's origin, credentials and role, and runs its handler.
Task<> route_request(Exchange& exchange);

// Throws a 404 if the gateway has no key for exchange.camera.
Task<CameraSnapshot> read_camera(Exchange& exchange);

HttpError make_busy_error(const SlotPool& pool);
// Throws make_busy_error(pool) if `pool` is exhausted.
SlotPool::Slot acquire_slot(SlotPool& pool);

inline constexpr std::string_view kSessionCookieName = "ridgeline_session";

Task<> handle_login(Exchange& exchange);
Task<> handle_get_session(Exchange& exchange);
Task<> handle_logout(Exchange& exchange);

Task<> handle_stream(Exchange& exchange);
Task<> handle_live_ts(Exchange& exchange);
Task<> handle_snapshot(Exchange& exchange);
Task<> handle_timeline(Exchange& exchange);
Task<> handle_export_ts(Exchange& exchange);
Task<> handle_export_mp4(Exchange& exchange);

Task<> handle_list_cameras(Exchange& exchange);
Task<> handle_get_camera(Exchange& exchange);
Task<> handle_set_pin(Exchange& exchange);
Task<> handle_list_relays(Exchange& exchange);
Task<> handle_list_sites(Exchange& exchange);
Task<> handle_status(Exchange& exchange);
Task<> handle_liveness(Exchange& exchange);
Task<> handle_readiness(Exchange& exchange);
Task<> handle_metrics(Exchange& exchange);

Task<> handle_static_file(Exchange& exchange);

}  // namespace ridgeline
