#include "gateway/http/utc_text.h"

#include <fmt/chrono.h>

#include <regex>

namespace ridgeline {

std::string format_utc(UtcTime time) {
  const auto seconds = std::chrono::floor<std::chrono::seconds>(time);
  return fmt::format("{:%FT%T}.{:06}Z", fmt::gmtime(seconds.time_since_epoch().count()), (time - seconds).count());
}

std::optional<UtcTime> parse_utc(const std::string& text) {
  // A "+" that was not escaped in a query arrives as a space.
  static const std::regex pattern(R"((\d{4})-(\d\d)-(\d\d)[T ]([01]\d|2[0-3]):([0-5]\d))"
                                  R"((?::([0-5]\d)(?:\.(\d{1,9}))?)?(?:Z|([-+ ])([01]\d|2[0-3]):([0-5]\d)))",
                                  std::regex::icase);
  std::smatch match;
  if (!std::regex_match(text, match, pattern)) return std::nullopt;
  const auto get_group = [&](int index) { return match[index].matched ? std::stoi(match[index]) : 0; };

  const auto date = std::chrono::year{get_group(1)} / get_group(2) / get_group(3);
  if (!date.ok()) return std::nullopt;
  const Duration fraction{std::stoi((match[7].str() + "000000").substr(0, 6))};
  const Duration offset = get_group(9) * 1h + get_group(10) * 1min;
  return std::chrono::sys_days{date} + get_group(4) * 1h + get_group(5) * 1min + get_group(6) * 1s + fraction +
         (match[8] == "-" ? offset : -offset);
}

}  // namespace ridgeline
