#include "planning/settings.h"

#include "config/config_fields.h"
#include "media/rtsp/rtsp_camera.h"
#include "planning/addresses.h"
#include "runtime/text_file.h"

namespace ridgeline {
namespace {

// The path is resolved on the node, so the settings file's directory does not apply.
void read_node_path(const TomlTable& table, std::string_view key, std::filesystem::path& path) {
  const std::optional<std::string> text = table.find_string(key);
  if (!text) return;
  if (!text->starts_with('/')) table.throw_error(key, "must be an absolute path on the node");
  path = *text;
}

void read_radio(const TomlTable& table, PlanSettings& settings) {
  if (const auto range_km = table.find_number("range_km", 0.001, 1000)) settings.range_m = *range_km * 1000;
  settings.rate_mbit_s = table.find_number("rate_mbit_s", kMinRateMbitS, kMaxRadioRateMbitS);
  settings.max_load = table.find_number("max_load", 0.01, 1);
  settings.is_half_duplex = table.find_bool("half_duplex").value_or(false);
  settings.access_overhead = from_seconds(table.find_number("access_overhead_us", 0, 100'000).value_or(0) / 1e6);
  if (const auto loss = table.find_pair("loss", 0, 0.95)) {
    if (loss->front() > loss->back()) table.throw_error("loss", "must be [minimum, maximum]");
    std::tie(settings.min_loss, settings.max_loss) = std::pair(loss->front(), loss->back());
  }
}

void read_terrain(const TomlTable& table, TerrainSettings& terrain) {
  const auto read_number = [&](std::string_view key, double min, double max, double& value) {
    value = table.find_number(key, min, max).value_or(value);
  };
  read_number("mast_m", 0, kMaxMastM, terrain.mast_m);
  read_number("frequency_ghz", 0.03, 100, terrain.frequency_ghz);
  read_number("fresnel_clearance", 0, 2, terrain.fresnel_clearance);
  read_number("earth_radius_factor", 0.5, 10, terrain.earth_radius_factor);
  read_number("plume_height_m", 0, 5000, terrain.plume_height_m);
  if (const auto range_km = table.find_number("view_range_km", 0.1, 80)) terrain.view_range_m = *range_km * 1000;
}

void read_video(const TomlTable& table, PlanSettings& settings) {
  settings.bitrate_mbit_s =
      table.find_number("bitrate_mbit_s", kMinRateMbitS, kMaxVideoRateMbitS).value_or(settings.bitrate_mbit_s);
  settings.video_source = table.find_string("source").value_or("");
  settings.substream_source = table.find_string("substream_source").value_or("");
  if (const auto problem = find_video_problem({settings.video_source})) {
    table.throw_error("source", "is invalid: " + *problem);
  }
  if (const auto problem = find_video_problem({settings.video_source, settings.substream_source})) {
    table.throw_error("substream_source", "is invalid: " + *problem);
  }
  read_spool_quota(table, settings.spool_quota_bytes);
}

void read_http(const TomlTable& table, HttpConfig& http) {
  read_http_settings(table, http);
  if (const auto text = table.find_string("bind_address")) {
    const std::optional<SocketAddress> address = parse_address(*text, 1);
    if (!address || address->get_port() != 1)
      table.throw_error("bind_address", "must be an IP address, with no port, outside fe80::/10");
    http.bind_address = address->format_host();
  }
  read_node_path(table, "console_directory", http.console_directory);
  read_node_path(table, "tls_certificate_file", http.tls_certificate_file);
  read_node_path(table, "tls_private_key_file", http.tls_private_key_file);
  if (http.tls_certificate_file.empty() != http.tls_private_key_file.empty()) {
    table.throw_error("tls_certificate_file", "and tls_private_key_file must be set together");
  }
}

void read_management(const TomlTable& table, ManagementSettings& management) {
  if (const auto seconds = table.find_number("soak_s", 0, 86'400)) management.soak = from_seconds(*seconds);
  if (const auto seconds = table.find_number("revert_timeout_s", 5, 86'400))
    management.revert_timeout = from_seconds(*seconds);
}

std::optional<std::string> find_source_problem(const VideoConfig& video, const std::string& source) try {
  if (source.empty() || source == kSyntheticSourceName || source.starts_with('/')) return std::nullopt;
  if (!is_rtsp_url(source)) {
    return R"(the video source must be an RTSP URL, the absolute path of a file on the node, or "synthetic")";
  }
  make_rtsp_camera(source, video.user, video.password, video.certificate_sha256);
  return std::nullopt;
} catch (const ConfigError& error) {
  return error.what();
}

}  // namespace

std::optional<std::string> find_video_problem(const VideoConfig& video) {
  const std::string& substream = video.substream_source;
  if (auto problem = find_source_problem(video, video.source); problem || substream.empty()) return problem;
  if (video.source.empty()) return "a substream needs a video source";
  if ((video.source == kSyntheticSourceName) != (substream == kSyntheticSourceName)) {
    return R"(the video source and the substream must both be "synthetic", or neither)";
  }
  if (substream == video.source && substream != kSyntheticSourceName) {
    return "the substream must differ from the video source";
  }
  const std::optional<std::string> problem = find_source_problem(video, substream);
  return problem ? std::optional("in the substream, " + *problem) : std::nullopt;
}

PlanSettings load_plan_settings(const std::filesystem::path& path) {
  const std::string text = read_text_file(path);
  const TomlTable root = TomlTable::parse_text(text, path);
  PlanSettings settings{.path = path, .text = text, .protocol = read_protocol_options(root.get_table("protocol"))};
  read_node_path(root, "data_directory", settings.data_directory);
  read_radio(root.get_table("radio"), settings);
  read_terrain(root.get_table("terrain"), settings.terrain);
  settings.reserve = read_reserve_config(root.get_table("reserve"));
  read_video(root.get_table("video"), settings);
  read_http(root.get_table("http"), settings.http);
  read_archive_settings(root.get_table("archive"), settings.archive);
  const TomlTable retired_disks = root.get_table("archive").get_table("retired_disks");
  for (const std::string& label : retired_disks.list_keys()) {
    for (const std::string& disk : settings.retired_disks[label] = retired_disks.find_strings(label).value()) {
      if (std::ranges::count(settings.archive.disks, disk) == 0)
        retired_disks.throw_error(label, "has \"" + disk + "\", which is not in archive.disks");
    }
  }
  read_management(root.get_table("management"), settings.management);
  root.reject_unknown_keys();
  return settings;
}

}  // namespace ridgeline
