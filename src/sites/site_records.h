// The two syntaxes of a site file, reduced to rows of text.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

namespace ridgeline {

// The methods throw ConfigError with the location.
struct SiteRecord {
  // "FILE:LINE" or "FILE: feature N".
  std::string location;
  // The nonempty cells, by the column names of docs/deployment.md.
  std::map<std::string, std::string> fields;
  // Those that were JSON numbers, and so have no thousands separator.
  std::set<std::string> numeric_fields;

  [[nodiscard]] std::optional<std::string> find_field(const std::string& name) const;
  [[nodiscard]] const std::string& require_field(const std::string& name) const;
  // Accepts a decimal point or a decimal comma.
  [[nodiscard]] std::optional<double> find_number(const std::string& name, double min, double max) const;
  // Also accepts minutes, seconds and, for "latitude" and "longitude", a hemisphere letter.
  [[nodiscard]] double require_degrees(const std::string& name, double min, double max) const;
  [[noreturn]] void throw_error(const std::string& message) const;
};

// The parts of a site file that were skipped, for the operator to confirm.
struct IgnoredInput {
  std::set<std::string> headings;
  // As in SiteRecord::location.
  std::vector<std::string> rows;
};

struct SiteRecords {
  std::vector<SiteRecord> records;
  IgnoredInput ignored;
};

// Both throw ConfigError.
SiteRecords parse_csv_sites(const std::string& text, const std::string& file_name);
SiteRecords parse_geojson_sites(const std::string& text, const std::string& file_name);

}  // namespace ridgeline
