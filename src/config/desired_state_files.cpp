#include "config/desired_state_files.h"

#include <fmt/format.h>

#include "runtime/posix_file_system.h"

namespace ridgeline {
namespace {

template <typename T>
std::shared_ptr<const T> load_file(const std::filesystem::path& path, std::optional<T> (*parse)(ByteView)) try {
  const SharedBytes bytes = read_binary_file(path);
  if (bytes.empty()) return nullptr;
  if (std::optional<T> value = parse(bytes.view())) return std::make_shared<const T>(*std::move(value));
  throw ConfigError(fmt::format("{} is truncated, damaged or of a later version; copy it again", path.string()));
} catch (const std::system_error& error) {
  throw ConfigError(error.what());
}

}  // namespace

SharedBytes read_binary_file(const std::filesystem::path& path) {
  if (!std::filesystem::exists(path)) return {};
  const auto directory = make_posix_file_system(absolute(path).parent_path(), DirectoryAccess::kReadOnly);
  const std::unique_ptr<File> file = directory->open_existing_file(path.filename());
  return file->read(0, file->get_size());
}

DesiredState load_desired_state(const std::filesystem::path& directory) {
  return {load_file(directory / kFleetBundleFileName, parse_fleet_bundle),
          load_file(directory / kReleaseFileName, parse_release)};
}

}  // namespace ridgeline
