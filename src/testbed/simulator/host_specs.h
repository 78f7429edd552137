#pragma once

#include "gateway/gateway.h"
#include "testbed/simulator/cluster.h"

namespace ridgeline {

// Every node and viewer of a scenario, each running the product's own code. Both arguments must outlive the result.
// Throws ConfigError if the video source needs real time.
std::vector<Cluster::HostSpec> make_host_specs(const Scenario& scenario, const Topology& topology);

// Parts of those specs.
std::unique_ptr<Node> make_simulated_camera(const Scenario& scenario, const Topology& topology, SimulatedHost& host,
                                            const NodeContext& context, const MeshConfig& mesh);
GatewayConfig make_simulated_gateway_config(const Scenario& scenario, const Topology& topology,
                                            const SimulatedHost& host, NodeId id);

// The viewers that boot after the drain. Each one's node is an ArchiveReadBack.
std::vector<NodeId> list_read_back_hosts(const Scenario& scenario, const Topology& topology);

}  // namespace ridgeline
