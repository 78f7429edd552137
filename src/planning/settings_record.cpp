#include "planning/settings_record.h"

#include <fmt/format.h>

#include "planning/generated_file.h"
#include "planning/provision.h"

namespace ridgeline {
namespace {

namespace fs = std::filesystem;

// Returns the key whose change would delete or hide footage.
std::optional<std::string_view> find_destructive_change(const PlanSettings& previous, const PlanSettings& next) {
  // A quota of 0 is no limit, and wraps to the largest value.
  if (next.archive.quota_bytes - 1 < previous.archive.quota_bytes - 1) return "archive.quota_mib";
  if (next.archive.retention < previous.archive.retention) return "archive.retention_days";
  if (next.archive.disks.empty() && !previous.archive.disks.empty()) return "archive.disks";
  if (next.spool_quota_bytes < previous.spool_quota_bytes) return "video.spool_quota_mib";
  if (next.data_directory / "" != previous.data_directory / "") return "data_directory";
  return std::nullopt;
}

// For a registry of a release that recorded no settings.
std::optional<PlanSettings> read_node_settings(const fs::path& output_directory, const Registry& registry) {
  const auto find_file = [&](Role role) -> std::optional<fs::path> {
    for (const auto& [id, entry] : registry.entries) {
      fs::path path = output_directory / "nodes" / make_directory_name(id) / "node.toml";
      if (id.role == role && fs::exists(path)) return path;
    }
    return std::nullopt;
  };
  const std::optional<fs::path> path = find_file(Role::kArchive);
  if (!path) return std::nullopt;
  const NodeConfig config = load_node_config(*path);
  PlanSettings settings{
      .path = *path, .archive = config.archive, .data_directory = config.data_directory.parent_path()};
  const std::optional<fs::path> camera_path = find_file(Role::kCamera);
  settings.spool_quota_bytes = camera_path ? load_node_config(*camera_path).spool_quota_bytes : 0;
  return settings;
}

}  // namespace

void check_settings(const fs::path& output_directory, const Registry& registry, const PlanSettings& settings,
                    bool is_restored) {
  // An edit of the settings file is deliberate.
  if (registry.entries.empty() || (!settings.path.empty() && !is_restored)) return;
  const fs::path path = output_directory / kLastSettingsFile;
  const auto record = registry.files.find(kLastSettingsFile);
  const bool is_recorded = record != registry.files.end();
  if (is_recorded) write_secret_file(path, record->second);
  const std::optional<PlanSettings> previous =
      is_recorded ? load_plan_settings(path) : read_node_settings(output_directory, registry);
  const std::optional<std::string_view> key = previous ? find_destructive_change(*previous, settings) : std::nullopt;
  if (settings.path.empty() && (key || (is_recorded ? !record->second.empty() : is_restored && !previous))) {
    throw ConfigError(fmt::format(
        "there is no settings.toml beside the site list, and the default settings could delete footage. {}. Put them "
        "there, or pass --settings FILE; an empty file selects the defaults",
        previous ? "The last run's are in " + previous->path.string() : "The restored registry does not record them"));
  }
  if (!key) return;
  throw ConfigError(
      fmt::format("{} may be older than the installation: its {} would delete or hide footage. Provision once with "
                  "the value in {}",
                  settings.path.string(), *key, previous->path.string()));
}

void record_settings(const fs::path& output_directory, const PlanSettings& settings) {
  write_secret_file(output_directory / kLastSettingsFile, settings.text);
}

}  // namespace ridgeline
