// Makes a restored registry.toml, of any age, safe to provision from. docs/deployment.md has the procedure.
#pragma once

#include <functional>

#include "planning/network_map.h"
#include "planning/registry_preloader.h"

namespace ridgeline {

// False after a restore, and until the first run has finished.
bool has_finished_run(const std::filesystem::path& output_directory);
// Only a gateway has one, and after a restore only if its files came from its host.
bool has_registry_copy(const std::filesystem::path& output_directory, NodeId node);

// Returns the newest of registry.toml and the gateways' copies, or a new registry for an unused directory. Throws
// ConfigError if the result could give a node's number to another site of `plan`, or its settings could lose footage.
Registry open_registry(const std::filesystem::path& output_directory, const Plan& plan, RegistryPreloader* preloader,
                       std::vector<std::string>& warnings);

// After a restore, throws ConfigError if the gateways' files have a node at another address than `network`. The node
// would be cut off, or start on another host and keep running on its own. Requires the sites' permanent IDs.
void check_addresses(const std::filesystem::path& output_directory, const Registry& registry, const Plan& plan,
                     const NetworkMap& network);

// After a restore, returns the nodes that `registry` has removed and a gateway's copy has not, so that they may still
// run. Each has its host, or "" if that copy has no addresses.
std::map<NodeId, std::string> find_unapplied_removals(const std::filesystem::path& output_directory,
                                                      const Registry& registry);

// By node name. `network_name` is "radio" or "wired". Empty for a registry of a release that recorded none.
std::map<std::string, std::string> read_recorded_addresses(const Registry& registry, std::string_view network_name);

// Writes the addresses to a file of Registry::files. A gateway's node.toml has no serial, and only its neighbors' radio
// addresses.
void record_addresses(const std::filesystem::path& output_directory, const NetworkMap& network);

// Writes the lost ones of `registry.files`. With `replaces_secrets`, only the accounts. If `registry` is a gateway's
// copy, first discards the files that contradict it. Throws ConfigError if the accounts are lost and the registry has
// no copy.
void restore_files(const std::filesystem::path& output_directory, const Registry& registry, bool replaces_secrets,
                   std::vector<std::string>& warnings);

// Returns the current content for Registry::files.
std::map<std::string, std::string> collect_files(const std::filesystem::path& output_directory,
                                                 const NetworkMap& network);

// The gateways' copies outlive the workstation. Calls `record_change` before it changes the content of one.
void write_gateway_copies(const std::filesystem::path& output_directory, Registry registry,
                          const std::string& sites_text, const NetworkMap& network,
                          const std::function<void(NodeId)>& record_change);

}  // namespace ridgeline
