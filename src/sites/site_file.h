#pragma once

#include <filesystem>

#include "sites/site.h"

namespace ridgeline {

struct SiteList {
  // A site file gives no links, indexes each role in file order, and has positions that count from the south-west
  // corner of the sites.
  std::vector<Site> sites;
  // Archive nodes have no radio, so only their number matters.
  std::uint32_t archive_count = 0;
};

// Reads CSV or GeoJSON; docs/testbed.md describes both. Throws ConfigError, which names the line or the feature.
SiteList read_site_file(const std::filesystem::path& path);

}  // namespace ridgeline
