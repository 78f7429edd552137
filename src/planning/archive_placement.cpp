#include "planning/archive_placement.h"

#include <fmt/format.h>

#include "planning/archive_hosts.h"
#include "planning/report_text.h"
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

// Returns whether every archive row has coordinates.
bool update_membership(archive::PlacementConfig& placement, const Plan& plan, const RegistryChanges& changes) {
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
  return has_coordinates;
}

// Leaves all at the origin if no archive row has coordinates, so that the load alone decides.
void read_node_positions(const Plan& plan, GeographicPosition origin, std::vector<Position>& node_positions) {
  const auto has_coordinates = [](const PlannedSite& site) {
    return site.id.role == Role::kArchive && site.record.fields.contains("latitude");
  };
  if (std::ranges::none_of(plan.sites, has_coordinates)) return;
  for (const PlannedSite& site : plan.sites) {
    if (site.id.role == Role::kArchive)
      node_positions.at(site.id.index) = project_position(origin, read_archive_position(site));
  }
}

// An existing installation is not refused, since it must still be able to revoke keys and to add a host.
void check_host_count(const ArchiveHosts& hosts, const archive::ArchiveIds& active_nodes, bool is_new_installation,
                      std::vector<std::string>& warnings) {
  const std::size_t host_count = hosts.stated.count_hosts(active_nodes);
  if (host_count >= std::min(active_nodes.size(), archive::kMaxReplicaCount)) return;
  const std::string message = fmt::format(
      "the {} archive nodes are on {}, by their wired_address or host, so the failure of one host can lose saved "
      "footage; use at least {} hosts, or one archive row for each host",
      active_nodes.size(), format_count(host_count, "host"), archive::kMaxReplicaCount);
  if (is_new_installation && !hosts.is_loopback) throw ConfigError(message);
  warnings.push_back(message);
}

// Moving footage takes days and disk space, so a presumption alone moves none.
void warn_of_presumed_hosts(const Registry& registry, std::uint32_t archive_count, const archive::HostMap& hosts,
                            std::vector<std::string>& warnings) {
  const archive::Placement placement(archive_count, registry.placement);
  const std::size_t expected_count =
      std::min(placement.get_replica_count(), hosts.count_hosts(placement.get_active_nodes()));
  const std::size_t camera_count = std::ranges::count_if(registry.entries, [&](const auto& entry) {
    return entry.first.role == Role::kCamera &&
           hosts.count_hosts(placement.list_replicas(entry.first.index)) < expected_count;
  });
  if (camera_count == 0) return;
  warnings.push_back(
      fmt::format("archive nodes at one position, which may be one host, hold several replicas of {}; fill in the host "
                  "column of the archive rows",
                  format_count(camera_count, "camera")));
}

}  // namespace

std::vector<std::string> update_placement(Registry& registry, const Plan& plan, const RegistryChanges& changes,
                                          const std::map<Role, std::uint32_t>& previous_counts) {
  const bool is_new_installation = previous_counts.empty();
  const auto get_previous_count = [&](Role role) {
    return previous_counts.contains(role) ? previous_counts.at(role) : 0;
  };
  const std::uint32_t previous_camera_count = get_previous_count(Role::kCamera);
  archive::PlacementConfig& placement = registry.placement;
  const archive::Placement previous(get_previous_count(Role::kArchive),
                                    {placement.retiring_nodes, placement.retired_nodes});
  const bool has_coordinates = update_membership(placement, plan, changes);
  const auto archive_count =
      static_cast<std::uint32_t>(plan.count_sites(Role::kArchive) + placement.retired_nodes.size());
  const archive::ArchiveIds nodes = list_present_nodes(placement, archive_count);
  const archive::ArchiveIds active_nodes = list_active_nodes(placement, nodes);
  const ArchiveHosts hosts = find_archive_hosts(plan);
  std::vector<std::string> warnings;
  check_host_count(hosts, active_nodes, is_new_installation, warnings);
  // Moving a camera restarts the wired nodes and copies its footage, so later cameras move only on request.
  const bool places_all =
      has_coordinates && nodes.size() > archive::kMaxReplicaCount && (is_new_installation || changes.places_cameras);
  // The hash ignores hosts.
  const auto needs_listing = [&](const archive::HostMap& map) {
    const std::size_t host_count = map.count_hosts(active_nodes);
    return active_nodes.size() > archive::kMaxReplicaCount && host_count > 1 && host_count < active_nodes.size();
  };
  const bool lists_all = needs_listing(hosts.stated);
  const bool lists_new = needs_listing(hosts.presumed);
  std::map<CameraId, Position> camera_positions;
  for (const auto& [id, entry] : registry.entries) {
    if (id.role != Role::kCamera) continue;
    const bool is_placed = placement.cameras.contains(id.index) || (places_all && !entry.is_removed);
    if (!is_placed && !lists_all && !(lists_new && id.index >= previous_camera_count)) continue;
    camera_positions[id.index] = project_position(registry.origin, {entry.site.latitude_deg, entry.site.longitude_deg});
    if (is_placed || id.index >= previous_camera_count) continue;
    // It keeps as many of its hashed replicas as it can.
    const archive::ArchiveIds holders = previous.list_holders(id.index);
    const auto former_begin = holders.begin() + std::ssize(previous.list_replicas(id.index));
    placement.cameras[id.index] = {{holders.begin(), former_begin}, {former_begin, holders.end()}};
  }
  check_added_nodes(registry, previous.get_nodes(), previous.get_active_nodes(), nodes);
  std::vector<Position> node_positions(archive_count);
  if (!camera_positions.empty()) read_node_positions(plan, registry.origin, node_positions);
  if (const std::size_t count =
          evict_colocated_replicas(placement, active_nodes, changes.places_cameras ? hosts.presumed : hosts.stated)) {
    warnings.push_back(fmt::format("replicas of {} shared a host, and move to other hosts. Leave room for the copies",
                                   format_count(count, "camera")));
  }
  placement = place_cameras(placement, node_positions, camera_positions, !is_new_installation, hosts.presumed);
  if (!is_new_installation && (changes.places_cameras || nodes.size() > previous.get_nodes().size())) {
    placement = balance_cameras(placement, node_positions, camera_positions, hosts.presumed);
  }
  warn_of_presumed_hosts(registry, archive_count, hosts.presumed, warnings);
  return warnings;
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
    has_hashed_camera |= id.role == Role::kCamera && !is_new && !previous.placement.cameras.contains(id.index);
    if (entry.is_removed) continue;
    node_count += id.role == Role::kArchive ? 1 : 0;
    adds_node |= id.role == Role::kArchive && is_new;
  }
  if (!adds_node || node_count <= archive::kMaxReplicaCount || !has_hashed_camera) return;
  for (const auto& [id, entry] : registry.entries) {
    const auto earlier = previous.entries.find(id);
    if (entry.is_removed || earlier == previous.entries.end() || earlier->second.is_removed) continue;
    const NodeAction action = pending_actions.read_action(id);
    is_installed |= action != NodeAction::kInstall;
    if (action > NodeAction::kReload && (id.role == Role::kArchive || id.role == Role::kGateway))
      unapplied_label = entry.label;
  }
  if (!is_installed || !unapplied_label) return;
  throw ConfigError(fmt::format(
      R"(adding an archive node could hide footage, because the last action for "{}" is not confirmed; leave the row )"
      "out, apply each action, delete its file in pending/, and wait until all archive nodes are reconciled",
      *unapplied_label));
}

}  // namespace ridgeline
