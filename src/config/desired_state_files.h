#pragma once

#include <filesystem>

#include "config/node_config.h"
#include "management/desired_state.h"
#include "management/files_updater.h"

namespace ridgeline {

// Returns no bytes if the file does not exist. Throws std::system_error.
SharedBytes read_binary_file(const std::filesystem::path& path);

// Reads the files in a gateway's configuration directory into `state`. An absent or empty one gives null. A file that
// is damaged or unreadable leaves its own part of `state` unchanged, and adds a message to the result.
std::vector<std::string> load_desired_state(const std::filesystem::path& directory, DesiredState& state);

// Throws ConfigError if `config` has no management key: the node would answer no call again.
LinkSettings read_link_settings(const NodeConfig& config);

}  // namespace ridgeline
