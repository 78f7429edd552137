#pragma once

#include <filesystem>
#include <memory>

#include "core/file_system.h"

namespace ridgeline {

enum class DirectoryAccess : std::uint8_t {
  // Creates the directory if necessary and locks it, so that two nodes cannot share it. Throws ConfigError if it
  // cannot.
  kCreate,
  // Locks the directory once it exists. Until then, every method fails.
  kExisting,
  // Takes no lock, and so suits only the methods that change nothing.
  kReadOnly,
};

// The result is thread-safe. Its methods fail with EIO while the directory is unmounted, and continue on a new mount.
// remove_file() may truncate the file, so a File that is still open must not be read afterward.
std::unique_ptr<FileSystem> make_posix_file_system(const std::filesystem::path& directory,
                                                   DirectoryAccess access = DirectoryAccess::kCreate);

}  // namespace ridgeline
