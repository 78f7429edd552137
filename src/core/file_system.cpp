#include "core/file_system.h"

#include <algorithm>
#include <system_error>

namespace ridgeline {

std::unique_ptr<File> FileSystem::open_existing_file(const std::string& name) {
  if (!std::ranges::binary_search(list_files(), name)) throw std::system_error(ENOENT, std::generic_category(), name);
  return open_file(name);
}

}  // namespace ridgeline
