// Small files that a node replaces as a whole. The functions block.
#pragma once

#include <optional>

#include "core/file_system.h"

namespace ridgeline {

// Empty if the file is absent or unreadable.
std::optional<SharedBytes> read_state_file(FileSystem& file_system, const std::string& name);
// Writes `name` + ".next" and renames it, so a power loss leaves the old or the new content. Returns false after an I/O
// error.
bool replace_state_file(FileSystem& file_system, const std::string& name, const SharedBytes& content);

}  // namespace ridgeline
