#include "power/forecast_file.h"

#include <fmt/format.h>

#include <sstream>

namespace ridgeline {
namespace {

constexpr std::string_view kHeader = "ridgeline-battery 1\n";

}  // namespace

std::string format_forecast(const BatteryForecast& forecast, Duration time, UtcTime utc) {
  std::string text(kHeader);
  const double offset_s = to_seconds(utc.time_since_epoch() - time);
  for (const auto& [hour, charge_ratio] : forecast.get_history())
    text += fmt::format("{} {:.4f}\n", static_cast<std::int64_t>(hour * 3600 + offset_s), charge_ratio);
  return text;
}

BatteryForecast parse_forecast(const std::string& text, Duration time, UtcTime utc) {
  if (!text.starts_with(kHeader) || !text.ends_with('\n')) return {};
  BatteryForecast forecast;
  std::istringstream lines(text.substr(kHeader.size()));
  std::int64_t previous_s = 0;
  std::int64_t unix_s = 0;
  for (double charge_ratio = 0; lines >> unix_s >> charge_ratio; previous_s = unix_s) {
    if (unix_s < previous_s || unix_s > utc.time_since_epoch() / 1s || charge_ratio < 0 || charge_ratio > 1) return {};
    forecast.add_reading(time - (utc.time_since_epoch() - unix_s * 1s), charge_ratio);
  }
  return lines.eof() ? forecast : BatteryForecast{};
}

}  // namespace ridgeline
