#include "sites/site_file.h"

#include <fmt/format.h>
#include <simdjson.h>

#include <boost/algorithm/string.hpp>
#include <charconv>

#include "core/error.h"
#include "runtime/text_file.h"
#include "sites/projection.h"
#include "sites/site_records.h"

namespace ridgeline {
namespace {

// A larger distance means swapped columns or a missing sign, and would distort the projection.
constexpr double kMaxSiteDistanceM = 1e6;

[[noreturn]] void throw_record_error(const SiteRecord& record, const std::string& message) {
  throw ConfigError(fmt::format("{}: {}", record.location, message));
}

const std::string& require_field(const SiteRecord& record, const std::string& name) {
  if (!record.fields.contains(name)) throw_record_error(record, name + " is missing");
  return record.fields.at(name);
}

// A comma can only be a decimal comma, since no angle reaches 1,000.
double require_degrees(const SiteRecord& record, const std::string& name, double min, double max) {
  std::string text = require_field(record, name);
  boost::replace_first(text, ",", ".");
  boost::replace_first(text, "\u2212", "-");
  boost::erase_last(text, "\u00B0");
  double value = 0;
  const char* end = text.data() + text.size();
  const auto result = std::from_chars(text.data() + (text.starts_with('+') ? 1 : 0), end, value);
  if (result.ec == std::errc{} && result.ptr == end && value >= min && value <= max) return value;
  throw_record_error(record, fmt::format("{} must be in decimal degrees, in [{}, {}], got \"{}\"", name, min, max,
                                         record.fields.at(name)));
}

Role require_role(const SiteRecord& record) {
  const std::string& text = require_field(record, "role");
  const std::optional<Role> role = parse_role(boost::to_lower_copy(text));
  if (role && role != Role::kViewer) return *role;
  throw_record_error(record, fmt::format("role must be camera, relay, gateway or archive, got \"{}\"", text));
}

Site convert_record(const SiteRecord& record, NodeId id) {
  Site site{.id = id,
            .geographic_position = {require_degrees(record, "latitude", -90, 90),
                                    require_degrees(record, "longitude", -180, 180)},
            .name = require_field(record, record.fields.contains("name") ? "name" : "id")};
  if (record.fields.contains("bearing")) site.bearing_degrees = require_degrees(record, "bearing", 0, 360);
  if (record.fields.contains("field_of_view"))
    site.field_of_view_degrees = require_degrees(record, "field_of_view", 0, 360);
  return site;
}

std::vector<SiteRecord> read_records(const std::filesystem::path& path) {
  std::string text = read_text_file(path);
  if (!simdjson::validate_utf8(text) || text.find('\0') != std::string::npos) {
    throw ConfigError(
        fmt::format("{}: the file is not UTF-8 text; in a spreadsheet, save it as \"CSV UTF-8\"", path.string()));
  }
  boost::erase_first(text, "\uFEFF");
  return boost::trim_left_copy(text).starts_with('{') ? parse_geojson_sites(text, path.string())
                                                      : parse_csv_sites(text, path.string());
}

}  // namespace

SiteList read_site_file(const std::filesystem::path& path) {
  SiteList list;
  std::vector<std::string> site_locations;
  std::map<Role, std::map<std::string, std::string>> locations_by_id;
  for (const SiteRecord& record : read_records(path)) {
    const Role role = require_role(record);
    const NodeId id{role, static_cast<std::uint32_t>(locations_by_id[role].size())};
    const auto [entry, is_new] = locations_by_id[role].emplace(require_field(record, "id"), record.location);
    if (!is_new)
      throw_record_error(record, fmt::format("id \"{}\" is already used at {}", entry->first, entry->second));
    if (role == Role::kArchive) continue;
    list.sites.push_back(convert_record(record, id));
    site_locations.push_back(record.location);
  }
  for (const Role role : {Role::kCamera, Role::kGateway}) {
    if (locations_by_id[role].empty())
      throw ConfigError(fmt::format("{}: no site has the role {}", path.string(), to_string(role)));
  }
  if (locations_by_id[Role::kGateway].size() > kMaxGatewayIndex + 1) {
    throw ConfigError(fmt::format("{}: there are more than {} gateways", path.string(), kMaxGatewayIndex + 1));
  }
  list.archive_count = static_cast<std::uint32_t>(locations_by_id[Role::kArchive].size());
  project_sites(list.sites);
  for (std::size_t index = 1; index < list.sites.size(); ++index) {
    const double distance_m = compute_distance_m(list.sites.front().position, list.sites[index].position);
    if (distance_m <= kMaxSiteDistanceM) continue;
    throw ConfigError(
        fmt::format("{}: the site is over {} km from the one at {}; check the sign and order of latitude and longitude",
                    site_locations[index], kMaxSiteDistanceM / 1000, site_locations.front()));
  }
  return list;
}

}  // namespace ridgeline
