// The provisioned files that are not a node's: accounts, the node list, and what the clients read.
#pragma once

#include "planning/network_map.h"

namespace ridgeline {

// Relative to the output directory.
inline constexpr const char* kAccountsFile = "accounts.toml";
inline constexpr const char* kNodeListFile = "nodes.csv";
inline constexpr const char* kTrustedCertificatesFile = "gateways.pem";

// The generated tokens and passwords, relative to the output directory.
std::vector<std::string> list_token_files();

// Returns the entries of accounts.toml and the generated tokens. Creates each of these files that is absent.
// Throws ConfigError.
HttpDirectory prepare_accounts(const std::filesystem::path& output_directory);

// Requires prepare_accounts(). `certificates` is empty unless the gateways' certificates are self-signed.
void write_client_files(const std::filesystem::path& output_directory, const Plan& plan, const NetworkMap& network,
                        const std::string& certificates);

}  // namespace ridgeline
