// Phrases that the reports of `check-plan` and `provision` share.
#pragma once

#include <fmt/format.h>

#include <span>

#include "planning/plan_terrain.h"

namespace ridgeline {

// "1 camera" or "2 cameras".
inline std::string format_count(std::size_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

// "a, b and 7 more".
inline std::string format_list(std::span<const std::string> items, std::size_t max_count) {
  if (items.size() <= max_count) return fmt::format("{}", fmt::join(items, ", "));
  return fmt::format("{} and {} more", fmt::join(items.first(max_count), ", "), items.size() - max_count);
}

// The lines that say what was read, so that a misnamed column or settings file is noticed.
inline std::string describe_inputs(const Plan& plan) {
  const PlanSettings& settings = plan.settings;
  std::string gateways = format_count(plan.count_sites(Role::kGateway), "gateway");
  if (const std::size_t count = plan.count_viewer_gateways()) gateways += fmt::format(" ({} without a radio)", count);
  std::string text = fmt::format(
      "Sites:    {} ({} with a substream), {}, {}, {}\nSettings: {}: range {:g} km, radios {:g} Mbit/s{}, video {:g} "
      "Mbit/s\n",
      format_count(plan.count_sites(Role::kCamera), "camera"), plan.count_substreams(),
      format_count(plan.count_sites(Role::kRelay), "relay"), gateways,
      format_count(plan.count_sites(Role::kArchive), "archive node"),
      settings.path.empty() ? "defaults (no settings.toml)" : settings.path.string(), settings.range_m / 1000,
      settings.rate_mbit_s.value_or(kAssumedRateMbitS), settings.rate_mbit_s ? "" : " assumed",
      settings.bitrate_mbit_s);
  if (plan.terrain) text += describe_terrain(plan);
  const auto& [headings, rows] = plan.ignored;
  if (!headings.empty()) text += fmt::format("Ignored columns: {}\n", fmt::join(headings, ", "));
  if (!rows.empty()) text += fmt::format("Ignored rows, which have no role: {}\n", format_list(rows, 10));
  return text;
}

}  // namespace ridgeline
