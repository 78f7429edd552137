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

// Returns a pair of row indices for each entry of the `links` column, in file order. Throws ConfigError.
std::vector<std::pair<std::uint32_t, std::uint32_t>> parse_listed_links(const std::vector<SiteRow>& rows);

// The part of a site table that the test bed uses.
struct SiteList {
  // They have no `neighbors`. A site file indexes each role in file order, and has positions that count from the
  // south-west corner of the sites.
  std::vector<Site> sites;
  // The sites that have a `links` cell. Each has those links, any that others list to it, and none by range.
  std::map<NodeId, std::vector<NodeId>> listed_links;
  // Archive nodes have no radio, so only their number matters.
  std::uint32_t archive_count = 0;
  // The same holds for these, which are numbered after the gateways in `sites`.
  std::uint32_t viewer_gateway_count = 0;
};

SiteList read_site_file(const std::filesystem::path& path);

}  // namespace ridgeline
