// A node's configuration file and keys file. docs/configuration.md describes every key.
#pragma once

#include <filesystem>

#include "archive/archive_node.h"
#include "camera/camera.h"
#include "config/http_config.h"
#include "management/node_config_text.h"
#include "media/synthetic_source.h"
#include "runtime/socket_address.h"
#include "runtime/toml_table.h"
#include "steering/steering_config.h"

namespace ridgeline {

inline constexpr std::string_view kSyntheticSourceName = "synthetic";

struct RadioConfig {
  SocketAddress listen_address;
  AddressBook neighbors;
};

struct WiredConfig {
  SocketAddress listen_address;
  // Every other gateway and archive node.
  AddressBook peers;
  Key key{};
  // See TcpNetworkConfig.
  bool always_encrypts = false;
  // The gateways and archive nodes that are gone. Their numbers are not reused.
  std::set<NodeId> retired;
  // The loader derives `retired_nodes`.
  archive::PlacementConfig placement;
};

struct VideoConfig {
  // kSyntheticSourceName, the path of a file, or an RTSP URL.
  std::string source;
  // A file or an RTSP URL with the credentials and the certificate of `source`. Empty for no substream.
  std::string substream_source;
  std::string user;
  std::string password;
  std::string certificate_sha256;
  SyntheticSourceConfig synthetic;
  // The bitrate of the synthetic source's substream over that of its main stream. 0 for no substream.
  double synthetic_substream_ratio = 0;
};

// The fields that the node's role does not use keep their defaults.
inline constexpr std::int64_t kMaxKeyEpoch = std::int64_t{1} << 31;

struct NodeConfig {
  NodeId id;

  // Relays, cameras and gateways.
  MeshConfig mesh;
  RadioConfig radio;
  // A gateway without a radio. Of the two fields above, it has only mesh.position.
  bool is_viewer_gateway = false;
  // Relays and cameras. Empty for an unmanaged node.
  std::optional<Key> management_key;
  // With these and a data directory, they take their files and programs from the gateways.
  std::optional<Key> signing_public_key;
  std::optional<Key> provisioning_key;
  // The node refuses tickets with keys of an earlier epoch.
  std::uint32_t key_epoch = 0;
  // Optional for relays and gateways.
  std::filesystem::path data_directory;
  // Gateways and archive nodes.
  WiredConfig wired;

  // Cameras.
  VideoConfig video;
  std::optional<SteeringConfig> steering;
  Key camera_key{};
  std::uint64_t spool_quota_bytes = CameraConfig{}.spool_quota_bytes;
  ReserveConfig reserve;
  // Gateways. The loader derives http.session_key.
  std::map<CameraId, Key> camera_keys;
  // Every management_key is derived from it.
  std::optional<Key> management_secret;
  // Of the management keys that have been replaced.
  std::map<NodeId, std::uint32_t> key_generations;
  HttpConfig http;
  // Holds the sites of http.directory in place of node.toml, unless it is empty.
  std::filesystem::path sites_file;
  // Archive nodes. The loader derives archive_count, index_path and placement.
  ArchiveConfig archive;

  [[nodiscard]] bool has_radio() const { return ridgeline::has_radio(id.role) && !is_viewer_gateway; }
  // Counts this node, its wired peers and the retired nodes.
  [[nodiscard]] std::uint32_t count_wired_nodes(Role role) const;
};

// The archive's index, inside the data directory. It is the only file there that is modified in place.
inline constexpr std::string_view kArchiveIndexFileName = "index.sqlite";

// Reads the file and the keys file that it names. Throws ConfigError, which names the file, line and key.
NodeConfig load_node_config(const std::filesystem::path& path);
// Its two steps. `path` names node.toml in errors, and is the base of its relative paths.
NodeConfigText read_node_config_text(const std::filesystem::path& path);
NodeConfig parse_node_config(const NodeConfigText& text, const std::filesystem::path& path);

NodeConfigText format_node_config(const NodeConfig& config);
// The content of NodeConfig::sites_file.
std::string format_sites(const HttpDirectory& directory);
// For the end of the keys of a configuration that has no camera_keys.
std::string format_camera_keys(const std::map<CameraId, Key>& camera_keys);

// Returns the changed keys that take effect only on a restart, such as "video.source". Invalid TOML gives "node".
std::vector<std::string> list_restart_keys(const NodeConfigText& before, const NodeConfigText& after);

// The same without the mesh key. A node can reload any such key, though its neighbors may then refuse its frames.
std::vector<std::string> list_unreloadable_keys(const NodeConfigText& before, const NodeConfigText& after);

// Whether a key, password or account of `before` is changed or absent in `after`.
bool has_revocation(const NodeConfigText& before, const NodeConfigText& after);
// Whether `after` lacks a radio neighbor of `before`, or has it at another address.
bool has_dropped_neighbor(const NodeConfigText& before, const NodeConfigText& after);

// Writes DIRECTORY/node.toml and the owner-only DIRECTORY/keys.toml, and returns the path of the former. A relative
// path in `config` is relative to `directory`. Throws std::system_error.
std::filesystem::path write_node_config(const std::filesystem::path& directory, const NodeConfig& config);

// Reads the [reserve] table of a configuration file, the settings or a scenario. Absent keys keep their value in
// `config`.
ReserveConfig read_reserve_config(const TomlTable& table, ReserveConfig config = {});
// Reads the [protocol] table of a configuration file or a scenario. Absent keys keep their value in `options`.
ProtocolOptions read_protocol_options(const TomlTable& table, ProtocolOptions options = {});

}  // namespace ridgeline
