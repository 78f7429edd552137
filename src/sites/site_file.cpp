#include "sites/site_file.h"

#include <fmt/format.h>
#include <simdjson.h>

#include <boost/algorithm/string.hpp>

#include "core/error.h"
#include "runtime/terminal_text.h"
#include "runtime/text_file.h"
#include "sites/projection.h"

namespace ridgeline {
namespace {

// A larger distance means swapped columns or a missing sign, and would distort the projection.
constexpr double kMaxSiteDistanceM = 1e6;
constexpr std::size_t kMaxNameLength = 200;

// Counts the bytes that do not continue a UTF-8 sequence.
std::size_t count_characters(std::string_view text) {
  return std::ranges::count_if(text, [](unsigned char byte) { return byte >> 6 != 2; });
}

bool is_viewer_gateway(const SiteRecord& record) {
  const std::string role = boost::to_lower_copy(record.require_field("role"));
  return role == "viewer_gateway" || role == "viewer gateway" || role == "viewer-gateway";
}

Role require_role(const SiteRecord& record) {
  if (is_viewer_gateway(record)) return Role::kGateway;
  const std::string& text = record.require_field("role");
  const std::optional<Role> role = parse_role(boost::to_lower_copy(text));
  if (role && role != Role::kViewer) return *role;
  record.throw_error(fmt::format("role must be camera, relay, gateway, viewer_gateway or archive, got \"{}\"", text));
}

Site convert_record(const SiteRecord& record, NodeId id) {
  for (const char* column : {"id", "name"}) {
    const std::string text = record.find_field(column).value_or("");
    if (const std::size_t length = count_characters(text); length > kMaxNameLength) {
      record.throw_error(fmt::format("{} must have at most {} characters, got {}", column, kMaxNameLength, length));
    }
  }
  Site site{.id = id,
            .label = record.require_field("id"),
            .name = replace_control_characters(record.find_field("name").value_or(record.require_field("id")))};
  site.is_viewer_gateway = is_viewer_gateway(record);
  if (site.is_viewer_gateway && record.fields.contains("links"))
    record.throw_error("a viewer_gateway has no radio, so links must be empty");
  if (!has_radio(id.role)) return site;
  site.geographic_position = {record.require_degrees("latitude", -90, 90),
                              record.require_degrees("longitude", -180, 180)};
  if (record.fields.contains("bearing")) site.bearing_degrees = record.require_degrees("bearing", 0, 360);
  if (record.fields.contains("field_of_view")) {
    site.field_of_view_degrees = record.require_degrees("field_of_view", 0, 360);
  }
  return site;
}

void check_distances(const std::vector<SiteRow>& rows) {
  const SiteRow* first_row = nullptr;
  for (const SiteRow& row : rows) {
    if (!has_radio(row.site.id.role)) continue;
    if (first_row == nullptr) first_row = &row;
    const Position offset = project_position(first_row->site.geographic_position, row.site.geographic_position);
    if (compute_distance_m({}, offset) <= kMaxSiteDistanceM) continue;
    row.record.throw_error(
        fmt::format("the site is over {} km from the one at {}; check the sign and order of latitude and longitude",
                    kMaxSiteDistanceM / 1000, first_row->record.location));
  }
}

SiteRecords read_records(const std::filesystem::path& path) {
  std::string text = read_text_file(path);
  if (!simdjson::validate_utf8(text) || text.find('\0') != std::string::npos) {
    throw ConfigError(
        fmt::format("{}: the file is not UTF-8 text; in a spreadsheet, save it as \"CSV UTF-8\"", path.string()));
  }
  boost::erase_first(text, "\uFEFF");
  const std::string start = boost::trim_left_copy(text).substr(0, 1);
  if (start == "\x1E") {
    throw ConfigError(
        fmt::format("{}: expected a GeoJSON FeatureCollection, got a GeoJSON text sequence", path.string()));
  }
  return start == "{" ? parse_geojson_sites(text, path.string()) : parse_csv_sites(text, path.string());
}

}  // namespace

SiteTable read_site_table(const std::filesystem::path& path) {
  auto [records, ignored] = read_records(path);
  SiteTable table{.ignored = std::move(ignored)};
  std::map<Role, std::map<std::string, std::string>> locations_by_id;
  for (SiteRecord& record : records) {
    const Role role = require_role(record);
    const NodeId id{role, static_cast<std::uint32_t>(locations_by_id[role].size())};
    const auto [entry, is_new] = locations_by_id[role].emplace(record.require_field("id"), record.location);
    if (!is_new) record.throw_error(fmt::format("id \"{}\" is already used at {}", entry->first, entry->second));
    table.rows.push_back({convert_record(record, id), std::move(record)});
  }
  for (const Role role : {Role::kCamera, Role::kGateway}) {
    if (std::ranges::none_of(table.rows,
                             [&](const SiteRow& row) { return row.site.id.role == role && row.site.has_radio(); })) {
      throw ConfigError(fmt::format("{}: no site has the role {}", path.string(), to_string(role)));
    }
  }
  if (locations_by_id[Role::kGateway].size() > kMaxGatewayIndex + 1) {
    throw ConfigError(fmt::format("{}: there are more than {} gateways", path.string(), kMaxGatewayIndex + 1));
  }
  check_distances(table.rows);
  return table;
}

std::vector<std::pair<std::uint32_t, std::uint32_t>> parse_listed_links(const std::vector<SiteRow>& rows) {
  std::multimap<std::string_view, std::uint32_t> indices_by_label;
  for (std::uint32_t index = 0; index < rows.size(); ++index) {
    if (rows[index].site.has_radio()) indices_by_label.emplace(rows[index].site.label, index);
  }
  std::vector<std::pair<std::uint32_t, std::uint32_t>> links;
  for (std::uint32_t index = 0; index < rows.size(); ++index) {
    const auto& [site, record] = rows[index];
    if (!site.has_radio() || !record.fields.contains("links")) continue;
    std::vector<std::string> labels;
    for (std::string& label : boost::split(labels, record.fields.at("links"), boost::is_any_of(",;|\n"))) {
      boost::trim(label);
      if (label.empty()) continue;
      if (const std::size_t match_count = indices_by_label.count(label); match_count != 1) {
        record.throw_error(
            fmt::format(R"(links names "{}", which is the id of {} radio sites; expected 1)", label, match_count));
      }
      links.emplace_back(index, indices_by_label.find(label)->second);
    }
  }
  return links;
}

SiteList read_site_file(const std::filesystem::path& path) {
  SiteList list;
  std::vector<SiteRow> rows = read_site_table(path).rows;
  list.viewer_gateway_count = std::erase_if(rows, [](const SiteRow& row) { return row.site.is_viewer_gateway; });
  GatewayId gateway_count = 0;
  for (SiteRow& row : rows) {
    if (row.site.id.role == Role::kGateway) row.site.id.index = gateway_count++;
  }
  for (const auto& [from, to] : parse_listed_links(rows))
    list.listed_links[rows[from].site.id].push_back(rows[to].site.id);
  for (SiteRow& row : rows) {
    if (row.site.has_radio()) {
      if (row.record.fields.contains("links")) list.listed_links.try_emplace(row.site.id);
      list.sites.push_back(std::move(row.site));
    } else {
      ++list.archive_count;
    }
  }
  project_sites(list.sites);
  return list;
}

}  // namespace ridgeline
