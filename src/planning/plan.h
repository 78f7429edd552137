// A site list with its settings applied and its radio links found.
#pragma once

#include "planning/settings.h"
#include "sites/site_file.h"

namespace ridgeline {

// `id` counts in file order until the registry assigns the permanent one. `neighbors` indexes Plan::sites.
struct PlannedSite : Site {
  // The site list's id column.
  std::string label;
  SiteRecord record;
  double rate_mbit_s = 0;
  // Cameras only.
  double bitrate_mbit_s = 0;
  VideoConfig video;
};

struct Plan {
  PlanSettings settings;
  // In file order, archive nodes included.
  std::vector<PlannedSite> sites;
  // The origin of the sites' positions.
  GeographicPosition center;
  IgnoredInput ignored;

  [[nodiscard]] std::size_t count_sites(Role role) const;
};

// Without `settings_path`, reads settings.toml beside the site list if it exists. Throws ConfigError.
Plan load_plan(const std::filesystem::path& sites_path, std::filesystem::path settings_path = {});

}  // namespace ridgeline
