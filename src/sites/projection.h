#pragma once

#include <span>

#include "sites/site.h"

namespace ridgeline {

// Sets each site's position from its geographic position, counting from the south-west corner of the sites.
// Requires at least one site. Distances within 200 km of the sites' center are true to 0.02%.
void project_sites(std::span<Site> sites);

// Sets each site's geographic position from its position, for a generated map, which has an arbitrary origin.
void georeference_sites(std::span<Site> sites);

}  // namespace ridgeline
