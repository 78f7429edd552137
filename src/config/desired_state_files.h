#pragma once

#include <filesystem>

#include "management/desired_state.h"

namespace ridgeline {

// Returns no bytes if the file does not exist. Throws std::system_error.
SharedBytes read_binary_file(const std::filesystem::path& path);

// Reads the files in a gateway's configuration directory. An absent or empty one gives null. Throws ConfigError.
DesiredState load_desired_state(const std::filesystem::path& directory);

}  // namespace ridgeline
