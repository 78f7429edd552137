#pragma once

#include <span>

#include "sites/site.h"

namespace ridgeline {

// Returns metres east and north of `origin`. Distances within 200 km of it are true to 0.02%.
Position project_position(GeographicPosition origin, GeographicPosition position);

// Returns the center of the bounding box. Requires at least one position.
GeographicPosition find_center(std::span<const GeographicPosition> positions);

// Sets each site's position from its geographic position, counting from the south-west corner of the sites.
// Requires at least one site.
void project_sites(std::span<Site> sites);

// Sets each site's geographic position from its position, for a generated map, which has an arbitrary origin.
void georeference_sites(std::span<Site> sites);

}  // namespace ridgeline
