// The identities and keys of an installation. Everything else that `provision` writes can be written again from these.
#pragma once

#include "planning/plan.h"

namespace ridgeline {

inline constexpr const char* kRegistryFile = "registry.toml";

struct RegistryEntry {
  // The site list's id column.
  std::string label;
  // A removed node keeps its entry, so that no other site gets its ID and a camera's footage keeps its name.
  bool is_removed = false;
  MapSite site;
  // For a camera that is not removed.
  std::optional<Key> camera_key;
  // Of its management key. A removal or a new camera key raises it, so that a stolen node gets no new keys.
  std::uint32_t key_generation = 0;
};

struct Registry {
  // Of every position_m. It never moves, since a node reads its position only at its start.
  GeographicPosition origin;
  Key mesh_key{};
  Key wired_key{};
  std::map<NodeId, RegistryEntry> entries;
  archive::PlacementConfig placement;
  // In the first and the second step of a rotation, nodes also accept one of these.
  std::optional<Key> next_mesh_key;
  std::optional<Key> previous_mesh_key;
  // The accounts, tokens, TLS files, settings and addresses, by their path in the output directory.
  std::map<std::string, std::string> files;
  // Only in a gateway's copy, which replaces each token and TLS file of `files` by its hash.
  std::map<std::string, std::string> file_hashes;
  // Rises with every change, so that it orders a backup and a gateway's copy.
  std::int64_t serial = 0;
  // Empty in a registry before version 3, until update_registry().
  std::optional<Key> management_secret;
  // The seed of the key that signs nodes' files and releases. A gateway's copy has only the public key.
  std::optional<Key> signing_key;
  std::optional<Key> signing_public_key;
  // As NodeKeys::epoch.
  std::uint32_t key_epoch = 0;
  // Of the last FleetBundle.
  std::uint64_t fleet_serial = 0;
  std::uint64_t fleet_digest = 0;

  [[nodiscard]] std::optional<Key> find_accepted_mesh_key() const {
    return next_mesh_key ? next_mesh_key : previous_mesh_key;
  }
};

struct RegistryChanges {
  // The labels of the sites that were deleted from the site list on purpose.
  std::vector<std::string> removed_labels;
  std::vector<std::string> rekeyed_camera_labels;
  bool replaces_mesh_key = false;
  bool replaces_wired_key = false;
  // The mesh key, the wired key, the management and signing keys, every camera's key and every self-signed certificate.
  bool replaces_all_keys = false;
  // The archive nodes whose footage is to move to the others.
  std::vector<std::string> retiring_labels;
  // Moves the cameras that are placed by hash to archive nodes near them.
  bool places_cameras = false;
  // Takes the next of three steps: accept a new mesh key, send with it, and refuse the old one.
  bool rotates_mesh_key = false;
  // Dark nodes then hold up no step of a rotation, and nodes that have reverted try again.
  bool is_applied_over_mesh = false;
  // With is_applied_over_mesh: the relays and cameras that get their files over SSH all the same.
  std::vector<std::string> ssh_labels;
  // With replaces_all_keys. No gateway has that key, and nodes need it to take the others through the mesh.
  bool keeps_signing_key = false;
};

Registry make_registry(GeographicPosition origin);
// Throws ConfigError.
Registry load_registry(const std::filesystem::path& path);
// The end of the file: the entries and the placement. It is most of the file, so a run formats it once.
std::string format_registry_sites(const Registry& registry);
std::string format_registry(const Registry& registry, const std::string& sites_text);
// If the file differs, raises the serial and replaces the file atomically and durably. Throws std::system_error.
void save_registry(const std::filesystem::path& path, Registry& registry, const std::string& sites_text);

// Registers the new sites of `plan`, and replaces each site's ID with its permanent one. Returns warnings. Throws
// ConfigError if a registered site is missing from the plan and not named in `changes`.
std::vector<std::string> update_registry(Registry& registry, Plan& plan, const RegistryChanges& changes);

}  // namespace ridgeline
