#pragma once

#include "testbed/model/fault_schedule.h"

namespace ridgeline {

// The most video that any protocol could deliver over the links at the start of the run, with the bitrates of all
// cameras that have a path scaled by one factor.
struct CapacityLimit {
  double total_mbit_s = 0;
  double bitrate_multiple = 0;
  // The bottleneck: the nodes that send across it, and how many cameras depend on them.
  std::vector<NodeId> limiting_nodes;
  std::size_t limited_camera_count = 0;
};

// With a `schedule`, the surges, throttles and outages of nodes that it has in force count.
CapacityLimit compute_capacity_limit(const Scenario& scenario, const Topology& topology,
                                     const FaultSchedule* schedule = nullptr);
// The report's figure, in Mbit/s. Empty for a map on which it takes more than seconds, unless `is_requested`.
std::optional<double> find_reported_capacity_limit(const Scenario& scenario, const Topology& topology,
                                                   bool is_requested);

}  // namespace ridgeline
