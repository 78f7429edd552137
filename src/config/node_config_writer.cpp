#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <sstream>

#include "config/config_fields.h"
#include "config/placement_config.h"
#include "runtime/text_file.h"

namespace ridgeline {
namespace {

// The two documents that are being built.
struct ConfigFiles {
  toml::table root;
  toml::table keys;
};

double to_mebibytes(std::uint64_t size_bytes) { return static_cast<double>(size_bytes) / (1 << 20); }

toml::table make_address_table(const AddressBook& addresses) {
  toml::table table;
  for (const auto& [id, address] : addresses) table.insert(to_string(id), to_string(address));
  return table;
}

void add_radio(const NodeConfig& config, ConfigFiles& files) {
  toml::table radio{{"listen", to_string(config.radio.listen_address)},
                    {"position_m", toml::array{config.mesh.position.x_m, config.mesh.position.y_m}},
                    {"neighbors", make_address_table(config.radio.neighbors)}};
  if (const auto rate = config.mesh.max_rate)
    radio.insert("rate_mbit_s", static_cast<double>(rate->bits_per_second) / 1e6);
  files.root.insert("radio", std::move(radio));
  toml::table protocol{{"link_retry_limit", config.mesh.protocol.link_retry_limit}};
  for (const auto& [name, value] : config.mesh.protocol.switches) protocol.insert(name, value);
  files.root.insert("protocol", std::move(protocol));
  files.keys.insert("mesh_key", format_key(config.mesh.mesh_key));
  if (const auto& key = config.mesh.accepted_mesh_key) files.keys.insert("accepted_mesh_key", format_key(*key));
}

void add_wired(const WiredConfig& wired, ConfigFiles& files) {
  files.root.insert("wired", toml::table{{"listen", to_string(wired.listen_address)},
                                         {"always_encrypt", wired.always_encrypts},
                                         {"peers", make_address_table(wired.peers)}});
  toml::array retired;
  for (const NodeId id : wired.retired) retired.push_back(to_string(id));
  if (!retired.empty()) files.root["wired"].as_table()->insert("retired", std::move(retired));
  add_placement(wired.placement, files.root);
  files.keys.insert("wired_key", format_key(wired.key));
}

toml::table make_steering_table(const SteeringConfig& steering) {
  const PtzCalibration& calibration = steering.calibration;
  toml::table table{{"onvif_url", steering.onvif_url},
                    {"bearing_deg", calibration.bearing_deg},
                    {"pan_range_deg", toml::array{calibration.pan_range_deg[0], calibration.pan_range_deg[1]}},
                    {"tilt_range_deg", toml::array{calibration.tilt_range_deg[0], calibration.tilt_range_deg[1]}},
                    {"field_of_view_deg", calibration.field_of_view_deg},
                    {"optical_zoom", calibration.optical_zoom}};
  if (!steering.onvif_profile.empty()) table.insert("onvif_profile", steering.onvif_profile);
  return table;
}

void add_camera(const NodeConfig& config, ConfigFiles& files) {
  const VideoConfig& video = config.video;
  toml::table table;
  if (config.spool_quota_bytes != kNoSpoolQuota)
    table.insert("spool_quota_mib", to_mebibytes(config.spool_quota_bytes));
  if (!video.source.empty()) table.insert("source", video.source);
  if (!video.substream_source.empty()) table.insert("substream_source", video.substream_source);
  if (video.source == kSyntheticSourceName) {
    // TOML integers are signed.
    table.insert("seed", static_cast<std::int64_t>(video.synthetic.seed & std::numeric_limits<std::int64_t>::max()));
    table.insert("bitrate_kbit_s", static_cast<double>(video.synthetic.bitrate.bits_per_second) / 1e3);
    table.insert("frame_rate", video.synthetic.frame_rate);
    table.insert("gop_s", to_seconds(video.synthetic.gop_duration));
    table.insert("keyframe_phase", video.synthetic.keyframe_phase);
    table.insert("substream_ratio", video.synthetic_substream_ratio);
  }
  if (!video.certificate_sha256.empty()) table.insert("certificate_sha256", video.certificate_sha256);
  files.root.insert("video", std::move(table));
  if (config.steering) files.root.insert("steering", make_steering_table(*config.steering));
  if (const ReserveConfig& reserve = config.reserve; reserve != ReserveConfig{}) {
    files.root.insert("reserve", toml::table{{"hours_left", reserve.hours_left},
                                             {"percent", reserve.percent},
                                             {"still_interval_s", to_seconds(reserve.still_interval)},
                                             {"linger_s", to_seconds(reserve.linger)},
                                             {"boot_timeout_s", to_seconds(reserve.boot_timeout)}});
  }
  files.keys.insert("camera_key", format_key(config.camera_key));
  if (!video.user.empty()) files.keys.insert("video_user", video.user);
  if (!video.password.empty()) files.keys.insert("video_password", video.password);
}

toml::table make_account_table(const std::string& name, AccessRole role, const char* hash_key,
                               const std::string& hash) {
  return toml::table{{"name", name}, {"role", kAccessRoleNames.at(static_cast<std::size_t>(role))}, {hash_key, hash}};
}

void append_table(toml::table& parent, std::string_view key, toml::table table) {
  parent.emplace<toml::array>(key).first->second.as_array()->push_back(std::move(table));
}

void add_accounts(const HttpDirectory& directory, ConfigFiles& files) {
  for (const ApiToken& token : directory.tokens) {
    append_table(files.keys, "token", make_account_table(token.name, token.role, "token_hash", token.token_hash));
  }
  for (const UserAccount& user : directory.users) {
    append_table(files.keys, "user", make_account_table(user.name, user.role, "password_hash", user.password_hash));
  }
  for (const auto& [url, secret, includes_unconfirmed] : directory.webhooks)
    append_table(files.keys, "webhook",
                 toml::table{{"url", url}, {"secret", secret}, {"unconfirmed", includes_unconfirmed}});
}

void add_gateway(const NodeConfig& config, ConfigFiles& files) {
  const HttpConfig& http = config.http;
  const bool is_ipv6 = http.bind_address.find(':') != std::string::npos;
  toml::array urls;
  for (const std::string& url : http.directory.gateway_urls) urls.push_back(url);
  toml::table table{{"listen", fmt::format(fmt::runtime(is_ipv6 ? "[{}]:{}" : "{}:{}"), http.bind_address, http.port)},
                    {"thread_count", static_cast<std::int64_t>(http.io_thread_count)},
                    {"max_connection_count", static_cast<std::int64_t>(http.limits.max_connection_count)},
                    {"max_connections_per_address", static_cast<std::int64_t>(http.limits.max_connections_per_address)},
                    {"gateway_urls", std::move(urls)}};
  for (const auto& [key, path] : {std::pair{"tls_certificate_file", http.tls_certificate_file},
                                  {"tls_private_key_file", http.tls_private_key_file},
                                  {"console_directory", http.console_directory}}) {
    if (!path.empty()) table.insert(key, path.string());
  }
  if (const std::int64_t rate = http.limits.uplink_rate.bits_per_second; rate > 0) {
    table.insert("uplink_mbit_s", static_cast<double>(rate) / 1e6);
  }
  files.root.insert("http", std::move(table));
  add_accounts(http.directory, files);
  toml::table generations;
  for (const auto& [id, generation] : config.key_generations) generations.insert(to_string(id), generation);
  if (!generations.empty()) files.root.insert("key_generations", std::move(generations));
  if (!config.sites_file.empty()) files.root.insert("sites_file", config.sites_file.string());
}

void add_archive(const ArchiveConfig& archive, ConfigFiles& files) {
  toml::table table{{"retention_days", to_seconds(archive.retention) / to_seconds(24h)},
                    {"quota_mib", to_mebibytes(archive.quota_bytes)},
                    {"segment_mib", to_mebibytes(archive.segment_bytes)}};
  toml::array disks;
  for (const std::string& disk : archive.disks) disks.push_back(disk);
  if (!disks.empty()) table.insert("disks", std::move(disks));
  files.root.insert("archive", std::move(table));
}

std::string format_value(toml::node_view<const toml::node> value) {
  std::ostringstream text;
  text << value;
  return text.str();
}

// Adds the dotted name of each value that differs between the tables, and that SIGHUP does not apply.
void collect_changed_keys(const toml::table& before, const toml::table& after, const std::string& prefix,
                          std::set<std::string>& names) {
  static const std::set<std::string> kReloadedKeys{
      "accepted_mesh_key", "radio.neighbors", "camera_keys",      "token", "user", "webhook", "site", "site_ids",
      "sites_file",        "key_generations", "http.gateway_urls"};
  for (const toml::table* table : {&before, &after}) {
    for (const auto& [key, value] : *table) {
      const std::string name = prefix + std::string(key.str());
      if (kReloadedKeys.contains(name)) continue;
      const auto old_value = before[key];
      const auto new_value = after[key];
      if (old_value.is_table() && new_value.is_table()) {
        if (table == &before) collect_changed_keys(*old_value.as_table(), *new_value.as_table(), name + ".", names);
      } else if (!old_value || !new_value ||
                 (prefix != "wired.peers." && format_value(old_value) != format_value(new_value))) {
        names.insert(name);
      }
    }
  }
}

bool contains_all_values(const toml::table& table, const toml::table& expected) {
  return std::all_of(expected.begin(), expected.end(), [&](const auto& entry) {
    const auto& [key, value] = entry;
    const auto actual = table[key];
    if (value.is_table())
      return contains_all_values(actual.is_table() ? *actual.as_table() : toml::table{}, *value.as_table());
    if (!value.is_array()) return format_value(actual) == format_value(toml::node_view(value));
    std::set<std::string> elements;
    if (actual.is_array()) {
      for (const toml::node& element : *actual.as_array()) elements.insert(format_value(toml::node_view(element)));
    }
    return std::ranges::all_of(*value.as_array(), [&](const toml::node& element) {
      return elements.contains(format_value(toml::node_view(element)));
    });
  });
}

}  // namespace

std::string format_key(const Key& key) { return fmt::format("{:02x}", fmt::join(key, "")); }

toml::table make_map_site_table(const MapSite& site) {
  toml::table table{{"node", to_string(site.id)},
                    {"name", site.name},
                    {"latitude", site.latitude_deg},
                    {"longitude", site.longitude_deg}};
  if (site.bearing_deg) table.insert("bearing_deg", *site.bearing_deg);
  if (site.field_of_view_deg) table.insert("field_of_view_deg", *site.field_of_view_deg);
  if (site.realignment_time) table.insert("realigned_unix_s", site.realignment_time->time_since_epoch() / 1s);
  if (site.is_steerable) table.insert("steerable", true);
  return table;
}

std::string format_table(const toml::table& table) {
  std::ostringstream text;
  text << toml::toml_formatter(table, toml::format_flags::allow_unicode_strings) << '\n';
  return text.str();
}

NodeConfigText format_node_config(const NodeConfig& config) {
  ConfigFiles files;
  files.root.insert("node", to_string(config.id));
  const Role role = config.id.role;
  if (!config.data_directory.empty()) files.root.insert("data_directory", config.data_directory.string());
  if (config.has_radio()) add_radio(config, files);
  if (config.management_key) files.keys.insert("management_key", format_key(*config.management_key));
  if (config.signing_public_key) files.keys.insert("signing_public_key", format_key(*config.signing_public_key));
  if (config.provisioning_key) files.keys.insert("provisioning_key", format_key(*config.provisioning_key));
  if (config.key_epoch > 0) files.keys.insert("key_epoch", config.key_epoch);
  if (config.management_secret) files.keys.insert("management_secret", format_key(*config.management_secret));
  if (const Position position = config.mesh.position; config.is_viewer_gateway)
    files.root.insert("viewer_gateway", toml::table{{"position_m", toml::array{position.x_m, position.y_m}}});
  if (is_wired(role)) add_wired(config.wired, files);
  if (role == Role::kCamera) add_camera(config, files);
  if (role == Role::kGateway) add_gateway(config, files);
  if (role == Role::kArchive) add_archive(config.archive, files);
  return {format_table(files.root) + format_sites(config.http.directory),
          format_table(files.keys) + format_camera_keys(config.camera_keys)};
}

std::string format_sites(const HttpDirectory& directory) {
  if (directory.sites.empty() && directory.site_ids.empty()) return "";
  toml::table root;
  for (const MapSite& site : directory.sites) append_table(root, "site", make_map_site_table(site));
  toml::table site_ids;
  for (const auto& [id, site_id] : directory.site_ids) site_ids.insert(to_string(id), site_id);
  root.insert("site_ids", std::move(site_ids));
  return format_table(root);
}

std::string format_camera_keys(const std::map<CameraId, Key>& camera_keys) {
  toml::table table;
  for (const auto& [camera, key] : camera_keys) table.insert(to_string(NodeId{Role::kCamera, camera}), format_key(key));
  return table.empty() ? "" : format_table(toml::table{{"camera_keys", std::move(table)}});
}

std::vector<std::string> list_restart_keys(const NodeConfigText& before, const NodeConfigText& after) {
  std::set<std::string> names;
  try {
    collect_changed_keys(toml::parse(before.node), toml::parse(after.node), "", names);
    const toml::table old_keys = toml::parse(before.keys);
    const toml::table new_keys = toml::parse(after.keys);
    collect_changed_keys(old_keys, new_keys, "", names);
    if (format_value(old_keys["mesh_key"]) == format_value(new_keys["accepted_mesh_key"])) names.erase("mesh_key");
  } catch (const toml::parse_error&) {
    names.insert("node");
  }
  return {names.begin(), names.end()};
}

std::vector<std::string> list_unreloadable_keys(const NodeConfigText& before, const NodeConfigText& after) {
  std::vector<std::string> keys = list_restart_keys(before, after);
  for (const char* key : {"mesh_key", "management_key", "key_epoch"}) std::erase(keys, key);
  return keys;
}

bool has_revocation(const NodeConfigText& before, const NodeConfigText& after) try {
  return !contains_all_values(toml::parse(after.keys), toml::parse(before.keys));
} catch (const toml::parse_error&) {
  return true;
}

bool has_dropped_neighbor(const NodeConfigText& before, const NodeConfigText& after) try {
  const auto parse_neighbors = [](const std::string& text) {
    toml::table root = toml::parse(text);
    toml::table* const neighbors = root["radio"]["neighbors"].as_table();
    return neighbors != nullptr ? std::move(*neighbors) : toml::table{};
  };
  return !contains_all_values(parse_neighbors(after.node), parse_neighbors(before.node));
} catch (const toml::parse_error&) {
  return true;
}

std::filesystem::path write_node_config(const std::filesystem::path& directory, const NodeConfig& config) {
  const NodeConfigText text = format_node_config(config);
  std::filesystem::create_directories(directory);
  write_secret_file(directory / "keys.toml", text.keys);
  write_text_file(directory / "node.toml", text.node);
  return directory / "node.toml";
}

}  // namespace ridgeline
