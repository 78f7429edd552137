#include "terrain/line_of_sight.h"

namespace ridgeline {

LinkClearance check_link(const ElevationGrid& grid, const Antenna& from, const Antenna& to,
                         const TerrainSettings& settings) {
  constexpr double kSpeedOfLightMPerNs = 0.299792458;
  const Viewpoint viewpoint(grid, from.position, from.mast_m, settings.earth_radius_factor);
  const Position offset = viewpoint.project_position(to.position);
  const double length_m = compute_distance_m({}, offset);
  const double rise_m =
      grid.find_elevation_m(to.position) + to.mast_m - viewpoint.get_elevation_m() - viewpoint.compute_drop_m(length_m);
  const double wavelength_m = kSpeedOfLightMPerNs / settings.frequency_ghz;
  const Position direction{offset.x_m / length_m, offset.y_m / length_m};
  LinkClearance result = LinkClearance::kClear;
  double distance_m = 0;
  while ((distance_m = viewpoint.find_next_crossing_m(direction, distance_m)) < length_m) {
    const double fraction = distance_m / length_m;
    const double clearance_m = fraction * rise_m - viewpoint.find_height_m(direction, distance_m);
    const double fresnel_radius_m = std::sqrt(wavelength_m * length_m * fraction * (1 - fraction));
    if (clearance_m < settings.fresnel_clearance * fresnel_radius_m) return LinkClearance::kObstructed;
    if (std::isnan(clearance_m)) result = LinkClearance::kUnknown;
  }
  return result;
}

std::optional<Sightline> find_sightline(const Viewpoint& viewpoint, GeographicPosition target) {
  const Position offset = viewpoint.project_position(target);
  const double bearing_deg = compute_bearing_deg(offset);
  const double distance_m = compute_distance_m({}, offset);
  const Position direction = make_direction(bearing_deg);
  const double ground_m = viewpoint.find_height_m(direction, distance_m);
  if (std::isnan(ground_m)) return std::nullopt;
  const double end_m = distance_m - kOwnCellStepCount * viewpoint.get_step_m();
  double visible_m = ground_m;
  double crest_m = 0;
  while ((crest_m = viewpoint.find_next_crossing_m(direction, crest_m)) <= end_m)
    visible_m = std::fmax(visible_m, viewpoint.find_height_m(direction, crest_m) * distance_m / crest_m);
  if (visible_m - ground_m <= kGroundToleranceM) visible_m = ground_m;
  return Sightline{distance_m, bearing_deg, visible_m - ground_m,
                   std::atan2(visible_m, distance_m) / kRadiansPerDegree};
}

}  // namespace ridgeline
