#include "planning/registry_recovery.h"

#include <future>
#include <sstream>

#include "gateway/http/credentials.h"
#include "planning/client_files.h"
#include "planning/gateway_certificates.h"
#include "planning/gateway_files.h"
#include "planning/generated_file.h"
#include "planning/parallel.h"
#include "planning/provision.h"
#include "planning/report_text.h"
#include "planning/settings_record.h"

namespace ridgeline {
namespace {

namespace fs = std::filesystem;

// A line for each address: "radio" or "wired", the node's name, and the address.
constexpr const char* kLastAddressesFile = "last-addresses.txt";
constexpr const char* kRecoveryAdvice =
    "delete nodes.csv and nodes/gateway-*/registry.toml, and copy every gateway's /etc/ridgeline/gateway-N into nodes/";

fs::path get_copy_path(const fs::path& output_directory, NodeId gateway) {
  return output_directory / "nodes" / make_directory_name(gateway) / kRegistryFile;
}

bool is_gateway_copy(const Registry& registry) { return !registry.file_hashes.empty(); }

// Otherwise a missing token's file was deleted to replace it, and an unknown site is new.
bool is_restored(const fs::path& output_directory, const Registry& registry) {
  return !has_finished_run(output_directory) || is_gateway_copy(registry);
}

std::vector<fs::path> list_node_directories(const fs::path& output_directory) {
  std::vector<fs::path> directories;
  if (!fs::exists(output_directory / "nodes")) return directories;
  directories.assign(fs::directory_iterator(output_directory / "nodes"), {});
  run_checked_in_parallel(directories.size(), [&](std::size_t index) {
    if (!fs::exists(directories[index] / "node.toml")) directories[index].clear();
  });
  std::erase_if(directories, std::mem_fn(&fs::path::empty));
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
      fmt::format("the restored {} lacks {}, and may be older than the installation; {}. If that is "
                  "impossible and these sites were never installed, provision once without their rows",
                  kRegistryFile, format_list(labels, 10), kRecoveryAdvice));
}

void refuse_site_list_if_different(const std::vector<std::string>& differences) {
  if (differences.empty()) return;
  throw ConfigError(
      fmt::format("the site list may be older than the installation, in which {}. Make the list match, "
                  "and provision once before you change these rows",
                  fmt::join(differences, "; ")));
}

// A site list that is as old as the backup would give a stolen node the new keys, and undo a camera's survey.
void check_site_list_is_current(const Registry& registry, const Plan& plan, bool has_gateway_copy) {
  std::map<std::pair<Role, std::string>, const RegistryEntry*> entries;
  for (const auto& [id, entry] : registry.entries) entries[{id.role, entry.label}] = &entry;
  std::vector<std::string> differences;
  for (const PlannedSite& site : plan.sites) {
    const auto match = entries.find({site.id.role, site.label});
    if (match == entries.end()) continue;
    const MapSite& known = match->second->site;
    const auto [latitude, longitude] = site.geographic_position;
    if (match->second->is_removed) {
      differences.push_back(fmt::format("{} is removed", site.label));
    } else if (has_gateway_copy && site.id.role == Role::kCamera &&
               std::tie(latitude, longitude, site.bearing_degrees, site.field_of_view_degrees) !=
                   std::tie(known.latitude_deg, known.longitude_deg, known.bearing_deg, known.field_of_view_deg)) {
      const auto format_angle = [](std::optional<double> angle) { return angle ? fmt::to_string(*angle) : "empty"; };
      differences.push_back(fmt::format("{} has latitude {}, longitude {}, bearing {} and field_of_view {}", site.label,
                                        known.latitude_deg, known.longitude_deg, format_angle(known.bearing_deg),
                                        format_angle(known.field_of_view_deg)));
    }
  }
  refuse_site_list_if_different(differences);
}

// Any gateway may have missed the last actions, so only all copies together show what the nodes run. A backup of the
// whole directory brings copies of its own, which do not count.
std::vector<std::string> list_gateways_without_copy(const fs::path& output_directory, const Registry& registry,
                                                    const Plan& plan, std::int64_t backup_serial) {
  std::set<std::string> labels;
  for (const PlannedSite& site : plan.sites) {
    if (site.id.role == Role::kGateway) labels.insert(site.label);
  }
  for (const auto& [id, entry] : registry.entries) {
    const fs::path path = get_copy_path(output_directory, id);
    if (id.role != Role::kGateway || !fs::exists(path)) continue;
    if (!has_finished_run(output_directory) || load_registry(path).serial > backup_serial) labels.erase(entry.label);
  }
  return {labels.begin(), labels.end()};
}

// The backup may have been one of the whole directory, with tokens, TLS keys and accounts that were revoked since.
void discard_outdated_files(const fs::path& output_directory, const Registry& copy,
                            std::vector<std::string>& warnings) {
  fs::remove(output_directory / kTrustedCertificatesFile);
  for (const auto& [name, hash] : copy.file_hashes) {
    if (hash_api_token(read_generated_file(output_directory / name)) != hash) fs::remove(output_directory / name);
  }
  const fs::path path = output_directory / kAccountsFile;
  const auto accounts = copy.files.find(kAccountsFile);
  if (accounts == copy.files.end() || !fs::exists(path) || read_text_file(path) == accounts->second) return;
  fs::rename(path, path.string() + ".old");
  warnings.push_back(fmt::format("{0} differs from the gateway's copy, and is moved to {0}.old", kAccountsFile));
}

// Saves parsing a copy that is neither newer than the registry, nor has other sites.
bool is_from_same_run(std::string_view copy_text, std::string_view registry_text, std::int64_t serial) {
  const std::size_t sites_offset = registry_text.find("\n[[site]]\n");
  return sites_offset != std::string_view::npos && copy_text.ends_with(registry_text.substr(sites_offset)) &&
         copy_text.find("\n[[site]]\n") == copy_text.size() - (registry_text.size() - sites_offset) &&
         copy_text.find(fmt::format("\nserial = {}\n", serial)) != std::string_view::npos;
}

std::string erase_serial(std::string text) {
  const std::size_t begin = text.find("\nserial = ");
  if (begin != std::string::npos) text.erase(begin, text.find('\n', begin + 1) - begin);
  return text;
}

}  // namespace

