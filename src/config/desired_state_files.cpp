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

std::vector<std::string> load_desired_state(const std::filesystem::path& directory, DesiredState& state) {
  std::vector<std::string> errors;
  const auto load_file = [&](const char* name, const auto& parse) {
    try {
      parse(directory / name, read_binary_file(directory / name));
    } catch (const std::runtime_error& error) {
      errors.emplace_back(error.what());
    }
  };
  load_file(kFleetBundleFileName, [&](const std::filesystem::path& path, const SharedBytes& bytes) {
    state.bundle = parse_file(path, bytes, parse_fleet_bundle);
  });
  load_file(kReleaseFileName, [&](const std::filesystem::path& path, const SharedBytes& bytes) {
    const std::optional<std::uint64_t> cancellation_serial = parse_cancellation(bytes.view());
    state.release = cancellation_serial ? nullptr : parse_file(path, bytes, parse_release);
    state.cancellation_serial = cancellation_serial.value_or(0);
  });
  return errors;
}

LinkSettings read_link_settings(const NodeConfig& config) {
  if (!config.management_key) throw ConfigError("the files have no management_key");
  LinkSettings settings{{config.mesh.get_keys(), *config.management_key, config.key_epoch}};
  for (const auto& [neighbor, address] : config.radio.neighbors) settings.neighbors[neighbor] = to_string(address);
  return settings;
}

}  // namespace ridgeline
