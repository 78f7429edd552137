// The settings that all sites of an installation share. examples/settings.toml describes every key.
#pragma once

#include "config/node_config.h"
#include "management/fleet_bundle.h"
#include "terrain/terrain_settings.h"

namespace ridgeline {

inline constexpr double kMinRateMbitS = 0.001;
inline constexpr double kMaxRadioRateMbitS = 100'000;
// What the check assumes for a radio without a rate.
inline constexpr double kAssumedRateMbitS = 60;
inline constexpr double kMaxVideoRateMbitS = 100;

struct PlanSettings {
  // Empty if there is no settings file.
  std::filesystem::path path;
  // The file's content. `path` may be a pipe, which can be read only once.
  std::string text;

  double range_m = 3200;
  // A limit for the nodes, which otherwise measure their radios.
  std::optional<double> rate_mbit_s;
  // A link's mean loss at length 0 and at `range_m`.
  double min_loss = 0.05;
  double max_loss = 0.40;
  bool is_half_duplex = false;
  // Airtime that each aggregate costs on top of its frames.
  Duration access_overhead{};
  // Overrides the default of get_max_load().
  std::optional<double> max_load;
  double bitrate_mbit_s = 1.5;
  TerrainSettings terrain;

  ProtocolOptions protocol;
  std::string video_source;
  std::string substream_source;
  std::uint64_t spool_quota_bytes = CameraConfig{}.spool_quota_bytes;
  ReserveConfig reserve;
  // Without TLS files, each gateway gets a self-signed certificate. An empty bind_address is the wired address.
  HttpConfig http{.bind_address = "", .console_directory = "/usr/share/ridgeline/console"};
  ArchiveConfig archive;
  // By site ID, those of `archive.disks` that the node does not use.
  std::map<std::string, std::vector<std::string>> retired_disks;
  ManagementSettings management;
  // Holds a directory for each node.
  std::filesystem::path data_directory = "/var/lib/ridgeline";
};

// Returns why a camera node would refuse `video`, without quoting a secret. An empty source is valid.
std::optional<std::string> find_video_problem(const VideoConfig& video);

// Throws ConfigError.
PlanSettings load_plan_settings(const std::filesystem::path& path);

}  // namespace ridgeline
