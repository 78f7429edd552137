#include "sites/projection.h"

#include <GeographicLib/AzimuthalEquidistant.hpp>
#include <algorithm>

namespace ridgeline {
namespace {

constexpr GeographicPosition kGeneratedMapOrigin{44, -122};

// Returns the south-west and north-east corners of the projected positions.
std::pair<Position, Position> compute_bounds(GeographicPosition origin, std::span<const GeographicPosition> positions) {
  constexpr double kInfinity = std::numeric_limits<double>::infinity();
  Position low{kInfinity, kInfinity};
  Position high{-kInfinity, -kInfinity};
  for (const GeographicPosition position : positions) {
    const auto [x_m, y_m] = project_position(origin, position);
    low = {std::min(low.x_m, x_m), std::min(low.y_m, y_m)};
    high = {std::max(high.x_m, x_m), std::max(high.y_m, y_m)};
  }
  return {low, high};
}

GeographicPosition convert_to_geographic(GeographicPosition center, Position position) {
  GeographicPosition result;
  GeographicLib::AzimuthalEquidistant().Reverse(center.latitude, center.longitude, position.x_m, position.y_m,
                                                result.latitude, result.longitude);
  return result;
}

}  // namespace

Position project_position(GeographicPosition origin, GeographicPosition position) {
  Position result;
  GeographicLib::AzimuthalEquidistant().Forward(origin.latitude, origin.longitude, position.latitude,
                                                position.longitude, result.x_m, result.y_m);
  return result;
}

GeographicPosition find_center(std::span<const GeographicPosition> positions) {
  // The center is found in a projection, since longitudes cannot be averaged across the antimeridian.
  const auto [low, high] = compute_bounds(positions.front(), positions);
  return convert_to_geographic(positions.front(), {(low.x_m + high.x_m) / 2, (low.y_m + high.y_m) / 2});
}

void project_sites(std::span<Site> sites) {
  std::vector<GeographicPosition> positions(sites.size());
  std::ranges::transform(sites, positions.begin(), &Site::geographic_position);
  const GeographicPosition center = find_center(positions);
  const Position corner = compute_bounds(center, positions).first;
  for (Site& site : sites) {
    const auto [x_m, y_m] = project_position(center, site.geographic_position);
    site.position = {x_m - corner.x_m, y_m - corner.y_m};
  }
}

void georeference_sites(std::span<Site> sites) {
  for (Site& site : sites) site.geographic_position = convert_to_geographic(kGeneratedMapOrigin, site.position);
}

}  // namespace ridgeline