// Every run ends by writing this file.
bool has_finished_run(const fs::path& output_directory) { return fs::exists(output_directory / kNodeListFile); }

bool has_registry_copy(const fs::path& output_directory, NodeId node) {
  return fs::exists(get_copy_path(output_directory, node));
}

Registry open_registry(const fs::path& output_directory, const Plan& plan, RegistryPreloader* preloader,
                       std::vector<std::string>& warnings) {
  const fs::path path = output_directory / kRegistryFile;
  auto directories_future = std::async(std::launch::async, list_node_directories, output_directory);
  if (!fs::exists(path)) {
    if (directories_future.get().empty()) return make_registry(plan.center);
    throw ConfigError(fmt::format("{} is missing, but {} is not empty; restore it, or every node gets a new ID and key",
                                  path.string(), (output_directory / "nodes").string()));
  }
  const std::string backup_text = read_text_file(path);
  std::optional<Registry> preloaded = preloader != nullptr ? preloader->take_registry(backup_text) : std::nullopt;
  Registry registry = preloaded ? *std::move(preloaded) : load_registry(path);
  const std::vector<fs::path> directories = directories_future.get();
  const std::map<std::string, std::string> backup_files = registry.files;
  const std::int64_t backup_serial = registry.serial;
  std::set<std::string> copy_texts;
  std::set<decltype(find_file_identity(path))> identities{std::nullopt};
  for (const fs::path& directory : directories) {
    if (!directory.filename().native().starts_with(to_string(Role::kGateway))) continue;
    const fs::path copy_path = directory / kRegistryFile;
    if (!identities.insert(find_file_identity(copy_path)).second) continue;
    const auto [text, is_new] = copy_texts.insert(read_text_file(copy_path));
    if (!is_new || is_from_same_run(*text, backup_text, backup_serial)) continue;
    Registry copy = load_registry(copy_path);
    if (copy.serial > registry.serial) {
      std::swap(registry, copy);
      if (registry.signing_public_key == copy.signing_public_key) registry.signing_key = copy.signing_key;
      warnings.push_back(fmt::format("{} was out of date, and is replaced by {}", kRegistryFile, copy_path.string()));
    }
    if (!is_successor(registry, copy)) {
      throw ConfigError(fmt::format("{} and {} give a number to different sites; keep the one that the nodes run",
                                    path.string(), copy_path.string()));
    }
  }
  check_directories_are_registered(registry, directories);
  for (const auto& [name, text] : backup_files) {
    const auto hash = registry.file_hashes.find(name);
    if (hash != registry.file_hashes.end() && hash->second == hash_api_token(text)) registry.files[name] = text;
  }
  check_settings(output_directory, registry, plan.settings, is_restored(output_directory, registry));
  if (!is_restored(output_directory, registry)) return registry;
  check_site_list_is_current(registry, plan, is_gateway_copy(registry) || !copy_texts.empty());
  const std::vector<std::string> labels = list_gateways_without_copy(output_directory, registry, plan, backup_serial);
  if (!labels.empty()) {
    check_sites_are_registered(registry, plan);
    warnings.push_back(
        fmt::format("nodes/ has no {} of {}, so changes since the backup may be undone, revocations too. To keep them, "
                    "restore it again, and {}",
                    kRegistryFile, format_list(labels, 10), kRecoveryAdvice));
  }
  return registry;
}

