#pragma once

#include "planning/provision.h"

namespace ridgeline {

// Applies a node's pending action with ssh and rsync as root, and confirms it unless `provision` has changed it
// meanwhile. Returns false if a command has failed; the action can then be repeated.
bool deliver_over_ssh(const std::filesystem::path& output_directory, NodeId node);

}  // namespace ridgeline
