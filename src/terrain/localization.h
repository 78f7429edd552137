// The position of a point that one camera sees on the ground.
#pragma once

#include "terrain/viewpoint.h"

namespace ridgeline {

// A direction from a camera, with the standard deviations of its errors.
struct Observation {
  double bearing_deg = 0;
  // Above the horizontal.
  double elevation_deg = 0;
  double bearing_sigma_deg = 1;
  double elevation_sigma_deg = 1;
};

struct Location {
  GeographicPosition position;
  double distance_m = 0;
  // A polygon that holds the point with a probability of 95%, its distances from the camera, and its greatest distance
  // from `position`.
  std::vector<GeographicPosition> region;
  double min_distance_m = 0;
  double max_distance_m = 0;
  double radius_m = 0;
  // The errors allow a line that passes above all known terrain.
  bool may_be_farther = false;
};

// Empty if no direction within the errors meets the terrain.
std::optional<Location> locate_point(const Viewpoint& viewpoint, const Observation& observation);

}  // namespace ridgeline