void check_addresses(const fs::path& output_directory, const Registry& registry, const Plan& plan,
                     const NetworkMap& network) {
  if (!is_restored(output_directory, registry)) return;
  // By node name. The gateways disagree if one has missed its last action.
  std::map<std::string, std::set<std::string>> addresses;
  // A backup may have a move that no node has applied.
  Registry newest_copy = is_gateway_copy(registry) ? registry : Registry{};
  for (const fs::path& directory : list_node_directories(output_directory)) {
    if (!fs::exists(directory / kRegistryFile)) continue;
    if (Registry copy = load_registry(directory / kRegistryFile); copy.serial > newest_copy.serial)
      newest_copy = std::move(copy);
    const TomlTable root = TomlTable::parse_file(directory / "node.toml");
    const TomlTable wired = root.get_table("wired");
    addresses[root.require("node", root.find_string("node"))].insert(
        wired.require("listen", wired.find_string("listen")));
    const TomlTable peers = wired.get_table("peers");
    for (const std::string& name : peers.list_keys()) addresses[name].insert(*peers.find_string(name));
  }
  // A backup alone is as likely to be outdated as the site list.
  if (addresses.empty() && !is_gateway_copy(registry)) return;
  // The newest registry decides between the gateways, unless none has applied its move.
  for (const auto& [name, address] : read_recorded_addresses(registry, "wired")) {
    std::set<std::string>& known = addresses[name];
    if (known.empty() || known.contains(address)) known = {address};
  }
  const std::map<std::string, std::string> radio_addresses = read_recorded_addresses(newest_copy, "radio");
  std::vector<std::string> differences;
  for (const PlannedSite& site : plan.sites) {
    const auto recorded = radio_addresses.find(to_string(site.id));
    if (site.has_radio() && recorded != radio_addresses.end() &&
        recorded->second != to_string(network.radio.at(site.id))) {
      differences.push_back(fmt::format("{} has address {}", site.label, recorded->second));
    }
    const auto known = addresses.find(to_string(site.id));
    if (known != addresses.end() && !known->second.contains(to_string(network.wired.at(site.id))))
      differences.push_back(fmt::format("{} has wired_address {}", site.label, fmt::join(known->second, " or ")));
  }
  refuse_site_list_if_different(differences);
}

std::map<NodeId, std::string> find_unapplied_removals(const fs::path& output_directory, const Registry& registry) {
  if (!is_restored(output_directory, registry)) return {};
  std::vector<Registry> copies;
  for (const fs::path& directory : list_node_directories(output_directory)) {
    if (fs::exists(directory / kRegistryFile)) copies.push_back(load_registry(directory / kRegistryFile));
  }
  // The newest address replaces the others.
  std::ranges::sort(copies, {}, &Registry::serial);
  std::map<NodeId, std::string> hosts;
  for (const Registry& copy : copies) {
    for (const auto& [id, entry] : copy.entries) {
      if (entry.is_removed || !registry.entries.at(id).is_removed) continue;
      auto addresses = read_recorded_addresses(copy, is_wired(id.role) ? "wired" : "radio");
      const std::optional<SocketAddress> address = SocketAddress::parse(addresses[to_string(id)]);
      hosts[id] = address ? address->format_host() : "";
    }
  }
  return hosts;
}

