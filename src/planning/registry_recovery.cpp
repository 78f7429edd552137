#include "planning/registry_recovery.h"

#include "planning/client_files.h"
#include "planning/gateway_certificates.h"
#include "planning/generated_file.h"
#include "planning/provision.h"
#include "planning/report_text.h"

namespace ridgeline {
namespace {

namespace fs = std::filesystem;

constexpr const char* kRecoveryAdvice = "copy a running gateway's /etc/ridgeline/gateway-N into nodes/";

// Every run ends by writing this file.
bool has_finished_run(const fs::path& output_directory) { return fs::exists(output_directory / kNodeListFile); }

std::vector<fs::path> list_node_directories(const fs::path& output_directory) {
  std::vector<fs::path> directories;
  if (!fs::exists(output_directory / "nodes")) return directories;
  for (const fs::directory_entry& entry : fs::directory_iterator(output_directory / "nodes")) {
    if (fs::exists(entry.path() / "node.toml")) directories.push_back(entry.path());
  }
  return directories;
}

// Entries are never deleted or relabeled.
bool is_successor(const Registry& newer, const Registry& older) {
  return std::ranges::all_of(older.entries, [&](const auto& entry) {
    const auto match = newer.entries.find(entry.first);
    return match != newer.entries.end() && match->second.label == entry.second.label;
  });
}

void check_directories_are_registered(const Registry& registry, const std::vector<fs::path>& directories) {
  std::set<std::string> names;
  for (const fs::path& directory : directories) names.insert(directory.filename());
  for (const auto& [id, entry] : registry.entries) names.erase(make_directory_name(id));
  if (names.empty()) return;
  throw ConfigError(fmt::format("{} is older than nodes/, since it lacks {}; restore a newer one", kRegistryFile,
                                format_list(std::vector(names.begin(), names.end()), 10)));
}

// The number of a camera or an archive node identifies its footage.
void check_sites_are_registered(const Registry& registry, const Plan& plan) {
  std::set<std::pair<Role, std::string>> known_sites;
  for (const auto& [id, entry] : registry.entries) known_sites.emplace(id.role, entry.label);
  std::vector<std::string> labels;
  for (const PlannedSite& site : plan.sites) {
    const Role role = site.id.role;
    if ((role == Role::kCamera || role == Role::kArchive) && !known_sites.contains({role, site.label}))
      labels.push_back(site.label);
  }
  if (labels.empty()) return;
  throw ConfigError(
      fmt::format("the restored {} lacks {}, and may be older than the installation; {}. If no gateway "
                  "runs and these sites were never installed, provision once without their rows",
                  kRegistryFile, format_list(labels, 10), kRecoveryAdvice));
}

}  // namespace

Registry open_registry(const fs::path& output_directory, const Plan& plan, std::vector<std::string>& warnings) {
  const fs::path path = output_directory / kRegistryFile;
  const std::vector<fs::path> directories = list_node_directories(output_directory);
  if (!fs::exists(path)) {
    if (directories.empty()) return make_registry(plan.center);
    throw ConfigError(fmt::format("{} is missing, but {} is not empty; restore it, or every node gets a new ID and key",
                                  path.string(), (output_directory / "nodes").string()));
  }
  Registry registry = load_registry(path);
  std::set<std::string> copy_texts;
  for (const fs::path& directory : directories) {
    const fs::path copy_path = directory / kRegistryFile;
    if (!fs::exists(copy_path) || !copy_texts.insert(read_text_file(copy_path)).second) continue;
    Registry copy = load_registry(copy_path);
    if (copy.serial > registry.serial) {
      std::swap(registry, copy);
      warnings.push_back(fmt::format("{} was out of date, and is replaced by {}", kRegistryFile, copy_path.string()));
    }
    if (!is_successor(registry, copy)) {
      throw ConfigError(fmt::format("{} and {} give a number to different sites; keep the one that the nodes run",
                                    path.string(), copy_path.string()));
    }
  }
  check_directories_are_registered(registry, directories);
  if (copy_texts.empty() && !has_finished_run(output_directory)) {
    check_sites_are_registered(registry, plan);
    warnings.push_back(
        fmt::format("changes since the backup of {} are undone, revocations too. To keep them, restore "
                    "it again, and {}",
                    kRegistryFile, kRecoveryAdvice));
  }
  return registry;
}

void restore_files(const fs::path& output_directory, const Registry& registry, bool replaces_secrets,
                   std::vector<std::string>& warnings) {
  if (registry.entries.empty()) return;
  if (!fs::exists(output_directory / kAccountsFile) && !registry.files.contains(kAccountsFile) && !replaces_secrets) {
    throw ConfigError(fmt::format("{} is missing, and {} has no copy of the accounts; restore it, or create it again",
                                  (output_directory / kAccountsFile).string(), kRegistryFile));
  }
  // Otherwise a token's file was deleted to replace it.
  const bool is_restored = !has_finished_run(output_directory);
  for (const auto& [name, text] : registry.files) {
    if (fs::exists(output_directory / name) || (name != kAccountsFile && (!is_restored || replaces_secrets))) continue;
    write_generated_file(output_directory / name, text, FileAccess::kOwner);
    if (name == kAccountsFile) warnings.push_back(fmt::format("{} is restored from {}", name, kRegistryFile));
  }
  if (!is_restored) return;
  std::vector<std::string> lost_names;
  std::ranges::copy_if(list_token_files(), std::back_inserter(lost_names),
                       [&](const std::string& name) { return !fs::exists(output_directory / name); });
  if (!lost_names.empty()) warnings.push_back("give their clients the new " + format_list(lost_names, 10));
}

std::map<std::string, std::string> collect_files(const fs::path& output_directory, const NetworkMap& network) {
  std::vector<std::string> names = list_token_files();
  names.emplace_back(kAccountsFile);
  for (const auto& [id, gateway] : network.gateways) {
    for (const char* name : {kCertificateFileName, kPrivateKeyFileName})
      names.push_back(fs::path("nodes") / make_directory_name(id) / name);
  }
  std::map<std::string, std::string> files;
  for (const std::string& name : names) {
    if (fs::exists(output_directory / name)) files[name] = read_text_file(output_directory / name);
  }
  return files;
}

void write_gateway_copies(const fs::path& output_directory, Registry registry, const NetworkMap& network) {
  // A gateway holds only the hashes of tokens, and only its own private key.
  std::erase_if(registry.files, [](const auto& file) { return file.first != kAccountsFile; });
  const std::string text = format_registry(registry);
  for (const auto& [id, gateway] : network.gateways) {
    write_generated_file(output_directory / "nodes" / make_directory_name(id) / kRegistryFile, text,
                         FileAccess::kOwner);
  }
}

}  // namespace ridgeline
