#pragma once

#include <filesystem>
#include <memory>

#include "core/file_system.h"

namespace ridgeline {

// Creates `directory` if necessary and locks it, so that two nodes cannot share it. Throws ConfigError if it cannot.
// remove_file() may truncate the file, so a File that is still open must not be read afterward.
std::unique_ptr<FileSystem> make_posix_file_system(const std::filesystem::path& directory);

}  // namespace ridgeline
