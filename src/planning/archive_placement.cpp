#include "planning/archive_placement.h"

#include <fmt/format.h>

#include "sites/projection.h"

namespace ridgeline {

void update_placement(Registry& registry, const Plan& plan, const RegistryChanges& changes, bool is_new_installation) {
  archive::PlacementConfig& placement = registry.placement;
  for (const std::string& label : changes.retiring_labels) {
    const auto site = std::ranges::find_if(plan.sites, [&](const PlannedSite& candidate) {
      return candidate.id.role == Role::kArchive && candidate.label == label;
    });
    if (site == plan.sites.end()) {
      throw ConfigError(fmt::format(R"(--retire "{}": no archive node in the site list has this id)", label));
    }
    placement.retiring_nodes.insert(site->id.index);
  }
  bool has_coordinates = true;
  for (const PlannedSite& site : plan.sites) {
    if (site.id.role != Role::kArchive) continue;
    // A removed node whose row is restored.
    placement.retired_nodes.erase(site.id.index);
    has_coordinates = has_coordinates && site.record.fields.contains("latitude");
  }
  if (changes.places_cameras && !has_coordinates) {
    throw ConfigError("--place-cameras needs the latitude and longitude of every archive node");
  }
  // Moving a camera restarts the wired nodes and copies its footage, so later cameras move only on request.
  const bool places_all = has_coordinates && plan.count_sites(Role::kArchive) > archive::kMaxReplicaCount &&
                          (is_new_installation || changes.places_cameras);
  std::map<CameraId, Position> camera_positions;
  for (const auto& [id, entry] : registry.entries) {
    if (id.role == Role::kCamera && (placement.cameras.contains(id.index) || (places_all && !entry.is_removed))) {
      camera_positions[id.index] =
          project_position(registry.origin, {entry.site.latitude_deg, entry.site.longitude_deg});
    }
  }
  std::vector<Position> node_positions(plan.count_sites(Role::kArchive) + placement.retired_nodes.size());
  for (const PlannedSite& site : plan.sites) {
    if (site.id.role != Role::kArchive || camera_positions.empty()) continue;
    node_positions.at(site.id.index) = project_position(
        registry.origin,
        {site.record.require_degrees("latitude", -90, 90), site.record.require_degrees("longitude", -180, 180)});
  }
  placement = archive::place_cameras(placement, node_positions, camera_positions, !is_new_installation);
}

}  // namespace ridgeline
