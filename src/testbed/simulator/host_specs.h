#pragma once

#include "testbed/simulator/cluster.h"

namespace ridgeline {

// Every node and viewer of a scenario, each running the product's own code. Both arguments must outlive the result.
// Throws ConfigError if the video source needs real time.
std::vector<Cluster::HostSpec> make_host_specs(const Scenario& scenario, const Topology& topology);

// The viewers that boot after the drain. Each one's node is an ArchiveReadBack.
std::vector<NodeId> list_read_back_hosts(const Scenario& scenario, const Topology& topology);

}  // namespace ridgeline
