#pragma once

#include <filesystem>

#include "core/units.h"

namespace ridgeline {

// Reads a percentage, such as "87.5" or "87 %", from the file at `path`, or from its output if it is executable.
// Returns a ratio. Throws std::runtime_error with the cause. Blocks for up to `command_timeout`.
double read_charge_ratio(const std::filesystem::path& path, Duration command_timeout = 20s);

}  // namespace ridgeline
