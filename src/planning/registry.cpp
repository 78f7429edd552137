#include "planning/registry.h"

#include <sodium.h>

#include <boost/algorithm/hex.hpp>
#include <cmath>

#include "config/config_fields.h"
#include "config/placement_config.h"
#include "planning/archive_placement.h"
#include "planning/generated_file.h"
#include "planning/report_text.h"

namespace ridgeline {
namespace {

constexpr std::int64_t kFormatVersion = 3;

Key generate_key() {
  RIDGELINE_CHECK(sodium_init() >= 0);
  Key key{};
  randombytes_buf(key.data(), key.size());
  return key;
}

std::uint32_t get_max_index(Role role) {
  if (role == Role::kArchive) return archive::kMaxArchiveCount - 1;
  return role == Role::kGateway ? kMaxGatewayIndex : kMaxNodeIndex;
}

// In hexadecimal, since a file that the operator saved need not be UTF-8.
std::map<std::string, std::string> read_files(const TomlTable& table) {
  std::map<std::string, std::string> files;
  for (const std::string& name : table.list_keys()) {
    if (name.starts_with('/') || name.find("..") != std::string::npos)
      table.throw_error(name, "must be a path inside the output directory");
    try {
      files[name] = boost::algorithm::unhex(*table.find_string(name));
    } catch (const boost::algorithm::hex_decode_error&) {
      table.throw_error(name, "must be pairs of hexadecimal digits");
    }
  }
  return files;
}

// toml++ writes a string one character at a time, and these take megabytes.
std::string format_files(std::string_view table_name, const std::map<std::string, std::string>& files) {
  std::string text = fmt::format("[{}]\n", table_name);
  for (const auto& [name, content] : files) {
    std::string line = format_table(toml::table{{name, ""}});
    text += line.insert(line.rfind('"'), boost::algorithm::hex_lower(content));
  }
  return text;
}

// Whether a bearing in a picture from `previous` would be wrong at `site`. A steerable camera's pictures hold their own
// direction, and an angle that was missing before is a first survey.
bool is_realigned(const MapSite& previous, const MapSite& site) {
  // About 10 m.
  constexpr double kMaxPositionCorrectionDeg = 1e-4;
  const auto has_changed = [&](std::optional<double> MapSite::*angle) {
    return !site.is_steerable && previous.*angle && previous.*angle != site.*angle;
  };
  return std::hypot(site.latitude_deg - previous.latitude_deg, site.longitude_deg - previous.longitude_deg) >
             kMaxPositionCorrectionDeg ||
         has_changed(&MapSite::bearing_deg) || has_changed(&MapSite::field_of_view_deg);
}

// Returns the IDs of the plan's sites.
std::set<NodeId> register_sites(Registry& registry, Plan& plan) {
  std::map<std::pair<Role, std::string>, NodeId> ids_by_label;
  std::map<Role, std::uint32_t> next_indices;
  for (const auto& [id, entry] : registry.entries) {
    ids_by_label[{id.role, entry.label}] = id;
    next_indices[id.role] = id.index + 1;
  }
  std::set<NodeId> listed_ids;
  for (PlannedSite& site : plan.sites) {
    const Role role = site.id.role;
    const auto known = ids_by_label.find({role, site.label});
    site.id = known != ids_by_label.end() ? known->second : NodeId{role, next_indices[role]++};
    if (site.id.index > get_max_index(role)) {
      site.record.throw_error(
          fmt::format("an installation has at most {} {} numbers, and a removed node keeps its own; to replace a "
                      "node, reuse its id",
                      get_max_index(role) + 1, to_string(role)));
    }
    listed_ids.insert(site.id);
    RegistryEntry& entry = registry.entries[site.id];
    const auto [latitude, longitude] = site.geographic_position;
    const MapSite previous = entry.site;
    entry = {.label = site.label,
             .site = {site.id, site.name, latitude, longitude, site.bearing_degrees, site.field_of_view_degrees},
             .camera_key = entry.camera_key,
             .key_generation = entry.key_generation};
    entry.site.realignment_time = previous.realignment_time;
    entry.site.is_steerable = site.steering.has_value();
    if (role == Role::kCamera && known != ids_by_label.end() && is_realigned(previous, entry.site)) {
      entry.site.realignment_time =
          UtcTime(std::chrono::ceil<std::chrono::seconds>(std::chrono::system_clock::now().time_since_epoch()));
    }
    if (role == Role::kCamera && !entry.camera_key) entry.camera_key = generate_key();
  }
  return listed_ids;
}

// A mistyped id or a filtered spreadsheet must not revoke cameras, so each removal is confirmed by name.
void remove_sites(Registry& registry, const std::set<NodeId>& listed_ids, const std::vector<std::string>& labels) {
  const std::set<std::string> confirmed_labels(labels.begin(), labels.end());
  std::set<std::string> unmatched_labels = confirmed_labels;
  std::vector<std::string> missing_sites;
  for (auto& [id, entry] : registry.entries) {
    if (listed_ids.contains(id)) continue;
    unmatched_labels.erase(entry.label);
    const std::string description = fmt::format(R"({} "{}")", to_string(id.role), entry.label);
    if (id.role == Role::kArchive && !entry.is_removed) {
      if (registry.placement.retiring_nodes.erase(id.index) == 0) {
        throw ConfigError(
            fmt::format("{} is not in the site list, and may hold footage. Restore the row, and pass --retire ID first",
                        description));
      }
      registry.placement.retired_nodes.insert(id.index);
    }
    if (!entry.is_removed && !confirmed_labels.contains(entry.label)) missing_sites.push_back(description);
    if (!entry.is_removed && !is_wired(id.role)) ++entry.key_generation;
    entry.is_removed = true;
    entry.camera_key.reset();
  }
  if (!unmatched_labels.empty()) {
    throw ConfigError(fmt::format(R"(--remove "{}": expected the id of a provisioned site whose row is deleted)",
                                  *unmatched_labels.begin()));
  }
  if (missing_sites.empty()) return;
  throw ConfigError(fmt::format("provisioned but not in the site list: {}. Restore each row, or pass --remove ID",
                                format_list(missing_sites, 10)));
}

void replace_keys(Registry& registry, const RegistryChanges& changes) {
  if (changes.replaces_mesh_key || changes.replaces_all_keys) {
    registry.mesh_key = generate_key();
    registry.next_mesh_key = registry.previous_mesh_key = std::nullopt;
  } else if (changes.rotates_mesh_key) {
    advance_mesh_key_rotation(registry.mesh_key, registry.next_mesh_key, registry.previous_mesh_key, generate_key());
  }
  if (changes.replaces_wired_key || changes.replaces_all_keys) registry.wired_key = generate_key();
  if (!registry.management_secret || changes.replaces_all_keys) registry.management_secret = generate_key();
  if (changes.keeps_signing_key && !registry.signing_key)
    throw ConfigError(
        fmt::format("--new-gateway-keys: {} has no signing_key; use --new-keys --ssh-only", kRegistryFile));
  if (changes.keeps_signing_key) {
    // The time keeps it rising after a restore from an old backup.
    const auto minute_count = static_cast<std::uint32_t>(std::chrono::system_clock::now().time_since_epoch() / 1min);
    registry.key_epoch = std::max(registry.key_epoch + 1, minute_count);
  }
  if (!registry.signing_public_key || (changes.replaces_all_keys && !changes.keeps_signing_key)) {
    registry.signing_key = generate_key();
    registry.signing_public_key = Signer(*registry.signing_key).get_public_key();
  }
  std::set<std::string> labels(changes.rekeyed_camera_labels.begin(), changes.rekeyed_camera_labels.end());
  for (auto& [id, entry] : registry.entries) {
    if (!entry.camera_key) continue;
    const bool is_revoked = labels.erase(entry.label) > 0;
    if (is_revoked || changes.replaces_all_keys) entry.camera_key = generate_key();
    // Otherwise the gateways would send the new key to whoever has the old keys.toml.
    if (is_revoked) ++entry.key_generation;
  }
  if (labels.empty()) return;
  throw ConfigError(fmt::format(R"(--new-camera-key "{}": no camera in the site list has this id)", *labels.begin()));
}

}  // namespace

Registry make_registry(GeographicPosition origin) { return {origin, generate_key(), generate_key()}; }

Registry load_registry(const std::filesystem::path& path) {
  const TomlTable root = parse_secret_file(path);
  root.require("version", root.find_integer("version", 1, kFormatVersion));
  const auto [latitude, longitude] = root.require("origin", root.find_pair("origin", -180, 180));
  Registry registry{
      {latitude, longitude}, read_key(root, "mesh_key"), read_key(root, "wired_key"), {}, read_placement(root)};
  if (root.has_key("next_mesh_key")) registry.next_mesh_key = read_key(root, "next_mesh_key");
  if (root.has_key("previous_mesh_key")) registry.previous_mesh_key = read_key(root, "previous_mesh_key");
  if (root.has_key("management_secret")) registry.management_secret = read_key(root, "management_secret");
  if (root.has_key("signing_key")) registry.signing_key = read_key(root, "signing_key");
  if (root.has_key("signing_public_key")) registry.signing_public_key = read_key(root, "signing_public_key");
  registry.key_epoch = root.find_integer("key_epoch", 0, kMaxKeyEpoch).value_or(0);
  registry.fleet_serial = root.find_integer("fleet_serial", 0, std::int64_t{1} << 53).value_or(0);
  registry.fleet_digest = root.find_integer("fleet_digest", 0, std::numeric_limits<std::int64_t>::max()).value_or(0);
  for (const TomlTable& table : root.get_tables("site")) {
    RegistryEntry entry{.label = table.require("id", table.find_string("id")),
                        .is_removed = table.find_bool("removed").value_or(false),
                        .site = read_map_site(table)};
    if (entry.site.id.role == Role::kCamera && !entry.is_removed) entry.camera_key = read_key(table, "camera_key");
    entry.key_generation = table.find_integer("key_generation", 0, 1 << 30).value_or(0);
    if (!registry.entries.emplace(entry.site.id, entry).second) table.throw_error("node", "is listed twice");
    if (entry.is_removed && entry.site.id.role == Role::kArchive)
      registry.placement.retired_nodes.insert(entry.site.id.index);
  }
  registry.files = read_files(root.get_table("files"));
  registry.file_hashes = read_files(root.get_table("file_hashes"));
  registry.serial = root.find_integer("serial", 0, std::numeric_limits<std::int64_t>::max() - 1).value_or(0);
  root.reject_unknown_keys();
  return registry;
}

std::string format_registry_sites(const Registry& registry) {
  toml::array sites;
  for (const auto& [id, entry] : registry.entries) {
    toml::table table = make_map_site_table(entry.site);
    table.insert("id", entry.label);
    if (entry.is_removed) table.insert("removed", true);
    if (entry.camera_key) table.insert("camera_key", format_key(*entry.camera_key));
    if (entry.key_generation > 0) table.insert("key_generation", entry.key_generation);
    sites.push_back(std::move(table));
  }
  toml::table root{{"site", std::move(sites)}};
  add_placement(registry.placement, root);
  return format_table(root);
}

std::string format_registry(const Registry& registry, const std::string& sites_text) {
  toml::table root{{"version", kFormatVersion},
                   {"serial", registry.serial},
                   {"fleet_serial", static_cast<std::int64_t>(registry.fleet_serial)},
                   {"fleet_digest", static_cast<std::int64_t>(registry.fleet_digest)},
                   {"origin", toml::array{registry.origin.latitude, registry.origin.longitude}},
                   {"mesh_key", format_key(registry.mesh_key)},
                   {"wired_key", format_key(registry.wired_key)}};
  if (registry.management_secret) root.insert("management_secret", format_key(*registry.management_secret));
  if (registry.signing_key) root.insert("signing_key", format_key(*registry.signing_key));
  if (registry.signing_public_key) root.insert("signing_public_key", format_key(*registry.signing_public_key));
  if (registry.key_epoch > 0) root.insert("key_epoch", registry.key_epoch);
  if (registry.next_mesh_key) root.insert("next_mesh_key", format_key(*registry.next_mesh_key));
  if (registry.previous_mesh_key) root.insert("previous_mesh_key", format_key(*registry.previous_mesh_key));
  return "# Every node's identity and keys, and the accounts. Keep it secret, and back it up.\n" + format_table(root) +
         format_files("files", registry.files) +
         (registry.file_hashes.empty() ? "" : format_files("file_hashes", registry.file_hashes)) + sites_text;
}

void save_registry(const std::filesystem::path& path, Registry& registry, const std::string& sites_text) {
  if (read_generated_file(path) == format_registry(registry, sites_text)) return;
  ++registry.serial;
  const std::filesystem::path next_path = path.string() + ".next";
  write_secret_file(next_path, format_registry(registry, sites_text));
  sync_path(next_path);
  std::filesystem::rename(next_path, path);
  sync_path(path.parent_path());
}

std::vector<std::string> update_registry(Registry& registry, Plan& plan, const RegistryChanges& changes) {
  std::map<Role, std::uint32_t> previous_counts;
  for (const auto& [id, entry] : registry.entries) ++previous_counts[id.role];
  remove_sites(registry, register_sites(registry, plan), changes.removed_labels);
  std::vector<std::string> warnings = update_placement(registry, plan, changes, previous_counts);
  replace_keys(registry, changes);
  return warnings;
}

}  // namespace ridgeline
