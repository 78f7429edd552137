#include "planning/terrain_report.h"

#include <nlohmann/json.hpp>

#include "planning/plan_terrain.h"
#include "planning/report_text.h"

namespace ridgeline {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::size_t kMaxListedSiteCount = 4;

std::vector<std::string> list_neighbor_labels(const Plan& plan, const RelaySite& relay) {
  std::vector<std::string> labels(relay.neighbors.size());
  std::ranges::transform(relay.neighbors, labels.begin(), [&](std::uint32_t site) { return plan.sites[site].label; });
  return labels;
}

std::string describe_relay_site(const Plan& plan, const LoadCase& worst_case, const RelaySite& relay) {
  std::vector<std::string> gains;
  if (relay.connected_camera_count > 0)
    gains.push_back("connects " + format_count(relay.connected_camera_count, "camera"));
  if (relay.protected_camera_count > 0)
    gains.push_back("a second route for " + format_count(relay.protected_camera_count, "camera"));
  gains.push_back(fmt::format(
      "load {:.3f} to {:.3f}{}", worst_case.bottleneck.get_load(), relay.load,
      worst_case.failed_gateway == kNoSite ? "" : " with " + plan.sites[worst_case.failed_gateway].label + " down"));
  return fmt::format("{:.5f}, {:.5f}, at {:.0f} m: {}\n      links to {}", relay.position.latitude,
                     relay.position.longitude, relay.elevation_m, fmt::join(gains, "; "),
                     format_list(list_neighbor_labels(plan, relay), kMaxListedSiteCount));
}

}  // namespace

TerrainCheck check_terrain(const Plan& plan, const PlanCheck& check) {
  std::vector<GeographicPosition> positions;
  std::vector<CameraView> cameras;
  const Routes routes = find_routes(plan);
  for (std::size_t index = 0; index < plan.sites.size(); ++index) {
    const PlannedSite& site = plan.sites[index];
    if (site.has_radio()) positions.push_back(site.geographic_position);
    // Nobody sees the video of a camera without a route.
    if (site.id.role != Role::kCamera || !routes.hop_counts[index]) continue;
    const bool is_fixed = !site.steering && site.bearing_degrees;
    cameras.push_back({plan.terrain->antennas[index], site.bearing_degrees.value_or(0),
                       is_fixed ? site.field_of_view_degrees.value_or(360) : 360});
  }
  return {compute_coverage(plan.terrain->grid, positions, plan.settings.range_m, cameras, plan.settings.terrain),
          rank_relay_sites(plan, check)};
}

std::string format_terrain_check(const Plan& plan, const PlanCheck& check, const TerrainCheck& terrain_check) {
  const auto& [coverage, relay_sites] = terrain_check;
  const auto describe_shares = [&](std::uint32_t CoverageCell::*member) {
    return fmt::format("{:.0f}% seen by no camera, {:.0f}% by only one",
                       100 * terrain_check.coverage.compute_share(member, 0),
                       100 * terrain_check.coverage.compute_share(member, 1));
  };
  std::string text = fmt::format(
      "\nCoverage of the {:.0f} km² within radio range, by cameras within {:g} km:\n  the ground: {}\n  a plume of "
      "{:g} m: {}\n",
      coverage.compute_area_km2(), plan.settings.terrain.view_range_m / 1000,
      describe_shares(&CoverageCell::ground_camera_count), plan.settings.terrain.plume_height_m,
      describe_shares(&CoverageCell::plume_camera_count));
  text += fmt::format("\nSites for the next relay:{}\n", relay_sites.empty() ? " none would help" : "");
  for (std::size_t index = 0; index < relay_sites.size(); ++index)
    text += fmt::format("  {}. {}\n", index + 1, describe_relay_site(plan, find_worst_case(check), relay_sites[index]));
  return text;
}

Json make_terrain_check_json(const Plan& plan, const TerrainCheck& terrain_check) {
  const Coverage& coverage = terrain_check.coverage;
  Json obstructed_links = Json::array();
  for (const auto& [first, second] : plan.terrain->obstructed_links)
    obstructed_links.push_back(Json::array({plan.sites[first].label, plan.sites[second].label}));
  Json relay_sites = Json::array();
  for (const RelaySite& relay : terrain_check.relay_sites) {
    relay_sites.push_back({{"latitude", relay.position.latitude},
                           {"longitude", relay.position.longitude},
                           {"elevation_m", relay.elevation_m},
                           {"connected_camera_count", relay.connected_camera_count},
                           {"protected_camera_count", relay.protected_camera_count},
                           {"load", relay.load},
                           {"links", list_neighbor_labels(plan, relay)}});
  }
  const auto describe_shares = [&](std::uint32_t CoverageCell::*member) {
    return Json{{"unseen_ratio", coverage.compute_share(member, 0)},
                {"single_camera_ratio", coverage.compute_share(member, 1)}};
  };
  return {{"link_count", plan.terrain->link_count},
          {"obstructed_link_count", obstructed_links.size()},
          {"coverage",
           {{"area_km2", coverage.compute_area_km2()},
            {"ground", describe_shares(&CoverageCell::ground_camera_count)},
            {"plume", describe_shares(&CoverageCell::plume_camera_count)}}},
          {"relay_sites", relay_sites},
          {"obstructed_links", obstructed_links}};
}

}  // namespace ridgeline