std::map<std::string, std::string> read_recorded_addresses(const Registry& registry, std::string_view network_name) {
  const auto record = registry.files.find(kLastAddressesFile);
  std::istringstream stream(record == registry.files.end() ? "" : record->second);
  std::map<std::string, std::string> addresses;
  for (std::string network, name, address; stream >> network >> name >> address;) {
    if (network == network_name) addresses[name] = address;
  }
  return addresses;
}

void record_addresses(const fs::path& output_directory, const NetworkMap& network) {
  std::string text;
  for (const auto& [name, addresses] : {std::pair("radio", &network.radio), {"wired", &network.wired}}) {
    for (const auto& [id, address] : *addresses)
      text += fmt::format("{} {} {}\n", name, to_string(id), to_string(address));
  }
  write_generated_file(output_directory / kLastAddressesFile, text, FileAccess::kOwner);
}

void restore_files(const fs::path& output_directory, const Registry& registry, bool replaces_secrets,
                   std::vector<std::string>& warnings) {
  if (registry.entries.empty()) return;
  if (!fs::exists(output_directory / kAccountsFile) && !registry.files.contains(kAccountsFile) && !replaces_secrets) {
    throw ConfigError(fmt::format("{} is missing, and {} has no copy of the accounts; restore it, or create it again",
                                  (output_directory / kAccountsFile).string(), kRegistryFile));
  }
  if (is_gateway_copy(registry)) discard_outdated_files(output_directory, registry, warnings);
  const bool restores_secrets = is_restored(output_directory, registry);
  for (const auto& [name, text] : registry.files) {
    if (name != kAccountsFile && (!restores_secrets || replaces_secrets)) continue;
    // A gateway that has not applied its last action may have supplied a revoked TLS key.
    if (fs::exists(output_directory / name) && !name.starts_with("nodes/")) continue;
    write_generated_file(output_directory / name, text, FileAccess::kOwner);
    if (name == kAccountsFile) warnings.push_back(fmt::format("{} is restored from {}", name, kRegistryFile));
  }
  if (!restores_secrets) return;
  std::vector<std::string> lost_names;
  std::ranges::copy_if(list_token_files(), std::back_inserter(lost_names),
                       [&](const std::string& name) { return !fs::exists(output_directory / name); });
  if (!lost_names.empty()) warnings.push_back("give their clients the new " + format_list(lost_names, 10));
}

std::map<std::string, std::string> collect_files(const fs::path& output_directory, const NetworkMap& network) {
  std::vector<std::string> names = list_token_files();
  names.insert(names.end(), {kAccountsFile, kLastSettingsFile, kLastAddressesFile});
  for (const auto& [id, gateway] : network.gateways) {
    for (const char* name : {kGatewayCertificateFile, kGatewayPrivateKeyFile})
      names.push_back(fs::path("nodes") / make_directory_name(id) / name);
  }
  std::map<std::string, std::string> files;
  for (const std::string& name : names) {
    if (fs::exists(output_directory / name)) files[name] = read_text_file(output_directory / name);
  }
  return files;
}

void write_gateway_copies(const fs::path& output_directory, Registry registry, const std::string& sites_text,
                          const NetworkMap& network, const std::function<void(NodeId)>& record_change) {
  // A gateway holds only the hashes of tokens, and only its own private key.
  for (const auto& [name, text] : registry.files) {
    if (name != kAccountsFile && name != kLastSettingsFile && name != kLastAddressesFile)
      registry.file_hashes[name] = hash_api_token(text);
  }
  std::erase_if(registry.files, [&](const auto& file) { return registry.file_hashes.contains(file.first); });
  registry.signing_key.reset();
  const std::string text = format_registry(registry, sites_text);
  const auto needs_action = [&](std::string_view previous) {
    return erase_serial(std::string(previous)) != erase_serial(text);
  };
  write_gateway_files(output_directory, network.list_gateways(), {kRegistryFile, text, needs_action}, record_change);
}

}  // namespace ridgeline
