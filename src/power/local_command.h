#pragma once

#include <filesystem>
#include <string>

#include "core/units.h"

namespace ridgeline {

// Runs the program at `path` without a shell, with `argument` unless that is empty. Returns the first 256 bytes of its
// standard output. Blocks for up to `timeout`. Throws std::runtime_error with the cause unless the exit status is 0.
std::string run_local_command(const std::filesystem::path& path, const std::string& argument, Duration timeout);

}  // namespace ridgeline
