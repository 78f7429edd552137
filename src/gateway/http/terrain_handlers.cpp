#include <fmt/format.h>

#include "gateway/http/handlers.h"
#include "gateway/http/request_parameters.h"
#include "terrain/line_of_sight.h"
#include "terrain/localization.h"
#include "terrain/relief.h"
#include "terrain/terrain_file.h"

namespace ridgeline {
namespace {

constexpr double kDefaultRangeKm = 20;
constexpr double kMaxRangeKm = 100;
constexpr double kMinSigmaDeg = 0.01;
constexpr double kMaxSigmaDeg = 90;

// Runs function(terrain) beside the snapshots, whose threads and limit leave the CPU to live video.
template <typename Function>
Task<std::string> use_terrain(ServerState& server, Function function) {
  const SlotPool::Slot slot = acquire_slot(server.snapshot_slots);
  auto call = [&server, function = std::move(function)]() -> std::string {
    return function(*server.terrain.load_terrain());
  };
  co_return co_await call_on(server.picture_workers.choose_executor(), std::move(call));
}

std::string format_checksum(const TerrainFile& terrain) { return fmt::format("{:016x}", terrain.checksum); }

Viewpoint make_viewpoint(const TerrainFile& terrain, const MapSite& site) {
  const auto mount = terrain.mounts.find(site.id.index);
  return {terrain.grid,
          {site.latitude_deg, site.longitude_deg},
          mount == terrain.mounts.end() ? kDefaultMastM : mount->second.mast_m};
}

HttpError make_position_error(const std::string& message) {
  return {http::status::unprocessable_entity, "no_position", message};
}

std::string format_terrain(const TerrainFile& terrain) {
  const GridGeometry& geometry = terrain.grid.geometry;
  const GeographicPosition south_east = geometry.get_position({geometry.column_count - 1.0, geometry.row_count - 1.0});
  Json cameras = Json::array();
  for (const auto& [camera, mount] : terrain.mounts)
    cameras.push_back(
        {{"id", camera}, {"mast_m", round_to(mount.mast_m, 100)}, {"tilt_deg", round_to(mount.tilt_deg, 100)}});
  return format_json({{"version", format_checksum(terrain)},
                      {"cell_size_m", round_to(geometry.get_cell_height_m(), 10)},
                      {"south_deg", south_east.latitude},
                      {"west_deg", geometry.origin.longitude},
                      {"north_deg", geometry.origin.latitude},
                      {"east_deg", south_east.longitude},
                      {"cameras", cameras}});
}

std::string format_sightlines(const DirectoryIndex& directory, GeographicPosition spot, double range_m,
                              const TerrainFile& terrain) {
  const double elevation_m = terrain.grid.find_elevation_m(spot);
  if (std::isnan(elevation_m)) throw make_position_error("the terrain has no elevation for this spot");
  Json cameras = Json::array();
  for (const auto& [id, site] : directory.get_sites()) {
    if (id.role != Role::kCamera) continue;
    const Viewpoint viewpoint = make_viewpoint(terrain, site);
    if (compute_distance_m({}, viewpoint.project_position(spot)) > range_m) continue;
    const std::optional<Sightline> sightline = find_sightline(viewpoint, spot);
    if (!sightline) continue;
    cameras.push_back({{"id", id.index},
                       {"distance_m", std::lround(sightline->distance_m)},
                       {"bearing_deg", round_to(sightline->bearing_deg, 100)},
                       {"elevation_deg", round_to(sightline->elevation_deg, 100)},
                       {"hidden_height_m", std::lround(sightline->hidden_height_m)}});
  }
  return format_json({{"elevation_m", std::lround(elevation_m)}, {"cameras", cameras}});
}

Json describe_position(GeographicPosition position) {
  return {{"latitude_deg", round_to(position.latitude, 1e6)}, {"longitude_deg", round_to(position.longitude, 1e6)}};
}

std::string format_location(const MapSite& site, const Observation& observation, const TerrainFile& terrain) {
  const Viewpoint viewpoint = make_viewpoint(terrain, site);
  if (std::isnan(viewpoint.get_elevation_m()))
    throw make_position_error("the terrain has no elevation for this camera");
  const std::optional<Location> location = locate_point(viewpoint, observation);
  if (!location) throw make_position_error("this direction meets no ground on the terrain");
  Json result = describe_position(location->position);
  result.update({{"distance_m", std::lround(location->distance_m)},
                 {"min_distance_m", std::lround(location->min_distance_m)},
                 {"max_distance_m", std::lround(location->max_distance_m)},
                 {"radius_m", std::lround(location->radius_m)},
                 {"may_be_farther", location->may_be_farther}});
  for (const GeographicPosition corner : location->region) result["region"].push_back(describe_position(corner));
  return format_json(result);
}

}  // namespace

Task<std::optional<GroundPoint>> locate_extent(ServerState& server, MapSite site, Extent extent) {
  const SlotPool::Slot slot = server.location_slots.try_acquire();
  if (!slot) co_return std::nullopt;
  const auto locate = [&store = server.terrain, site, extent]() -> std::optional<GroundPoint> {
    const std::shared_ptr<const TerrainFile> terrain = store.find_terrain();
    if (!terrain) return std::nullopt;
    const Viewpoint viewpoint = make_viewpoint(*terrain, site);
    if (std::isnan(viewpoint.get_elevation_m())) return std::nullopt;
    const std::optional<Location> location =
        locate_point(viewpoint, {extent.bearing_deg, extent.bottom_deg, compute_bearing_sigma_deg(extent),
                                 compute_elevation_sigma_deg(extent)});
    if (!location) return std::nullopt;
    return GroundPoint{location->position, location->radius_m, location->min_distance_m, location->max_distance_m};
  };
  co_return co_await call_on(server.incident_worker.choose_executor(), locate);
}

Task<> handle_get_terrain(Exchange& exchange) {
  // The console needs this for its map, so it must not wait behind snapshots.
  const auto format_body = [&store = exchange.server.terrain] { return format_terrain(*store.load_terrain()); };
  const std::string body = co_await call_on(exchange.server.workers.choose_executor(), format_body);
  co_await exchange.connection.send_response(http::status::ok, kJsonType, body);
}

Task<> handle_relief_tile(Exchange& exchange) {
  const ParsedRequest& request = exchange.connection.get_request();
  const int zoom = get_integer_parameter(request, "z", 0, 0, kMaxTileZoom);
  const int x = get_integer_parameter(request, "x", 0, 0, (1 << zoom) - 1);
  const int y = get_integer_parameter(request, "y", 0, 0, (1 << zoom) - 1);
  const auto render_tile = [=](const TerrainFile& terrain) { return render_relief_tile(terrain.grid, zoom, x, y); };
  const std::string body = co_await use_terrain(exchange.server, render_tile);
  exchange.connection.set_header("Cache-Control", "private, max-age=86400");
  co_await exchange.connection.send_response(http::status::ok, "image/png", body);
}

Task<> handle_list_sightlines(Exchange& exchange) {
  const ParsedRequest& request = exchange.connection.get_request();
  const GeographicPosition spot{get_number_parameter(request, "latitude_deg", -90, 90),
                                get_number_parameter(request, "longitude_deg", -180, 180)};
  const double range_m = 1000 * get_number_parameter(request, "range_km", 0, kMaxRangeKm, kDefaultRangeKm);
  const auto format_body = [directory = exchange.directory, spot, range_m](const TerrainFile& terrain) {
    return format_sightlines(*directory, spot, range_m, terrain);
  };
  const std::string body = co_await use_terrain(exchange.server, format_body);
  co_await exchange.connection.send_response(http::status::ok, kJsonType, body);
}

Task<> handle_locate(Exchange& exchange) {
  const ParsedRequest& request = exchange.connection.get_request();
  const Observation observation{get_number_parameter(request, "bearing_deg", 0, 360),
                                get_number_parameter(request, "elevation_deg", -90, 90),
                                get_number_parameter(request, "bearing_sigma_deg", kMinSigmaDeg, kMaxSigmaDeg, 1),
                                get_number_parameter(request, "elevation_sigma_deg", kMinSigmaDeg, kMaxSigmaDeg, 1)};
  const auto site = exchange.directory->get_sites().find({Role::kCamera, exchange.camera});
  if (site == exchange.directory->get_sites().end()) throw make_position_error("the camera has no site");
  const auto format_body = [camera_site = site->second, observation](const TerrainFile& terrain) {
    return format_location(camera_site, observation, terrain);
  };
  const std::string body = co_await use_terrain(exchange.server, format_body);
  co_await exchange.connection.send_response(http::status::ok, kJsonType, body);
}

}  // namespace ridgeline
