#include "gateway/http/patrol_handlers.h"

#include <fmt/format.h>

#include "gateway/http/archive_reader.h"
#include "gateway/http/camera_pose.h"
#include "gateway/http/incident_handlers.h"
#include "gateway/http/request_parameters.h"
#include "gateway/http/utc_text.h"
#include "incidents/patrol_orders.h"

namespace ridgeline {
namespace {

constexpr Duration kPlanRetention = 100 * 365 * 24h;
constexpr Duration kOrderInterval = 500ms;
constexpr int kVisitCount = 12;
// A visit's picture is the last keyframe this long before its end, which covers the error of the camera's date.
constexpr Duration kVisitEndMargin = 500ms;
constexpr Duration kArchiveDelay = 2s;
constexpr int kPictureWidth = 1280;
constexpr double kPoseToleranceDeg = 3;

PatrolPlan find_plan(const Exchange& exchange) {
  const CameraPatrol prototype{.camera = exchange.camera};
  return exchange.server.table.use_index([&](IncidentIndex& index) { return index.find_record(prototype); })
      .value_or(prototype)
      .plan;
}

PatrolPlan parse_plan(const Json& body) {
  check_fields(body, {"stops", "dwell_s", "resume_s"});
  if (!body.contains("stops") || !body["stops"].is_array() || body["stops"].size() > kMaxPatrolStopCount)
    throw make_bad_request(fmt::format("stops must be an array of at most {} poses", kMaxPatrolStopCount));
  PatrolPlan plan;
  for (const Json& stop : body["stops"]) {
    plan.stops.push_back({get_number_field(stop, "bearing_deg", 0, 360), get_number_field(stop, "tilt_deg", -90, 90),
                          get_number_field(stop, "field_of_view_deg", 0.01, 179)});
  }
  if (const auto dwell_s = find_number_field(body, "dwell_s", to_seconds(kMinPatrolDwell), 3600))
    plan.dwell = std::llround(*dwell_s) * 1s;
  if (const auto resume_s = find_number_field(body, "resume_s", 0, 24h / 1s))
    plan.resume_delay = std::llround(*resume_s) * 1s;
  return plan;
}

// Newest first. The camera may have been elsewhere at any of them.
std::vector<UtcTime> list_visits(const PatrolPlan& plan, std::size_t stop_index, UtcTime now) {
  std::vector<UtcTime> times{plan.get_last_visit_end(stop_index, now - kArchiveDelay) - kVisitEndMargin};
  while (times.size() < kVisitCount) times.push_back(times.back() - std::ssize(plan.stops) * plan.dwell);
  return times;
}

// Tilt and zoom stop at the camera's limits, so a picture may be wider or narrower than its stop.
bool is_at_stop(const std::optional<Pose>& pose, const Pose& stop) {
  return pose && !pose->is_moving &&
         compute_angle_difference(pose->bearing_deg, stop.bearing_deg) <= kPoseToleranceDeg &&
         std::abs(pose->tilt_deg - stop.tilt_deg) <= std::max(pose->field_of_view_deg / 4, kPoseToleranceDeg);
}

}  // namespace

Task<> handle_get_patrol(Exchange& exchange) {
  co_await exchange.server.wait_for_table();
  const PatrolPlan plan = find_plan(exchange);
  const auto has_orders = [camera = exchange.camera, plan](Gateway& gateway, MonotonicTime /*now*/) {
    return gateway.get_steering().has_applied_plan(camera, plan);
  };
  const bool is_applied = co_await exchange.server.call_gateway(has_orders);
  Json body{{"dwell_s", plan.dwell / 1s},
            {"resume_s", plan.resume_delay / 1s},
            {"applied", is_applied},
            {"stops", Json::array()}};
  for (std::size_t index = 0; index < plan.stops.size(); ++index) {
    Json stop = describe_pose(plan.stops[index]);
    stop.erase("moving");
    stop["visits"] = convert_range(list_visits(plan, index, exchange.server.get_utc()), format_utc);
    body["stops"].push_back(std::move(stop));
  }
  co_await exchange.connection.send_json(body);
}

Task<> handle_set_patrol(Exchange& exchange) {
  const Json body = parse_json_body(exchange.connection.get_request());
  CameraPatrol patrol{exchange.camera, exchange.server.get_utc(), parse_plan(body)};
  const bool is_steerable = co_await is_camera_steerable(exchange);
  if (!is_steerable && !patrol.plan.stops.empty())
    throw HttpError(http::status::conflict, "not_steerable", "the camera is fixed");
  co_await exchange.server.wait_for_table();
  const TableRecord record = exchange.server.table.use_index([&](IncidentIndex& index) {
    if (const std::optional<CameraPatrol> stored = index.find_record(patrol))
      patrol.time = std::max(patrol.time, stored->time + 1us);
    return index.put_record(patrol, patrol.time + kPlanRetention);
  });
  audit_request(exchange, "set_patrol", {{"camera", exchange.camera}, {"patrol", body}});
  co_await confirm_table_record(exchange.server, record);
  co_await handle_get_patrol(exchange);
}

Task<> handle_patrol_picture(Exchange& exchange) {
  const ParsedRequest& request = exchange.connection.get_request();
  const PatrolPlan plan = find_plan(exchange);
  if (plan.stops.empty()) throw HttpError(http::status::not_found, "not_found", "the camera has no patrol");
  const std::size_t stop_index = get_integer_parameter(request, "stop", 0, 0, static_cast<int>(plan.stops.size()) - 1);
  std::vector<UtcTime> times = list_visits(plan, stop_index, exchange.server.get_utc());
  if (request.find_parameter("at")) times = {get_utc_parameter(request, "at")};
  audit_repeated_request(exchange, "view_patrol", {{"camera", exchange.camera}});
  for (const UtcTime time : times) {
    const PictureQuery query{.camera = exchange.camera, .time = time, .max_width = kPictureWidth};
    const PictureCache::Reader read = [&exchange, query] { return read_picture(exchange, query); };
    std::shared_ptr<const Picture> picture;
    try {
      picture = co_await exchange.server.pictures.get_picture(query, read);
    } catch (const NoFootageError&) {
      continue;
    }
    const std::optional<Pose> pose = parse_pose_text(picture->pose_text);
    if (!is_at_stop(pose, plan.stops[stop_index])) continue;
    exchange.connection.set_header("Ridgeline-Pose", format_json(describe_pose(pose)));
    co_return co_await send_picture(exchange, *picture);
  }
  throw NoFootageError("the archive has no such picture with the camera at rest at this stop");
}

Task<> update_patrol_orders(ServerState& server) {
  asio::steady_timer timer(co_await asio::this_coro::executor);
  for (std::uint64_t previous_hash = 0;;) {
    co_await wait_for_timer(timer, kOrderInterval);
    // Outdated orders would undo those of another gateway.
    if (!server.table.is_caught_up()) continue;
    const std::shared_ptr<const DirectoryIndex> directory = server.get_directory();
    const PositionLookup find_position = [&](CameraId camera) -> std::optional<GeographicPosition> {
      const auto site = directory->get_sites().find({Role::kCamera, camera});
      if (site == directory->get_sites().end()) return std::nullopt;
      return GeographicPosition{site->second.latitude_deg, site->second.longitude_deg};
    };
    const auto [patrols, incidents] = server.table.use_index([](IncidentIndex& index) {
      return std::pair(index.list_records<CameraPatrol>(), index.list_recent_incidents(UtcTime::max()));
    });
    const std::map<CameraId, PatrolOrders> orders =
        make_patrol_orders(patrols, incidents, find_position, server.get_utc());
    std::uint64_t hash = 0;
    for (const auto& [camera, entry] : orders) hash += entry.id;
    if (std::exchange(previous_hash, hash) == hash) continue;
    const auto set_orders = [&loop = server.loop, orders](Gateway& gateway, MonotonicTime now) {
      gateway.get_steering().set_patrol_orders(now, orders);
      loop.request_poll();
      return true;
    };
    co_await server.call_gateway(set_orders);
  }
}

}  // namespace ridgeline
