#include "config/node_config.h"

#include <fmt/format.h>
#include <sodium/utils.h>

#include <algorithm>

#include "config/config_fields.h"
#include "config/placement_config.h"
#include "runtime/text_file.h"

namespace ridgeline {
namespace {

namespace fs = std::filesystem;

constexpr double kMaxCoordinateMetres = 2e7;
constexpr double kBytesPerMebibyte = 1 << 20;
constexpr double kSecondsPerDay = 86'400;

std::string get_string(const TomlTable& table, std::string_view key) {
  return table.require(key, table.find_string(key));
}

double get_number(const TomlTable& table, std::string_view key, double min, double max) {
  return table.require(key, table.find_number(key, min, max));
}

void read_mebibytes(const TomlTable& table, std::string_view key, double min, double max, std::uint64_t& size_bytes) {
  if (const auto value = table.find_number(key, min, max)) size_bytes = std::llround(*value * kBytesPerMebibyte);
}

NodeId convert_node_id(const TomlTable& table, std::string_view key, std::string_view text) {
  const std::optional<NodeId> id = parse_node_id(text);
  if (!id || id->role == Role::kViewer || id->index > (id->role == Role::kGateway ? kMaxGatewayIndex : kMaxNodeIndex)) {
    table.throw_error(key, fmt::format(R"(must name a node, such as "relay:17" or "gateway:0", got "{}")", text));
  }
  return *id;
}

SocketAddress read_address(const TomlTable& table, std::string_view key) {
  const std::string text = get_string(table, key);
  const std::optional<SocketAddress> address = SocketAddress::parse(text);
  if (!address || address->get_port() == 0) {
    table.throw_error(
        key, fmt::format(R"(must be an IP address and a port, such as "192.0.2.1:7400", outside fe80::/10, got "{}")",
                         text));
  }
  return *address;
}

AddressBook read_address_book(const TomlTable& table, NodeId own_id, std::initializer_list<Role> roles) {
  AddressBook addresses;
  for (const std::string& key : table.list_keys()) {
    const NodeId id = convert_node_id(table, key, key);
    if (id == own_id) table.throw_error(key, "is this node itself");
    if (std::ranges::count(roles, id.role) == 0) table.throw_error(key, "has a role that is not on this network");
    addresses[id] = read_address(table, key);
  }
  return addresses;
}

// Only a string will do: an unquoted 1.50 or 1_000 would be read as another text. The error omits the value.
std::string read_credential(const TomlTable& keys, std::string_view key) try {
  return keys.find_string(key).value_or("");
} catch (const ConfigError&) {
  keys.throw_error(key, "must be in quotes");
}

Position read_position(const TomlTable& table) {
  const auto [x_m, y_m] =
      table.require("position_m", table.find_pair("position_m", -kMaxCoordinateMetres, kMaxCoordinateMetres));
  return {x_m, y_m};
}

void read_radio(const TomlTable& root, const TomlTable& keys, NodeConfig& config) {
  const TomlTable table = root.get_table("radio");
  config.radio.listen_address = read_address(table, "listen");
  config.mesh = {read_position(table), read_key(keys, "mesh_key"), read_protocol_options(root.get_table("protocol"))};
  if (keys.has_key("accepted_mesh_key")) config.mesh.accepted_mesh_key = read_key(keys, "accepted_mesh_key");
  if (const auto rate = table.find_number("rate_mbit_s", 0.001, 1e7))
    config.mesh.max_rate = {std::llround(*rate * 1e6)};

  const TomlTable neighbors = table.get_table("neighbors");
  config.radio.neighbors = read_address_book(neighbors, config.id, {Role::kRelay, Role::kCamera, Role::kGateway});
  for (const auto& [id, address] : config.radio.neighbors) {
    if (address.get_family() == config.radio.listen_address.get_family()) continue;
    neighbors.throw_error(to_string(id), "must have the same IP version as radio.listen");
  }
}

void read_wired(const TomlTable& root, const TomlTable& keys, NodeConfig& config) {
  const TomlTable table = root.get_table("wired");
  const TomlTable peers = table.get_table("peers");
  config.wired = {.listen_address = read_address(table, "listen"),
                  .peers = read_address_book(peers, config.id, {Role::kGateway, Role::kArchive}),
                  .key = read_key(keys, "wired_key"),
                  .always_encrypts = table.find_bool("always_encrypt").value_or(false),
                  .placement = read_placement(root)};
  for (const std::string& text : table.find_strings("retired").value_or(std::vector<std::string>{})) {
    const NodeId id = convert_node_id(table, "retired", text);
    if (!is_wired(id.role) || id == config.id || config.wired.peers.contains(id)) {
      table.throw_error("retired",
                        fmt::format(R"(must name gateways or archive nodes that are not in use, got "{}")", text));
    }
    config.wired.retired.insert(id);
    if (id.role == Role::kArchive) config.wired.placement.retired_nodes.insert(id.index);
  }
  for (const Role role : {Role::kGateway, Role::kArchive}) {
    for (NodeId id{role, 0}; id.index < config.count_wired_nodes(role); ++id.index) {
      if (id == config.id || config.wired.peers.contains(id) || config.wired.retired.contains(id)) continue;
      peers.throw_error(to_string(id), "is required, because gateways and archive nodes are numbered from 0");
    }
  }
  try {
    archive::Placement(config.count_wired_nodes(Role::kArchive), config.wired.placement);
  } catch (const ConfigError& error) {
    root.throw_error("placement", fmt::format("is invalid: {}", error.what()));
  }
}

SyntheticSourceConfig read_synthetic_source(const TomlTable& table) {
  SyntheticSourceConfig source;
  source.seed = table.find_integer("seed", 0, std::numeric_limits<std::int64_t>::max()).value_or(0);
  if (const auto rate = table.find_number("bitrate_kbit_s", 0.001, 1e7)) source.bitrate = {std::llround(*rate * 1e3)};
  source.frame_rate = table.find_number("frame_rate", 0.1, 240).value_or(source.frame_rate);
  if (const auto seconds = table.find_number("gop_s", 0.01, 600)) source.gop_duration = from_seconds(*seconds);
  source.keyframe_phase =
      table.find_number("keyframe_phase", 0, std::nextafter(1.0, 0.0)).value_or(source.keyframe_phase);
  return source;
}

// Returns a URL, the resolved path of a file, or an empty string if `key` is absent.
std::string read_video_location(const TomlTable& table, std::string_view key) {
  const std::optional<std::string> text = table.find_string(key);
  return text && text->find("://") == std::string::npos ? table.find_path(key)->string() : text.value_or("");
}

std::optional<SteeringConfig> read_steering(const TomlTable& root) {
  if (!root.has_key("steering")) return std::nullopt;
  const TomlTable table = root.get_table("steering");
  const auto get_number = [&](std::string_view key, double min, double max) {
    return table.require(key, table.find_number(key, min, max));
  };
  const auto find_range = [&](std::string_view key, double limit) {
    const std::optional<TomlTable::Pair> range = table.find_pair(key, -limit, limit);
    if (range && range->front() == range->back()) table.throw_error(key, "must have two different angles");
    return range;
  };
  return SteeringConfig{
      get_string(table, "onvif_url"),
      {.bearing_deg = get_number("bearing_deg", 0, 360),
       .pan_range_deg = find_range("pan_range_deg", kMaxPanDeg).value_or(PtzCalibration{}.pan_range_deg),
       .tilt_range_deg = table.require("tilt_range_deg", find_range("tilt_range_deg", kMaxTiltDeg)),
       .field_of_view_deg = get_number("field_of_view_deg", 1, kMaxSteerableFieldDeg),
       .optical_zoom = get_number("optical_zoom", 1, kMaxOpticalZoom)},
      table.find_string("onvif_profile").value_or("")};
}

void read_camera(const TomlTable& root, const TomlTable& keys, NodeConfig& config) {
  config.camera_key = read_key(keys, "camera_key");
  config.steering = read_steering(root);
  config.reserve = read_reserve_config(root.get_table("reserve"));
  const TomlTable table = root.get_table("video");
  read_spool_quota(table, config.spool_quota_bytes);
  VideoConfig& video = config.video;
  video.source = get_string(table, "source");
  if (video.source == kSyntheticSourceName) {
    video.synthetic = read_synthetic_source(table);
    video.synthetic_substream_ratio = table.find_number("substream_ratio", 0, 1).value_or(0);
  } else if (video.source != kPanoramaSourceName) {
    video.source = read_video_location(table, "source");
    video.substream_source = read_video_location(table, "substream_source");
  }
  // Only RTSP uses these, but a trial with another source must not require their removal.
  video.user = read_credential(keys, "video_user");
  video.password = read_credential(keys, "video_password");
  video.certificate_sha256 = table.find_string("certificate_sha256").value_or("");
}

AccessRole read_access_role(const TomlTable& table) {
  const std::string text = table.find_string("role").value_or("viewer");
  const auto* const name = std::ranges::find(kAccessRoleNames, text);
  if (name == kAccessRoleNames.end()) table.throw_error("role", R"(must be "viewer", "detector" or "operator")");
  return static_cast<AccessRole>(name - kAccessRoleNames.begin());
}

void read_sites(const TomlTable& root, HttpDirectory& directory) {
  for (const TomlTable& table : root.get_tables("site")) directory.sites.push_back(read_map_site(table));
  const TomlTable site_ids = root.get_table("site_ids");
  for (const std::string& key : site_ids.list_keys()) {
    directory.site_ids[convert_node_id(site_ids, key, key)] = get_string(site_ids, key);
  }
}

HttpDirectory read_http_directory(const TomlTable& root, const TomlTable& keys) {
  HttpDirectory directory;
  directory.gateway_urls = root.get_table("http").find_strings("gateway_urls").value_or(directory.gateway_urls);
  read_accounts(keys, directory);
  read_sites(root, directory);
  if (const std::optional<fs::path> path = root.find_path("sites_file")) {
    const TomlTable sites = TomlTable::parse_file(*path);
    read_sites(sites, directory);
    sites.reject_unknown_keys();
  }
  return directory;
}

void read_gateway(const TomlTable& root, const TomlTable& keys, NodeConfig& config) {
  HttpConfig& http = config.http;
  const TomlTable table = root.get_table("http");
  if (table.has_key("listen")) {
    const SocketAddress address = read_address(table, "listen");
    http.bind_address = address.format_host();
    http.port = address.get_port();
  }
  http.tls_certificate_file = table.find_path("tls_certificate_file").value_or("");
  http.tls_private_key_file = table.find_path("tls_private_key_file").value_or("");
  http.console_directory = table.find_path("console_directory").value_or("");
  read_http_settings(table, http);
  http.data_directory = config.data_directory = root.find_path("data_directory").value_or("");
  http.session_key = config.wired.key;
  http.directory = read_http_directory(root, keys);

  if (keys.has_key("management_secret")) config.management_secret = read_key(keys, "management_secret");
  const TomlTable generations = root.get_table("key_generations");
  for (const std::string& key : generations.list_keys())
    config.key_generations[convert_node_id(generations, key, key)] = *generations.find_integer(key, 0, 1 << 30);
  const TomlTable camera_keys = keys.get_table("camera_keys");
  for (const std::string& key : camera_keys.list_keys()) {
    const NodeId id = convert_node_id(camera_keys, key, key);
    if (id.role != Role::kCamera) camera_keys.throw_error(key, "must name a camera");
    config.camera_keys[id.index] = read_key(camera_keys, key);
  }
}

void read_archive(const TomlTable& root, NodeConfig& config) {
  ArchiveConfig& archive = config.archive;
  read_archive_settings(root.get_table("archive"), archive);
  archive.archive_count = config.count_wired_nodes(Role::kArchive);
  archive.placement = config.wired.placement;
  archive.index_path = config.data_directory / kArchiveIndexFileName;
}

std::string read_secret_file(const fs::path& path) {
  std::error_code status_error;
  const fs::perms permissions = fs::status(path, status_error).permissions();
  if (!status_error && (permissions & (fs::perms::group_all | fs::perms::others_all)) != fs::perms::none) {
    throw ConfigError(fmt::format("{0}: other users have access to this keys file (mode {1:04o}); run: chmod 600 {0}",
                                  path.string(), static_cast<unsigned>(permissions)));
  }
  return read_text_file(path);
}

TomlTable parse_secret_text(std::string_view text, const fs::path& path) {
  try {
    return TomlTable::parse_text(text, path, true);
  } catch (const ConfigError& error) {
    // The parser's description follows "FILE:LINE", and can quote a secret.
    const std::string_view message = error.what();
    throw ConfigError(fmt::format(R"({}: invalid TOML; expected KEY = "VALUE", with each KEY once)",
                                  message.substr(0, message.find(": ", path.native().size()))));
  }
}

fs::path find_keys_path(const TomlTable& root) {
  return root.find_path("keys_file").value_or(root.get_file_path().parent_path() / "keys.toml");
}

}  // namespace

TomlTable parse_secret_file(const fs::path& path) { return parse_secret_text(read_secret_file(path), path); }

Key read_key(const TomlTable& table, std::string_view key) {
  if (!table.has_key(key)) table.throw_error(key, "is required");
  const std::string text = read_credential(table, key);
  Key bytes{};
  if (text.size() != 2 * bytes.size() ||
      sodium_hex2bin(bytes.data(), bytes.size(), text.data(), text.size(), nullptr, nullptr, nullptr) != 0) {
    table.throw_error(key, "must be 64 hexadecimal digits");
  }
  return bytes;
}

NodeId read_node_id(const TomlTable& table, std::string_view key) {
  return convert_node_id(table, key, get_string(table, key));
}

MapSite read_map_site(const TomlTable& table) {
  const NodeId id = read_node_id(table, "node");
  const std::optional<std::int64_t> realignment_s = table.find_integer("realigned_unix_s", 0, std::int64_t{1} << 36);
  return {.id = id,
          .name = table.find_string("name").value_or(to_string(id)),
          .latitude_deg = get_number(table, "latitude", -90, 90),
          .longitude_deg = get_number(table, "longitude", -180, 180),
          .bearing_deg = table.find_number("bearing_deg", 0, 360),
          .field_of_view_deg = table.find_number("field_of_view_deg", 0, 360),
          .realignment_time = realignment_s ? std::optional(UtcTime(*realignment_s * 1s)) : std::nullopt,
          .is_steerable = table.find_bool("steerable").value_or(false)};
}

void read_accounts(const TomlTable& table, HttpDirectory& directory) {
  for (const TomlTable& entry : table.get_tables("token")) {
    directory.tokens.push_back({get_string(entry, "name"), read_access_role(entry), get_string(entry, "token_hash")});
  }
  for (const TomlTable& entry : table.get_tables("user")) {
    directory.users.push_back({get_string(entry, "name"), read_access_role(entry), get_string(entry, "password_hash")});
  }
  for (const TomlTable& entry : table.get_tables("webhook")) {
    directory.webhooks.push_back(
        {get_string(entry, "url"), get_string(entry, "secret"), entry.find_bool("unconfirmed").value_or(false)});
  }
}

ReserveConfig read_reserve_config(const TomlTable& table, ReserveConfig config) {
  config.hours_left = table.find_number("hours_left", 0, 240).value_or(config.hours_left);
  config.percent = table.find_number("percent", 0, 80).value_or(config.percent);
  const auto read_duration = [&](std::string_view key, double max_s, Duration& duration) {
    if (const auto seconds = table.find_number(key, 2, max_s)) duration = from_seconds(*seconds);
  };
  read_duration("still_interval_s", 43'200, config.still_interval);
  read_duration("linger_s", 86'400, config.linger);
  read_duration("boot_timeout_s", 900, config.boot_timeout);
  return config;
}

void read_spool_quota(const TomlTable& table, std::uint64_t& quota_bytes) {
  read_mebibytes(table, "spool_quota_mib", 1, 1e9, quota_bytes);
}

void read_http_settings(const TomlTable& table, HttpConfig& http) {
  http.io_thread_count = table.find_integer("thread_count", 1, 256).value_or(http.io_thread_count);
  if (const auto rate = table.find_number("uplink_mbit_s", 1, 1e6)) {
    http.limits.uplink_rate = DataRate{std::llround(*rate * 1e6)};
  }
  http.limits.max_connection_count =
      table.find_integer("max_connection_count", 1, 1'000'000).value_or(http.limits.max_connection_count);
  http.limits.max_connections_per_address =
      table.find_integer("max_connections_per_address", 1, 1'000'000).value_or(http.limits.max_connections_per_address);
}

void read_archive_settings(const TomlTable& table, ArchiveConfig& archive) {
  if (const auto days =
          table.find_number("retention_days", to_seconds(archive::kMinRetention) / kSecondsPerDay, 36'500)) {
    archive.retention = from_seconds(*days * kSecondsPerDay);
  }
  read_mebibytes(table, "quota_mib", 0, 1e12, archive.quota_bytes);
  if (archive.quota_bytes != 0) {
    read_mebibytes(table, "quota_mib", archive::kMinQuotaBytes / kBytesPerMebibyte, 1e12, archive.quota_bytes);
  }
  read_mebibytes(table, "segment_mib", archive::kMinSegmentBytes / kBytesPerMebibyte, 1e6, archive.segment_bytes);
  archive.disks = table.find_strings("disks").value_or(archive.disks);
  std::set<fs::path> directories{"."};
  for (const std::string& disk : archive.disks) {
    if (disk.empty() || !directories.insert((fs::path(disk) / "").lexically_normal()).second)
      table.throw_error("disks",
                        fmt::format("must list distinct directories other than data_directory, got \"{}\"", disk));
  }
}

std::uint32_t NodeConfig::count_wired_nodes(Role role) const {
  const auto has_role = [&](const auto& entry) { return entry.first.role == role; };
  return std::ranges::count_if(wired.peers, has_role) + std::ranges::count(wired.retired, role, &NodeId::role) +
         (id.role == role ? 1 : 0);
}

ProtocolOptions read_protocol_options(const TomlTable& table, ProtocolOptions options) {
  for (const std::string& key : table.list_keys()) {
    if (key == "link_retry_limit") {
      options.link_retry_limit = static_cast<int>(*table.find_integer(key, -1, 255));
      continue;
    }
    const std::string& value = options.switches[key] = *table.find_scalar_text(key);
    try {
      validate_protocol_switch(key, value);
    } catch (const ConfigError& error) {
      throw ConfigError(fmt::format("{}: {}", table.describe_key(key), error.what()));
    }
  }
  return options;
}

NodeConfig load_node_config(const fs::path& path) { return parse_node_config(read_node_config_text(path), path); }

NodeConfigText read_node_config_text(const fs::path& path) {
  const std::string text = read_text_file(path);
  const TomlTable root = TomlTable::parse_text(text, path);
  // Any other TOML file gets this error, rather than one about a missing keys file.
  read_node_id(root, "node");
  return {text, read_secret_file(find_keys_path(root))};
}

NodeConfig parse_node_config(const NodeConfigText& text, const fs::path& path) {
  const TomlTable root = TomlTable::parse_text(text.node, path);
  NodeConfig config{.id = read_node_id(root, "node")};
  const TomlTable keys = parse_secret_text(text.keys, find_keys_path(root));
  const Role role = config.id.role;
  if (role == Role::kCamera || role == Role::kArchive) {
    config.data_directory = root.require("data_directory", root.find_path("data_directory"));
  }
  if (role == Role::kRelay) config.data_directory = root.find_path("data_directory").value_or("");
  config.is_viewer_gateway = role == Role::kGateway && root.has_key("viewer_gateway");
  if (config.is_viewer_gateway) {
    if (root.has_key("radio")) root.throw_error("radio", "conflicts with [viewer_gateway], which has no radio");
    config.mesh.position = read_position(root.get_table("viewer_gateway"));
  }
  if (config.has_radio()) read_radio(root, keys, config);
  if (!is_wired(role) && keys.has_key("management_key")) config.management_key = read_key(keys, "management_key");
  if (!is_wired(role) && keys.has_key("signing_public_key"))
    config.signing_public_key = read_key(keys, "signing_public_key");
  if (!is_wired(role) && keys.has_key("provisioning_key")) config.provisioning_key = read_key(keys, "provisioning_key");
  if (!is_wired(role)) config.key_epoch = keys.find_integer("key_epoch", 0, kMaxKeyEpoch).value_or(0);
  if (is_wired(role)) read_wired(root, keys, config);
  if (role == Role::kCamera) read_camera(root, keys, config);
  if (role == Role::kGateway) read_gateway(root, keys, config);
  if (role == Role::kArchive) read_archive(root, config);
  root.reject_unknown_keys();
  keys.reject_unknown_keys();
  return config;
}

}  // namespace ridgeline
