#include "sites/projection.h"

#include <GeographicLib/AzimuthalEquidistant.hpp>

namespace ridgeline {
namespace {

constexpr GeographicPosition kGeneratedMapOrigin{44, -122};

// Returns the south-west and north-east corners of the projected sites.
std::pair<Position, Position> project_around(GeographicPosition center, std::span<Site> sites) {
  const GeographicLib::AzimuthalEquidistant projection;
  constexpr double kInfinity = std::numeric_limits<double>::infinity();
  Position low{kInfinity, kInfinity};
  Position high{-kInfinity, -kInfinity};
  for (Site& site : sites) {
    auto& [x_m, y_m] = site.position;
    const auto [latitude, longitude] = site.geographic_position;
    projection.Forward(center.latitude, center.longitude, latitude, longitude, x_m, y_m);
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

void project_sites(std::span<Site> sites) {
  // The center is found in a first projection, since longitudes cannot be averaged across the antimeridian.
  const GeographicPosition first = sites.front().geographic_position;
  const auto [low, high] = project_around(first, sites);
  const GeographicPosition center = convert_to_geographic(first, {(low.x_m + high.x_m) / 2, (low.y_m + high.y_m) / 2});
  const Position corner = project_around(center, sites).first;
  for (Site& site : sites) site.position = {site.position.x_m - corner.x_m, site.position.y_m - corner.y_m};
}

void georeference_sites(std::span<Site> sites) {
  for (Site& site : sites) site.geographic_position = convert_to_geographic(kGeneratedMapOrigin, site.position);
}

}  // namespace ridgeline
