// One function per operation in docs/openapi.yaml. Each sends one response or throws HttpError.
#pragma once

#include "gateway/http/http_connection.h"
#include "gateway/http/server_state.h"

namespace ridgeline {

struct Exchange;

// The threads that run a handler.
enum class RouteKind : std::uint8_t {
  // Answered even beyond the limits on connections.
  kProbe,
  kRequest,
  kLiveVideo,
  kExport,
};

struct HttpRoute {
  http::verb method;
  std::string_view path;
  // Empty if the route needs no credentials.
  std::optional<AccessRole> required_role;
  Task<> (*handler)(Exchange&);
  RouteKind kind = RouteKind::kRequest;
};

// One request, as the router has resolved it.
struct Exchange {
  ServerState& server;
  HttpConnection& connection;
  std::shared_ptr<const DirectoryIndex> directory;
  MonotonicTime start_time = server.get_now();
  // Set once the request is authenticated.
  std::string credential;
  std::optional<Principal> principal;
  // The {id} in the path, which is a camera that the gateway has a key or a site for.
  CameraId camera = 0;
  // Null until admit_stream() has succeeded.
  StreamAdmission::Ticket stream_ticket;
  // The stream is beyond the guaranteed ones and not a user's, so its latency counts less than its cost.
  bool is_batched = false;
  // Set on any thread once the stream has lost its admission, or the gateway has dropped its viewer.
  std::shared_ptr<std::atomic<bool>> is_evicted = std::make_shared<std::atomic<bool>>(false);
};

std::span<const HttpRoute> get_routes();

// Throws a 405 if only other methods have the request's path. Any other path leads to the static files.
const HttpRoute& find_route(HttpConnection& connection);
// The {id} in the path. Requires a route that has one.
const std::string& get_path_id(const Exchange& exchange);
// Adds the CORS headers, and throws a 403 for a foreign origin.
void check_origin(Exchange& exchange);
// Sets exchange.camera, and throws a 404 if the gateway has neither a key nor a site for it.
Task<> check_camera(Exchange& exchange, CameraId camera);
// Checks the request's credentials, role and camera, and whether there is room for it.
Task<> check_request(Exchange& exchange, const HttpRoute& route);
// The request's bearer token, `token` parameter and session cookie, as far as it has them, in that order.
std::vector<std::string> list_credentials(const ParsedRequest& request);

// Appends who did `action`, when and from where to the audit log, with the fields of `details`. The
// response waits for the entry, so that no stop of the gateway loses the entry of a confirmed request.
void audit_request(const Exchange& exchange, std::string_view action, const Json& details = Json::object());
// The same, unless the same user and address have had the same `key`, or else `details`, in the last minutes.
void audit_repeated_request(const Exchange& exchange, std::string_view action, const Json& details,
                            const Json& key = nullptr);

// Whether a new live stream of exchange.principal can expect to be admitted.
bool has_stream_room(const Exchange& exchange);
// Waits briefly for room, and sets exchange.stream_ticket or throws a 503.
Task<> admit_stream(Exchange& exchange);
// Counts the refusal, and throws a 503.
[[noreturn]] void refuse_stream(ServerState& server);

// Returns once a change of the shared records is on disk, or throws a 503.
Task<> confirm_records(ServerState& server);

// Throws a 404 if the gateway has no key for exchange.camera.
Task<CameraSnapshot> read_camera(Exchange& exchange);

// Requires that query.camera is exchange.camera.
Task<Picture> read_picture(Exchange& exchange, PictureQuery query);
// With its capture time.
Task<> send_picture(Exchange& exchange, const Picture& picture);
// Empty without terrain, if the base of `extent` is in the sky, or if too many wait.
Task<std::optional<GroundPoint>> locate_extent(ServerState& server, MapSite site, Extent extent);

HttpError make_busy_error(const SlotPool& pool);
// Throws make_busy_error(pool) if `pool` is exhausted.
SlotPool::Slot acquire_slot(SlotPool& pool);

inline constexpr std::string_view kSessionCookieName = "ridgeline_session";

Task<> handle_login(Exchange& exchange);
Task<> handle_get_session(Exchange& exchange);
Task<> handle_logout(Exchange& exchange);
Task<> handle_list_gateways(Exchange& exchange);
Task<> handle_get_groups(Exchange& exchange);
Task<> handle_set_groups(Exchange& exchange);

Task<> handle_stream(Exchange& exchange);
Task<> handle_live_ts(Exchange& exchange);
Task<> handle_snapshot(Exchange& exchange);
Task<> handle_timeline(Exchange& exchange);
Task<> handle_export_ts(Exchange& exchange);
Task<> handle_export_mp4(Exchange& exchange);
Task<> handle_export_zip(Exchange& exchange);
Task<> handle_export_manifest(Exchange& exchange);
Task<> handle_report_export(Exchange& exchange);

Task<> handle_list_holds(Exchange& exchange);
Task<> handle_add_hold(Exchange& exchange);
Task<> handle_release_hold(Exchange& exchange);

Task<> handle_steer(Exchange& exchange);
Task<> handle_list_presets(Exchange& exchange);
// Ends the leases of `operator_name`, without waiting for the cameras.
Task<> release_cameras(ServerState& server, std::string operator_name);
Json describe_steering(const SteeringState& state);

Task<> handle_read_node_log(Exchange& exchange);
Task<> handle_restart_node(Exchange& exchange);
Task<> handle_reboot_camera(Exchange& exchange);
Task<> handle_tunnel(Exchange& exchange);
Task<> handle_get_fleet(Exchange& exchange);

Task<> handle_list_cameras(Exchange& exchange);
Task<> handle_get_camera(Exchange& exchange);
Task<> handle_set_pin(Exchange& exchange);
Task<> handle_list_relays(Exchange& exchange);
Task<> handle_list_nodes(Exchange& exchange);
Task<> handle_list_sites(Exchange& exchange);
Task<> handle_status(Exchange& exchange);
Task<> handle_liveness(Exchange& exchange);
Task<> handle_readiness(Exchange& exchange);
Task<> handle_metrics(Exchange& exchange);

Task<> handle_get_terrain(Exchange& exchange);
Task<> handle_relief_tile(Exchange& exchange);
Task<> handle_list_sightlines(Exchange& exchange);
Task<> handle_locate(Exchange& exchange);

Task<> handle_static_file(Exchange& exchange);

}  // namespace ridgeline
