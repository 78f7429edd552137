#pragma once

#include <memory>

#include "core/node.h"
#include "mesh/mesh_config.h"

namespace ridgeline {

// Uses context.radio. Every radio role reports these metrics:
//   frames_forwarded_total, frames_malformed_total, frames_duplicate_total, and
//   frames_dropped_{retry_limit,queue,expired,no_route,hop_limit}_total.
std::unique_ptr<Node> make_relay(const NodeContext& context, const MeshConfig& config);

}  // namespace ridgeline
