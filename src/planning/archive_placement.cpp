#include "planning/archive_placement.h"

#include <fmt/format.h>

#include "sites/projection.h"

namespace ridgeline {
namespace {

// Those of the first `archive_count` that are not removed.
archive::ArchiveIds list_present_nodes(const archive::PlacementConfig& config, std::size_t archive_count) {
  archive::ArchiveIds nodes;
  for (archive::ArchiveId node = 0; node < archive_count; ++node) {
    if (!config.retired_nodes.contains(node)) nodes.push_back(node);
  }
  return nodes;
}

archive::ArchiveIds list_active_nodes(const archive::PlacementConfig& config, archive::ArchiveIds nodes) {
  std::erase_if(nodes, [&](archive::ArchiveId node) { return config.retiring_nodes.contains(node); });
  return nodes;
}

// Whether `holders` lacks enough of `former_holders` to miss a saved block.
bool hides_footage(const archive::ArchiveIds& former_holders, const archive::ArchiveIds& holders) {
  const auto displaced_count = std::ranges::count_if(
      former_holders, [&](archive::ArchiveId node) { return std::ranges::find(holders, node) == holders.end(); });
  return displaced_count > 0 && displaced_count >= std::min<std::ptrdiff_t>(std::ssize(former_holders), 2);
}

// Reads of a hashed camera ask only its present nodes, so one of those must have each block that was saved before.
// During a retirement, blocks are saved on the replicas among `previous_active_nodes`.
void check_added_nodes(const Registry& registry, const archive::ArchiveIds& previous_nodes,
                       const archive::ArchiveIds& previous_active_nodes, const archive::ArchiveIds& nodes) {
  const archive::PlacementConfig& config = registry.placement;
  if (previous_nodes.empty()) return;
  // Two replacements may both have a block that reads miss if they retire too, also in separate runs.
  const std::size_t previous_retiring_count = previous_nodes.size() - previous_active_nodes.size();
  const std::size_t retiring_count = nodes.size() - list_active_nodes(config, nodes).size();
  const bool may_retire_two_replacements = previous_retiring_count >= 3 && retiring_count > previous_retiring_count;
  for (const auto& [id, entry] : registry.entries) {
    if (id.role != Role::kCamera || config.cameras.contains(id.index)) continue;
    archive::ArchiveIds holders = archive::select_by_hash(id.index, nodes);
    const bool hides_earlier_footage = hides_footage(archive::select_by_hash(id.index, previous_nodes), holders);
    std::ranges::copy(archive::select_by_hash(id.index, list_active_nodes(config, nodes)), std::back_inserter(holders));
    if (!hides_earlier_footage && !may_retire_two_replacements &&
        !hides_footage(archive::select_by_hash(id.index, previous_active_nodes), holders))
      continue;
    if (may_retire_two_replacements || nodes.size() == previous_nodes.size()) {
      throw ConfigError(fmt::format(
          R"(this change of archive nodes would hide footage of camera "{}" until it is copied; finish the running )"
          "retirement first, and retire one node at a time",
          entry.label));
    }
    throw ConfigError(fmt::format(
        R"(adding {} archive nodes at once would hide footage of camera "{}" until it is copied; add one row, apply the )"
        "actions, and wait until all archive nodes are reconciled before adding the next",
        nodes.size() - previous_nodes.size(), entry.label));
  }
}

}  // namespace

void update_placement(Registry& registry, const Plan& plan, const RegistryChanges& changes, bool is_new_installation,
                      std::uint32_t previous_archive_count) {
  archive::PlacementConfig& placement = registry.placement;
  const archive::ArchiveIds previous_nodes = list_present_nodes(placement, previous_archive_count);
  const archive::ArchiveIds previous_active_nodes = list_active_nodes(placement, previous_nodes);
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
  const archive::ArchiveIds nodes = list_present_nodes(placement, node_positions.size());
  check_added_nodes(registry, previous_nodes, previous_active_nodes, nodes);
  for (const PlannedSite& site : plan.sites) {
    if (site.id.role != Role::kArchive || camera_positions.empty()) continue;
    node_positions.at(site.id.index) = project_position(
        registry.origin,
        {site.record.require_degrees("latitude", -90, 90), site.record.require_degrees("longitude", -180, 180)});
  }
  placement = archive::place_cameras(placement, node_positions, camera_positions, !is_new_installation);
  if (!is_new_installation && (changes.places_cameras || nodes.size() > previous_nodes.size())) {
    placement = archive::balance_cameras(placement, node_positions, camera_positions);
  }
}

void check_archive_steps_applied(const Registry& previous, const Registry& registry,
                                 const PendingActions& pending_actions) {
  std::size_t node_count = 0;
  bool adds_node = false;
  bool has_hashed_camera = false;
  bool is_installed = false;
  std::optional<std::string> unapplied_label;
  for (const auto& [id, entry] : registry.entries) {
    const auto earlier = previous.entries.find(id);
    const bool is_new = earlier == previous.entries.end() || earlier->second.is_removed;
    has_hashed_camera |= id.role == Role::kCamera && !is_new && !registry.placement.cameras.contains(id.index);
    if (entry.is_removed) continue;
    node_count += id.role == Role::kArchive ? 1 : 0;
    adds_node |= id.role == Role::kArchive && is_new;
    if (is_new) continue;
    const NodeAction action = pending_actions.read_action(id);
    is_installed |= action != NodeAction::kInstall;
    if (action > NodeAction::kReload && (id.role == Role::kArchive || id.role == Role::kGateway))
      unapplied_label = entry.label;
  }
  if (!adds_node || node_count <= archive::kMaxReplicaCount || !has_hashed_camera || !is_installed || !unapplied_label)
    return;
  throw ConfigError(fmt::format(
      R"(adding an archive node could hide footage, because the last action for "{}" is not confirmed; leave the row )"
      "out, apply each action, delete its file in pending/, and wait until all archive nodes are reconciled",
      *unapplied_label));
}

}  // namespace ridgeline
