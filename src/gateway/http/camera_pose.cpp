#include "gateway/http/camera_pose.h"

#include "gateway/http/request_parameters.h"
#include "terrain/terrain_file.h"

namespace ridgeline {

Json describe_pose(const std::optional<Pose>& pose) {
  if (!pose) return nullptr;
  return {{"bearing_deg", round_to(pose->bearing_deg, 100)},
          {"tilt_deg", round_to(pose->tilt_deg, 100)},
          {"field_of_view_deg", round_to(pose->field_of_view_deg, 100)},
          {"moving", pose->is_moving}};
}

std::optional<Pose> parse_pose(const Json& pose) {
  if (pose.is_null()) return std::nullopt;
  return Pose{get_number_field(pose, "bearing_deg", 0, 360), get_number_field(pose, "tilt_deg", -180, 180),
              get_number_field(pose, "field_of_view_deg", 0.01, 360), get_boolean_field(pose, "moving")};
}

// A camera can send anything in its video.
std::optional<Pose> parse_pose_text(const std::string& text) try {
  constexpr std::size_t kMaxPoseBytes = 255;
  return parse_pose(Json::parse(text.substr(0, kMaxPoseBytes), nullptr, /*allow_exceptions=*/false));
} catch (const HttpError&) {
  return std::nullopt;
}

Task<bool> is_camera_steerable(Exchange& exchange) {
  const auto site = exchange.directory->get_sites().find({Role::kCamera, exchange.camera});
  if (site != exchange.directory->get_sites().end() && site->second.is_steerable) co_return true;
  const auto has_steering = [camera = exchange.camera](Gateway& gateway, MonotonicTime now) {
    return gateway.get_steering().find_state(now, camera).has_value();
  };
  co_return co_await exchange.server.call_gateway(has_steering);
}

Task<std::optional<Pose>> find_fixed_pose(Exchange& exchange, UtcTime time) {
  const CameraId camera = exchange.camera;
  const auto entry = exchange.directory->get_sites().find({Role::kCamera, camera});
  if (entry == exchange.directory->get_sites().end()) co_return std::nullopt;
  const MapSite& site = entry->second;
  if (!site.bearing_deg || !site.field_of_view_deg || (site.realignment_time && time < *site.realignment_time))
    co_return std::nullopt;
  const bool is_steerable = co_await is_camera_steerable(exchange);
  if (is_steerable) co_return std::nullopt;
  const auto find_tilt = [&store = exchange.server.terrain, camera]() -> double {
    const std::shared_ptr<const TerrainFile> terrain = store.find_terrain();
    return terrain && terrain->mounts.contains(camera) ? terrain->mounts.at(camera).tilt_deg : 0;
  };
  const double tilt_deg = co_await call_on(exchange.server.workers.choose_executor(), find_tilt);
  co_return Pose{*site.bearing_deg, tilt_deg, *site.field_of_view_deg};
}

}  // namespace ridgeline
