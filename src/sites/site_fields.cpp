#include <fmt/format.h>

#include <GeographicLib/DMS.hpp>
#include <boost/algorithm/string.hpp>
#include <charconv>
#include <regex>

#include "core/error.h"
#include "sites/site_records.h"

namespace ridgeline {
namespace {

constexpr std::size_t kMaxAngleBytes = 64;

std::string normalize_number(std::string text) {
  boost::replace_first(text, ",", ".");
  boost::replace_first(text, "\u2212", "-");
  return text;
}

std::optional<double> parse_decimal(const std::string& text) {
  double value = 0;
  const char* end = text.data() + text.size();
  const auto result = std::from_chars(text.data() + (text.starts_with('+') ? 1 : 0), end, value);
  return result.ec == std::errc{} && result.ptr == end ? std::optional(value) : std::nullopt;
}

// Parses forms such as 44°05'01"N and W 121 21.82. A hemisphere letter must belong to `axis`.
std::optional<double> parse_sexagesimal(std::string text, GeographicLib::DMS::flag axis) try {
  // DMS would evaluate 44-05-01 as a difference, and -121 W as an eastern longitude.
  const bool has_conflicting_sign = text.starts_with('-') && text.find_first_of("NSEWnsew") != std::string::npos;
  if (text.size() > kMaxAngleBytes || text.find_first_of("+-", 1) != std::string::npos || has_conflicting_sign) {
    return std::nullopt;
  }
  static const std::regex kSpaceBetweenDigits(R"((\d) +(?=\d))");
  text = boost::erase_all_copy(std::regex_replace(text, kSpaceBetweenDigits, "$1:"), " ");
  GeographicLib::DMS::flag letter_axis{};
  const double value = GeographicLib::DMS::Decode(text, letter_axis);
  return letter_axis == GeographicLib::DMS::NONE || letter_axis == axis ? std::optional(value) : std::nullopt;
} catch (const GeographicLib::GeographicErr&) {
  return std::nullopt;
}

}  // namespace

std::optional<std::string> SiteRecord::find_field(const std::string& name) const {
  const auto field = fields.find(name);
  return field == fields.end() ? std::nullopt : std::optional(field->second);
}

const std::string& SiteRecord::require_field(const std::string& name) const {
  if (!fields.contains(name)) throw_error(name + " is missing");
  return fields.at(name);
}

std::optional<double> SiteRecord::find_number(const std::string& name, double min, double max) const {
  const std::optional<std::string> text = find_field(name);
  if (!text) return std::nullopt;
  const std::optional<double> value = parse_decimal(normalize_number(*text));
  if (!value || !(*value >= min && *value <= max)) {
    throw_error(fmt::format(R"({} must be a number in [{}, {}], got "{}")", name, min, max, *text));
  }
  const bool has_three_decimals = text->size() > 4 && text->find_first_of(",.") == text->size() - 4;
  if (has_three_decimals && !numeric_fields.contains(name) && *value >= 1 && *value * 1000 <= max) {
    const char* padding = text->ends_with('0') ? "" : "0";
    throw_error(
        fmt::format(R"({} "{}" is ambiguous; write {}{} or {:.0f})", name, *text, *value, padding, *value * 1000));
  }
  return value;
}

// A comma can only be a decimal comma, since no angle reaches 1,000.
double SiteRecord::require_degrees(const std::string& name, double min, double max) const {
  using GeographicLib::DMS;
  const std::string text = normalize_number(require_field(name));
  const DMS::flag axis = name == "latitude" ? DMS::LATITUDE : name == "longitude" ? DMS::LONGITUDE : DMS::NONE;
  std::optional<double> value = parse_decimal(text);
  if (!value) value = parse_sexagesimal(text, axis);
  if (value && *value >= min && *value <= max) return *value;
  throw_error(fmt::format(R"({} must be in degrees, in [{}, {}], got "{}")", name, min, max, fields.at(name)));
}

void SiteRecord::throw_error(const std::string& message) const {
  throw ConfigError(fmt::format("{}: {}", location, message));
}

}  // namespace ridgeline
