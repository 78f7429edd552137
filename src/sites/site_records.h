// The two syntaxes of a site file, reduced to rows of text.
#pragma once

#include <map>
#include <string>
#include <vector>

namespace ridgeline {

struct SiteRecord {
  // "FILE:LINE" or "FILE: feature N".
  std::string location;
  // The nonempty values of id, role, latitude, longitude, name, bearing and field_of_view.
  std::map<std::string, std::string> fields;
};

// Both throw ConfigError.
std::vector<SiteRecord> parse_csv_sites(const std::string& text, const std::string& file_name);
std::vector<SiteRecord> parse_geojson_sites(const std::string& text, const std::string& file_name);

}  // namespace ridgeline
