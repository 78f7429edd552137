// The directions of detections, and where they meet.
#pragma once

#include "incidents/incident_records.h"
#include "steering/pose.h"

namespace ridgeline {

enum class PositionSource : std::uint8_t { kTerrain, kBearings, kDispatcher };

struct FirePosition {
  GeographicPosition position;
  // Of a circle that holds the fire with a probability of 95%. Empty if a dispatcher gave none.
  std::optional<double> radius_m;
  PositionSource source = PositionSource::kDispatcher;
};

struct Crossing {
  FirePosition fix;
  // From the first and from the second camera.
  std::array<double, 2> distances_m{};
};

// In [0, 360).
double compute_bearing_deg(GeographicPosition from, GeographicPosition to);
// `aspect_ratio` is the picture's width divided by its height.
Extent compute_extent(const Box& box, const std::optional<Pose>& pose, double aspect_ratio);
// The standard deviation of the direction of a plume's source, which may be anywhere along its base.
double compute_bearing_sigma_deg(const Extent& extent);
// The same for the elevation angle of its base, which a detector finds only roughly.
double compute_elevation_sigma_deg(const Extent& extent);
// Whether two boxes of one camera can show the same plume.
bool is_same_direction(const Extent& first, const Extent& second);
// With room for the jitter of a detector's boxes.
Extent add_mask_margin(Extent extent);
bool contains_extent(const Extent& outer, const Extent& inner);

// Empty unless both have bearings that cross, clearly and within range, where the terrain allows smoke to be seen.
std::optional<Crossing> find_crossing(const Sighting& first, const Sighting& second);
// Whether `sighting` can be of smoke at `fix`.
bool is_aimed_at(const Sighting& sighting, const FirePosition& fix);
// The most exact that any pair of bearings gives, or else the terrain.
std::optional<FirePosition> estimate_position(const std::vector<Sighting>& sightings);

}  // namespace ridgeline
