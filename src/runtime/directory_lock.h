#pragma once

#include <cstdint>
#include <filesystem>

#include "runtime/file_descriptor.h"

namespace ridgeline {

enum class LockMode : std::uint8_t { kFailIfLocked, kWait };

// Creates `directory` if needed, and locks it until the result is closed or the process ends. Throws ConfigError if it
// cannot be created or, with kFailIfLocked, another process holds the lock.
FileDescriptor lock_directory(const std::filesystem::path& directory, LockMode mode = LockMode::kFailIfLocked);

}  // namespace ridgeline
