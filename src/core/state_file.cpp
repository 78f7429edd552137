#include "core/state_file.h"

#include <algorithm>
#include <system_error>

namespace ridgeline {
namespace {

constexpr std::size_t kMaxFileBytes = std::size_t{1} << 20;

}  // namespace

std::optional<SharedBytes> read_state_file(FileSystem& file_system, const std::string& name) try {
  const std::vector<std::string> names = file_system.list_files();
  if (std::ranges::count(names, name) == 0) return std::nullopt;
  const std::unique_ptr<File> file = file_system.open_file(name);
  return file->read(0, std::min<std::uint64_t>(file->get_size(), kMaxFileBytes));
} catch (const std::system_error&) {
  return std::nullopt;
}

bool replace_state_file(FileSystem& file_system, const std::string& name, const SharedBytes& content) try {
  const std::string next_name = name + ".next";
  std::unique_ptr<File> file = file_system.open_file(next_name);
  if (file->get_size() > 0) {
    file.reset();
    file_system.remove_file(next_name);
    file = file_system.open_file(next_name);
  }
  file->append({&content, 1});
  file->sync();
  file_system.rename_file(next_name, name);
  file_system.sync_directory();
  return true;
} catch (const std::system_error&) {
  return false;
}

}  // namespace ridgeline
