#pragma once

#include <cmath>
#include <optional>
#include <string>
#include <vector>

#include "core/ids.h"
#include "core/units.h"

namespace ridgeline {

// Degrees on WGS 84.
struct GeographicPosition {
  double latitude = 0;
  double longitude = 0;
};

// A node and its location.
struct Site {
  NodeId id;
  Position position;
  GeographicPosition geographic_position;
  // Only a site file supplies these four. `label` is its id column.
  std::string label;
  std::string name;
  std::optional<double> bearing_degrees;
  std::optional<double> field_of_view_degrees;
  // Indices into the list that holds this site, ascending. Links are symmetric.
  std::vector<std::uint32_t> neighbors;
  // A gateway without a radio.
  bool is_viewer_gateway = false;

  [[nodiscard]] bool has_radio() const { return ridgeline::has_radio(id.role) && !is_viewer_gateway; }
};

inline double compute_distance_m(Position from, Position to) {
  const double east_m = to.x_m - from.x_m;
  const double north_m = to.y_m - from.y_m;
  return std::sqrt(east_m * east_m + north_m * north_m);
}

}  // namespace ridgeline
