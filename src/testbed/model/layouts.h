#pragma once

#include "sites/site_file.h"
#include "testbed/model/topology.h"

namespace ridgeline {

// Returns the sites of the scenario's layout with their links, ordered by NodeId. Throws ConfigError.
SiteList build_sites(const Scenario& scenario);

}  // namespace ridgeline
