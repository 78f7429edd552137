#pragma once

#include "testbed/model/topology.h"

namespace ridgeline {

// Returns the sites of the scenario's layout with their links, ordered by NodeId. Throws ConfigError.
std::vector<Site> build_sites(const Scenario& scenario);

}  // namespace ridgeline
