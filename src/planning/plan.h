// A site list with its settings applied and its radio links found.
#pragma once

#include "planning/settings.h"
#include "sites/site_file.h"

namespace ridgeline {

// The check takes about 400 bytes of memory for each.
inline constexpr std::size_t kMaxLinkCount = 3'000'000;

// `id` counts in file order until the registry assigns the permanent one. `neighbors` indexes Plan::sites.
struct PlannedSite : Site {
  SiteRecord record;
  std::optional<double> rate_mbit_s;
  // One per sector.
  std::uint32_t radio_count = 1;
  // What this site's row lists, by the neighbor's index.
  std::map<std::uint32_t, double> link_rates_mbit_s;
  // Cameras only.
  double bitrate_mbit_s = 0;
  VideoConfig video;
  std::optional<SteeringConfig> steering;
};

struct PlanTerrain;

struct Plan {
  PlanSettings settings;
  // In file order, archive nodes included.
  std::vector<PlannedSite> sites;
  std::size_t link_count = 0;
  // The origin of the sites' positions.
  GeographicPosition center;
  // Null until apply_terrain().
  std::shared_ptr<const PlanTerrain> terrain;
  IgnoredInput ignored;
  // About the site list itself.
  std::vector<std::string> warnings;

  [[nodiscard]] std::size_t count_sites(Role role) const;
  // count_sites() includes them.
  [[nodiscard]] std::size_t count_viewer_gateways() const;
  [[nodiscard]] std::size_t count_substreams() const;
};

// Without `settings_path`, reads settings.toml beside the site list if it exists. Throws ConfigError.
Plan load_plan(const std::filesystem::path& sites_path, std::filesystem::path settings_path = {});

}  // namespace ridgeline
