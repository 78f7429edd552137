#include "config/desired_state_files.h"

#include <fmt/format.h>

#include "runtime/posix_file_system.h"

namespace ridgeline {
namespace {

template <typename T>
std::shared_ptr<const T> parse_file(const std::filesystem::path& path, const SharedBytes& bytes,
                                    std::optional<T> (*parse)(ByteView)) {
  if (bytes.empty()) return nullptr;
  if (std::optional<T> value = parse(bytes.view())) return std::make_shared<const T>(*std::move(value));
  throw ConfigError(fmt::format("{} is truncated, damaged or of a later version; copy it again", path.string()));
}

}  // namespace

SharedBytes read_binary_file(const std::filesystem::path& path) {
  if (!std::filesystem::exists(path)) return {};
  const auto directory = make_posix_file_system(absolute(path).parent_path(), DirectoryAccess::kReadOnly);
  const std::unique_ptr<File> file = directory->open_existing_file(path.filename());
  return file->read(0, file->get_size());
}

DesiredState load_desired_state(const std::filesystem::path& directory) try {
  const std::filesystem::path bundle_path = directory / kFleetBundleFileName;
  DesiredState state{parse_file(bundle_path, read_binary_file(bundle_path), parse_fleet_bundle)};
  const SharedBytes release = read_binary_file(directory / kReleaseFileName);
  state.cancellation_serial = parse_cancellation(release.view()).value_or(0);
  if (state.cancellation_serial == 0) state.release = parse_file(directory / kReleaseFileName, release, parse_release);
  return state;
} catch (const std::system_error& error) {
  throw ConfigError(error.what());
}

}  // namespace ridgeline
