// Makes a restored registry.toml, of any age, safe to provision from. docs/deployment.md has the procedure.
#pragma once

#include "planning/network_map.h"
#include "planning/registry.h"

namespace ridgeline {

// Returns the newest of registry.toml and the gateways' copies, or a new registry for an unused directory. Throws
// ConfigError if the result could give a node's number to another site of `plan`.
Registry open_registry(const std::filesystem::path& output_directory, const Plan& plan,
                       std::vector<std::string>& warnings);

// Writes the lost ones of `registry.files`. With `replaces_secrets`, only the accounts. Throws ConfigError if the
// accounts are lost and the registry has no copy.
void restore_files(const std::filesystem::path& output_directory, const Registry& registry, bool replaces_secrets,
                   std::vector<std::string>& warnings);

// Returns the current content for Registry::files.
std::map<std::string, std::string> collect_files(const std::filesystem::path& output_directory,
                                                 const NetworkMap& network);

// Every change of an identity, a key or an account reaches the gateways, so their copies outlive the workstation.
void write_gateway_copies(const std::filesystem::path& output_directory, Registry registry, const NetworkMap& network);

}  // namespace ridgeline
