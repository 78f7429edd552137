// The values that node configuration files share with the files of site planning.
#pragma once

#include <toml++/toml.h>

#include "config/node_config.h"

namespace ridgeline {

// Parses a file that only its owner may access. The ConfigError quotes none of its text.
TomlTable parse_secret_file(const std::filesystem::path& path);

// These throw ConfigError.
Key read_key(const TomlTable& table, std::string_view key);
NodeId read_node_id(const TomlTable& table, std::string_view key);
MapSite read_map_site(const TomlTable& table);
// Appends the [[token]] and [[user]] entries of `table` to `directory`.
void read_accounts(const TomlTable& table, HttpDirectory& directory);
// Absent keys keep their value in the output argument.
void read_spool_quota(const TomlTable& table, std::uint64_t& quota_bytes);
void read_http_settings(const TomlTable& table, HttpConfig& http);
void read_archive_settings(const TomlTable& table, ArchiveConfig& archive);

std::string format_key(const Key& key);
toml::table make_map_site_table(const MapSite& site);
std::string format_table(const toml::table& table);

}  // namespace ridgeline
