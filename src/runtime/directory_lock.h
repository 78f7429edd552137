#pragma once

#include <filesystem>

#include "runtime/file_descriptor.h"

namespace ridgeline {

// Creates `directory` if needed, and locks it until the result is closed or the process ends. Throws ConfigError if it
// cannot be created or another process holds the lock.
FileDescriptor lock_directory(const std::filesystem::path& directory);

}  // namespace ridgeline
