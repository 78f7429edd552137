#pragma once

#include "testbed/model/topology.h"

namespace ridgeline {

// The most video that any protocol could deliver over the links at the start of the run, with the bitrates of all
// cameras that have a path scaled by one factor.
struct CapacityLimit {
  double total_mbit_s = 0;
  double bitrate_multiple = 0;
};

CapacityLimit compute_capacity_limit(const Scenario& scenario, const Topology& topology);
// The report's figure, in Mbit/s. Empty for a map on which it takes more than seconds, unless `is_requested`.
std::optional<double> find_reported_capacity_limit(const Scenario& scenario, const Topology& topology,
                                                   bool is_requested);

}  // namespace ridgeline
