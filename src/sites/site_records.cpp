#include "sites/site_records.h"

#include <csv.h>
#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <memory>
#include <nlohmann/json.hpp>
#include <optional>
#include <span>

#include "core/error.h"

namespace ridgeline {
namespace {

constexpr std::array<std::string_view, 4> kRequiredColumns{"id", "role", "latitude", "longitude"};

constexpr std::size_t kMaxSiteCount = 200'000;

// Ignores case, spaces and punctuation.
std::string normalize_heading(std::string heading) {
  std::erase_if(heading, [](unsigned char character) { return std::isalnum(character) == 0; });
  boost::to_lower(heading);
  for (const char* unit : {"degrees", "deg"}) boost::erase_last(heading, unit);
  return heading;
}

// Returns "" for a column that the product does not use.
std::string find_field_name(const std::string& heading) {
  static const auto kFieldNames = [] {
    std::map<std::string, std::string> names{{"siteid", "id"},
                                             {"sitename", "name"},
                                             {"lat", "latitude"},
                                             {"lon", "longitude"},
                                             {"lng", "longitude"},
                                             {"long", "longitude"},
                                             {"ip", "address"},
                                             {"ipaddress", "address"},
                                             {"hostname", "host"},
                                             {"fov", "field_of_view"},
                                             {"mast", "mast_m"},
                                             {"mastheight", "mast_m"},
                                             {"mastheightm", "mast_m"},
                                             {"mastheightft", "mast_ft"},
                                             {"antennaheight", "mast_m"},
                                             {"antennaheightm", "mast_m"},
                                             {"antennaheightft", "mast_ft"},
                                             {"substream", "video_substream_source"},
                                             {"substreamsource", "video_substream_source"},
                                             {"videosubstream", "video_substream_source"}};
    for (const char* name : {"id",
                             "role",
                             "latitude",
                             "longitude",
                             "name",
                             "bearing",
                             "field_of_view",
                             "tilt",
                             "mast_m",
                             "mast_ft",
                             "links",
                             "address",
                             "wired_address",
                             "host",
                             "gateway_url",
                             "rate_mbit_s",
                             "link_rates_mbit_s",
                             "radio_count",
                             "bitrate_mbit_s",
                             "video_source",
                             "video_substream_source",
                             "video_user",
                             "video_password",
                             "video_certificate_sha256",
                             "onvif_url",
                             "onvif_profile",
                             "optical_zoom",
                             "pan_start",
                             "pan_end",
                             "tilt_start",
                             "tilt_end"}) {
      names[normalize_heading(name)] = name;
    }
    return names;
  }();
  const auto found = kFieldNames.find(normalize_heading(heading));
  return found == kFieldNames.end() ? "" : found->second;
}

// A row of units, totals or notes has no role, and either no coordinates or a sum in their place.
bool is_annotation(const SiteRecord& record) {
  const auto has_digit = [&](const char* name) {
    return record.find_field(name).value_or("").find_first_of("0123456789") != std::string::npos;
  };
  const auto is_total = [](const auto& field) { return boost::istarts_with(field.second, "total"); };
  return !record.fields.contains("role") &&
         ((!has_digit("latitude") && !has_digit("longitude")) || std::ranges::any_of(record.fields, is_total));
}

void add_record(SiteRecords& table, SiteRecord record) {
  if (table.records.size() + table.ignored.rows.size() == kMaxSiteCount) {
    record.throw_error(fmt::format("the limit is {} sites", kMaxSiteCount));
  }
  if (is_annotation(record)) {
    table.ignored.rows.push_back(std::move(record.location));
  } else {
    table.records.push_back(std::move(record));
  }
}

// Free text is taken as it is.
bool is_placeholder(const std::string& name, const std::string& value) {
  const bool is_free_text = name == "id" || name == "name" || name == "video_user" || name == "video_password";
  return !is_free_text && (value == "-" || boost::iequals(value, "n/a"));
}

void add_field(SiteRecord& record, const std::string& name, std::string value) {
  std::string trimmed = boost::trim_copy(boost::replace_all_copy(value, "\u00A0", " "));
  // The CSV parser has already trimmed a password without quotes.
  if (name != "video_password" || trimmed.empty()) value = std::move(trimmed);
  if (name.empty() || value.empty() || is_placeholder(name, value) || record.fields.emplace(name, value).second) return;
  record.throw_error(name + " is given twice");
}

struct CsvRow {
  std::size_t line = 0;
  std::vector<std::string> cells;
};

struct CsvTable {
  std::vector<CsvRow> rows;
  // Where parsing stopped at a misplaced quote, if it did.
  std::optional<std::size_t> error_line;
};

CsvTable split_csv(std::string_view text, char separator) {
  struct State {
    CsvTable table;
    CsvRow row{.line = 1};
  } state;
  const auto add_cell = [](void* cell, std::size_t size_bytes, void* context) {
    static_cast<State*>(context)->row.cells.emplace_back(std::string_view(static_cast<char*>(cell), size_bytes));
  };
  const auto end_row = [](int /*terminator*/, void* context) {
    auto& [table, row] = *static_cast<State*>(context);
    table.rows.push_back({row.line, std::exchange(row.cells, {})});
  };
  csv_parser parser{};
  csv_init(&parser, CSV_STRICT_FINI | CSV_STRICT);
  const std::unique_ptr<csv_parser, decltype(&csv_free)> parser_owner(&parser, csv_free);
  csv_set_delim(&parser, separator);
  // One line at a time, to number the rows.
  for (std::size_t line = 1; !text.empty() && !state.table.error_line; ++line) {
    std::size_t length = std::min(text.find_first_of("\r\n"), text.size() - 1) + 1;
    if (text.substr(length - 1).starts_with("\r\n")) ++length;
    if (state.row.cells.empty()) state.row.line = line;
    if (csv_parse(&parser, text.data(), length, add_cell, end_row, &state) != length) state.table.error_line = line;
    text.remove_prefix(length);
  }
  if (!state.table.error_line && csv_fini(&parser, add_cell, end_row, &state) != 0)
    state.table.error_line = state.row.line;
  return std::move(state.table);
}

std::vector<std::string> find_field_names(const CsvRow& row) {
  std::vector<std::string> names(row.cells.size());
  std::ranges::transform(row.cells, names.begin(), find_field_name);
  return names;
}

bool is_header(const CsvRow& row) {
  const std::vector<std::string> names = find_field_names(row);
  return std::ranges::all_of(kRequiredColumns, [&](auto column) { return std::ranges::count(names, column) > 0; });
}

// `rows` starts with the header.
SiteRecords convert_csv_rows(std::span<const CsvRow> rows, const std::string& file_name) {
  const std::vector<std::string> names = find_field_names(rows.front());
  SiteRecords table;
  for (std::size_t column = 0; column < names.size(); ++column) {
    const std::string& heading = rows.front().cells[column];
    if (names[column].empty() && !heading.empty()) table.ignored.headings.insert(heading);
  }
  for (const CsvRow& row : rows.subspan(1)) {
    if (row.cells == rows.front().cells) continue;
    SiteRecord record{.location = fmt::format("{}:{}", file_name, row.line)};
    for (std::size_t column = 0; column < row.cells.size(); ++column) {
      if (column < names.size()) {
        add_field(record, names[column], row.cells[column]);
      } else if (!row.cells[column].empty()) {
        throw ConfigError(
            fmt::format("{}: the row has {} cells, but the header has {}; quote values that contain the separator",
                        record.location, row.cells.size(), names.size()));
      }
    }
    if (!record.fields.empty()) add_record(table, std::move(record));
  }
  return table;
}

// Returns "" for anything but a string or a number.
std::string format_scalar(const nlohmann::json& value) {
  return value.is_string() ? value.get<std::string>() : value.is_number() ? value.dump() : "";
}

// RFC 7946 prescribes WGS 84, but GDAL and ArcGIS also write other systems, and name them in the `crs` of 2008.
void check_crs(const nlohmann::json& object, const std::string& location) {
  // WGS 84, and NAD83, ETRS89, GDA94 and GDA2020, which are within 3 m of it. GeoJSON's axis order is fixed.
  static const std::set<std::string> kAcceptedCodes{"CRS84", "CRS84H", "84",   "4326", "4979", "CRS83",
                                                    "4269",  "6318",   "4258", "4283", "7844"};
  if (!object.contains("crs") || object["crs"].is_null()) return;
  const nlohmann::json& crs = object["crs"];
  std::string name = format_scalar(crs);
  for (const char* path : {"/properties/href", "/properties/code", "/properties/name"}) {
    if (const nlohmann::json::json_pointer pointer(path); crs.contains(pointer)) name = format_scalar(crs[pointer]);
  }
  if (kAcceptedCodes.contains(boost::to_upper_copy(name.substr(name.find_last_of(":/#") + 1)))) return;
  throw ConfigError(fmt::format(R"({}: crs must be WGS 84, got "{}"; export the layer as EPSG:4326, or convert it )"
                                "with `ogr2ogr -t_srs EPSG:4326`",
                                location, name));
}

// Returns null for an empty geometry. GIS layers often wrap each point in a collection of one.
const nlohmann::json* find_coordinates(const nlohmann::json& outer_geometry, const SiteRecord& record) {
  for (const nlohmann::json* geometry = &outer_geometry; !geometry->is_null();) {
    check_crs(*geometry, record.location);
    const std::string type = geometry->at("type");
    if (type != "Point" && type != "MultiPoint" && type != "GeometryCollection") {
      record.throw_error(fmt::format(R"(the geometry must be a Point, got "{}")", type));
    }
    const nlohmann::json& members = geometry->at(type == "GeometryCollection" ? "geometries" : "coordinates");
    if (members.empty()) break;
    if (type == "Point") return &members;
    if (members.size() > 1) {
      record.throw_error(fmt::format("the geometry must be a Point, got a {} of {}", type, members.size()));
    }
    if (type == "MultiPoint") return &members.at(0);
    geometry = &members.at(0);
  }
  return nullptr;
}

SiteRecord convert_feature(const nlohmann::json& feature, std::string location,
                           std::set<std::string>& ignored_headings) {
  SiteRecord record{.location = std::move(location)};
  const auto add_value = [&](const std::string& name, const nlohmann::json& value) {
    if (value.is_array()) {
      std::vector<std::string> elements;
      std::ranges::transform(value, std::back_inserter(elements), format_scalar);
      add_field(record, name, boost::join(elements, ";"));
    } else {
      add_field(record, name, format_scalar(value));
      if (value.is_number()) record.numeric_fields.insert(name);
    }
  };
  check_crs(feature, record.location);
  const nlohmann::json* coordinates = find_coordinates(feature.at("geometry"), record);
  for (const auto& [key, value] : feature.at("properties").items()) {
    const std::string name = find_field_name(key);
    if (name.empty()) ignored_headings.insert(key);
    add_value(name, value);
  }
  if (!record.fields.contains("id") && feature.contains("id")) add_value("id", feature["id"]);
  if (coordinates == nullptr) return record;
  record.fields.erase("longitude");
  record.fields.erase("latitude");
  add_value("longitude", coordinates->at(0));
  add_value("latitude", coordinates->at(1));
  return record;
}

}  // namespace

// The separator is the one that yields a header row.
SiteRecords parse_csv_sites(const std::string& text, const std::string& file_name) {
  for (const char separator : {',', ';', '\t', '|'}) {
    const CsvTable table = split_csv(text, separator);
    const auto header = std::ranges::find_if(table.rows, is_header);
    if (header == table.rows.end()) continue;
    if (table.error_line) {
      throw ConfigError(fmt::format("{}:{}: a quote is misplaced or not closed", file_name, *table.error_line));
    }
    return convert_csv_rows({header, table.rows.end()}, file_name);
  }
  throw ConfigError(fmt::format("{}: no row names the columns {}, separated by commas, semicolons or tabs", file_name,
                                fmt::join(kRequiredColumns, ", ")));
}

SiteRecords parse_geojson_sites(const std::string& text, const std::string& file_name) {
  SiteRecords table;
  std::string location = file_name;
  try {
    const nlohmann::json document = nlohmann::json::parse(text);
    check_crs(document, location);
    for (const nlohmann::json& feature : document.at("features")) {
      location = fmt::format("{}: feature {}", file_name, table.records.size() + table.ignored.rows.size() + 1);
      add_record(table, convert_feature(feature, location, table.ignored.headings));
    }
  } catch (const nlohmann::json::exception& error) {
    throw ConfigError(fmt::format("{}: expected a GeoJSON FeatureCollection of Points: {}", location, error.what()));
  }
  return table;
}

}  // namespace ridgeline
