#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <thread>

#include "apps/cli.h"
#include "archive/backup_importer.h"
#include "config/node_config.h"
#include "core/error.h"
#include "runtime/posix_file_system.h"
#include "runtime/process_clock.h"

namespace ridgeline {
namespace {

namespace fs = std::filesystem;
using archive::BackupImporter;

constexpr Duration kProgressInterval = 10s;

struct RestoreOptions {
  fs::path config_path;
  std::vector<fs::path> backup_directories;
};

// Adds the footage disks below each directory, and drops repetitions.
std::vector<fs::path> find_backup_directories(const std::vector<fs::path>& arguments) {
  std::set<fs::path> directories;
  for (const fs::path& argument : arguments) {
    directories.insert(fs::canonical(argument));
    for (const auto& entry :
         fs::recursive_directory_iterator(argument, fs::directory_options::skip_permission_denied)) {
      if (entry.path().filename().string().starts_with(archive::kIdentityPrefix) && entry.is_regular_file())
        directories.insert(fs::canonical(entry.path().parent_path()));
    }
  }
  return {directories.begin(), directories.end()};
}

void check_directories(const RestoreOptions& options, const NodeConfig& config) {
  if (config.id.role != Role::kArchive) {
    throw ConfigError(fmt::format("{} configures {}, but CONFIG must be an archive node's",
                                  options.config_path.string(), to_string(config.id)));
  }
  struct stat status {};
  if (::stat(config.data_directory.c_str(), &status) != 0) return;
  for (const fs::path& directory : options.backup_directories) {
    const auto is_backup = [&](const std::string& disk) {
      std::error_code error;
      return fs::equivalent(directory, config.data_directory / disk, error);
    };
    if (is_backup(".") || std::ranges::any_of(config.archive.disks, is_backup))
      throw ConfigError(fmt::format("BACKUP is the node's own data_directory or disk, {}", directory.string()));
  }
  if (status.st_uid != ::geteuid()) {
    throw ConfigError(fmt::format(
        "run this as the owner of {}, or the node cannot open the new files: sudo -u '#{}' ridgeline restore",
        config.data_directory.string(), status.st_uid));
  }
}

// Returns the exit status.
int print_result(const BackupImporter::Counts& counts) {
  fmt::print("restored {} blocks ({:.1f} MB) and {} holds or releases; the node already had {} blocks\n",
             counts.restored_blocks, static_cast<double>(counts.restored_bytes) / 1e6, counts.hold_changes,
             counts.present_blocks);
  if (counts.table_changes > 0) fmt::print("restored {} records of incidents and logouts\n", counts.table_changes);
  if (counts.expired_bytes > 0) {
    fmt::print("{:.1f} MB were beyond the node's retention_days or quota_mib, and have been deleted\n",
               static_cast<double>(counts.expired_bytes) / 1e6);
  }
  int exit_status = 0;
  const auto report_omission = [&](bool has_occurred, const std::string& description) {
    if (!has_occurred) return;
    fmt::print(stderr, "not restored: {}\n", description);
    exit_status = 1;
  };
  report_omission(counts.damaged_blocks > 0, fmt::format("{} blocks that fail their checksum", counts.damaged_blocks));
  report_omission(counts.damaged_bytes > 0,
                  fmt::format("at least {} bytes that are damaged, unreadable or cut off", counts.damaged_bytes));
  report_omission(counts.conflicting_blocks > 0,
                  fmt::format("{} blocks for which the node has other content", counts.conflicting_blocks));
  report_omission(counts.has_damaged_holds,
                  "the holds of a damaged file; add them again before the node starts to delete");
  report_omission(counts.has_damaged_table, "the incidents behind the first damage in the file \"table\"");
  return exit_status;
}

int restore_backup(RestoreOptions options) {
  options.backup_directories = find_backup_directories(options.backup_directories);
  const NodeConfig config = load_node_config(options.config_path);
  check_directories(options, config);
  std::vector<std::unique_ptr<FileSystem>> file_systems;
  std::vector<Disk> backup;
  for (const fs::path& directory : options.backup_directories) {
    file_systems.push_back(make_posix_file_system(directory, DirectoryAccess::kReadOnly));
    backup.push_back({directory, file_systems.back().get()});
  }
  const ProcessClock clock;
  const std::unique_ptr<FileSystem> data_directory = make_posix_file_system(config.data_directory);
  NodeContext context{
      .id = config.id, .boot_id = draw_boot_id(), .boot_time = clock.get_now(), .file_system = data_directory.get()};
  for (const std::string& disk : config.archive.disks) {
    file_systems.push_back(make_posix_file_system(config.data_directory / disk, DirectoryAccess::kExisting));
    context.footage_disks.push_back({disk, file_systems.back().get()});
  }
  BackupImporter importer(context, config.archive, backup);
  MonotonicTime progress_time = context.boot_time + kProgressInterval;
  for (MonotonicTime deadline = context.boot_time; deadline != kNever; deadline = importer.poll(clock.get_now())) {
    std::this_thread::sleep_for(deadline - clock.get_now());
    if (clock.get_now() < progress_time) continue;
    progress_time = clock.get_now() + kProgressInterval;
    fmt::print(stderr, "{} files remain\n", importer.get_counts().remaining_files);
  }
  return print_result(importer.get_counts());
}

const Subcommand kRestore("restore", "Add a backup's content to a stopped archive node", [](CLI::App& app) {
  auto options = std::make_shared<RestoreOptions>();
  app.add_option("CONFIG", options->config_path, "The archive node's node.toml")->required();
  app.add_option("BACKUP", options->backup_directories, "A copy of the directories of an archive node, of any version")
      ->required()
      ->check(CLI::ExistingDirectory);
  return Subcommand::Action([options] { return restore_backup(*options); });
});

}  // namespace
}  // namespace ridgeline
