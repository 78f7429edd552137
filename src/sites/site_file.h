#pragma once

#include <filesystem>

#include "sites/site.h"
#include "sites/site_records.h"

namespace ridgeline {

struct SiteRow {
  // Indexed per role in file order. It has no position in metres yet, and no links.
  Site site;
  SiteRecord record;
};

struct SiteTable {
  std::vector<SiteRow> rows;
  IgnoredInput ignored;
};

// Reads CSV or GeoJSON; docs/deployment.md describes both. Throws ConfigError, which names the line or the feature.
SiteTable read_site_table(const std::filesystem::path& path);

// The part of a site table that the test bed uses.
struct SiteList {
  // A site file gives no links, indexes each role in file order, and has positions that count from the south-west
  // corner of the sites.
  std::vector<Site> sites;
  // Archive nodes have no radio, so only their number matters.
  std::uint32_t archive_count = 0;
};

SiteList read_site_file(const std::filesystem::path& path);

}  // namespace ridgeline
