#pragma once

#include "config/node_config.h"
#include "testbed/up/run_plan.h"

namespace ridgeline {

// In a node's directory.
inline constexpr std::string_view kDataDirectoryName = "data";
// In RunPlan::get_nodes_directory(), if the run is distributed.
inline constexpr std::string_view kPrivateKeyFileName = "tls_private_key.pem";

// Returns the configuration of a relay, camera, gateway or archive node. It also works without the emulator.
NodeConfig build_node_config(const RunPlan& plan, NodeId id);

}  // namespace ridgeline
