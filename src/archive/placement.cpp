#include "archive/placement.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <optional>
#include <utility>

#include "core/error.h"
#include "core/random.h"

namespace ridgeline::archive {
namespace {

// A node takes this multiple of the mean number of cameras, so that the last cameras also find near nodes.
constexpr double kMaxLoadFactor = 1.1;

bool contains_node(const ArchiveIds& nodes, ArchiveId node) { return std::ranges::find(nodes, node) != nodes.end(); }

double compute_distance_m(Position node, const std::map<CameraId, Position>& camera_positions, CameraId camera) {
  const auto known = camera_positions.find(camera);
  const Position position = known != camera_positions.end() ? known->second : Position{};
  return std::hypot(node.x_m - position.x_m, node.y_m - position.y_m);
}

}  // namespace

void HostMap::merge_hosts(ArchiveId first, ArchiveId second) {
  while (hosts_.size() <= std::max(first, second)) hosts_.push_back(static_cast<ArchiveId>(hosts_.size()));
  std::ranges::replace(hosts_, get_host(first), get_host(second));
}

std::size_t HostMap::count_hosts(const ArchiveIds& nodes) const {
  std::set<ArchiveId> hosts;
  for (const ArchiveId node : nodes) hosts.insert(get_host(node));
  return hosts.size();
}

std::size_t HostMap::count_colocated(const ArchiveIds& nodes, ArchiveId node) const {
  return std::ranges::count(nodes, get_host(node), [this](ArchiveId other) { return get_host(other); });
}

ArchiveIds select_by_hash(CameraId camera, const ArchiveIds& nodes) {
  const auto compute_score = [seed = mix_seed(camera, 0)](ArchiveId node) { return mix_seed(seed, node); };
  ArchiveIds replicas;
  for (const ArchiveId node : nodes) {
    if (replicas.size() < kMaxReplicaCount) {
      replicas.push_back(node);
      continue;
    }
    ArchiveId& lowest = *std::ranges::min_element(replicas, {}, compute_score);
    if (compute_score(node) > compute_score(lowest)) lowest = node;
  }
  return replicas;
}

Placement::Placement(std::uint32_t archive_count, PlacementConfig config)
    : archive_count_(archive_count), config_(std::move(config)) {
  if (archive_count > kMaxArchiveCount) {
    throw ConfigError(fmt::format("archive_count must be in [0, {}], got {}", kMaxArchiveCount, archive_count));
  }
  for (ArchiveId node = 0; node < archive_count; ++node) {
    if (config_.retired_nodes.contains(node)) continue;
    nodes_.push_back(node);
    if (!is_retiring(node)) active_nodes_.push_back(node);
  }
  if (active_nodes_.size() < std::min<std::size_t>(archive_count, 2)) {
    throw ConfigError(fmt::format("a block is saved on 2 archive nodes, but only {} of {} are not retiring or retired",
                                  active_nodes_.size(), archive_count));
  }
  const auto add_to_digest = [this](const ArchiveIds& nodes) {
    for (const ArchiveId node : nodes) digest_ = mix_seed(digest_, node);
  };
  add_to_digest(active_nodes_);
  for (const auto& [camera, placement] : config_.cameras) {
    validate_camera(camera, placement);
    digest_ = mix_seed(digest_, camera);
    add_to_digest(placement.replicas);
  }
}

void Placement::validate_camera(CameraId camera, const CameraPlacement& placement) const {
  const auto& [replicas, former_replicas] = placement;
  std::set<ArchiveId> holders(replicas.begin(), replicas.end());
  if (holders.size() != get_replica_count() || holders.size() != replicas.size() ||
      !std::ranges::includes(active_nodes_, holders)) {
    throw ConfigError(
        fmt::format("the replicas of camera:{} must be {} different archive nodes that are not retiring or retired, "
                    "got {}",
                    camera, get_replica_count(), replicas));
  }
  holders.insert(former_replicas.begin(), former_replicas.end());
  if (holders.size() != replicas.size() + former_replicas.size() || holders.size() > kMaxHolderCount ||
      (!holders.empty() && *holders.rbegin() >= archive_count_)) {
    throw ConfigError(fmt::format("the former replicas of camera:{} must be at most {} other archive nodes, got {}",
                                  camera, kMaxHolderCount - replicas.size(), former_replicas));
  }
}

ArchiveIds Placement::list_replicas(CameraId camera) const {
  const auto listed = config_.cameras.find(camera);
  return listed != config_.cameras.end() ? listed->second.replicas : select_by_hash(camera, active_nodes_);
}

ArchiveIds Placement::list_holders(CameraId camera) const {
  ArchiveIds holders = list_replicas(camera);
  const auto listed = config_.cameras.find(camera);
  for (const ArchiveId node :
       listed != config_.cameras.end() ? listed->second.former_replicas : select_by_hash(camera, nodes_)) {
    if (!contains_node(holders, node) && !config_.retired_nodes.contains(node)) holders.push_back(node);
  }
  return holders;
}

bool Placement::is_replica(ArchiveId node, CameraId camera) const { return contains_node(list_replicas(camera), node); }

PlacementConfig place_cameras(PlacementConfig config, std::span<const Position> node_positions,
                              const std::map<CameraId, Position>& camera_positions, bool has_hashed_footage,
                              const HostMap& hosts) {
  const Placement hashed(static_cast<std::uint32_t>(node_positions.size()),
                         {config.retiring_nodes, config.retired_nodes});
  const ArchiveIds& active_nodes = hashed.get_active_nodes();
  for (const auto& [camera, position] : camera_positions) {
    config.cameras.try_emplace(
        camera, CameraPlacement{.former_replicas = has_hashed_footage ? hashed.list_holders(camera) : ArchiveIds{}});
  }
  std::vector<double> camera_counts(node_positions.size());
  for (auto& [camera, placement] : config.cameras) {
    for (const ArchiveId node : std::exchange(placement.replicas, {})) {
      const bool is_kept = contains_node(active_nodes, node);
      (is_kept ? placement.replicas : placement.former_replicas).push_back(node);
      ++camera_counts.at(node);
    }
  }
  const double max_camera_count = kMaxLoadFactor *
                                  static_cast<double>(config.cameras.size() * hashed.get_replica_count()) /
                                  static_cast<double>(std::max<std::size_t>(active_nodes.size(), 1));
  // Every camera gets its first replica before any gets its second.
  for (std::size_t round = 0; round < hashed.get_replica_count(); ++round) {
    for (auto& [camera, placement] : config.cameras) {
      ArchiveIds& replicas = placement.replicas;
      if (replicas.size() > round) continue;
      const ArchiveId nearest = std::ranges::min(active_nodes, {}, [&, camera = camera](ArchiveId node) {
        return std::tuple(contains_node(replicas, node), hosts.count_colocated(replicas, node),
                          camera_counts[node] >= max_camera_count,
                          compute_distance_m(node_positions[node], camera_positions, camera), camera_counts[node]);
      });
      replicas.push_back(nearest);
      ++camera_counts[nearest];
    }
  }
  for (auto& [camera, placement] : config.cameras) {
    std::erase_if(placement.former_replicas, [&config, &replicas = placement.replicas](ArchiveId node) {
      return contains_node(replicas, node) || config.retired_nodes.contains(node);
    });
  }
  return config;
}

std::size_t evict_colocated_replicas(PlacementConfig& config, const ArchiveIds& active_nodes, const HostMap& hosts) {
  const std::size_t replica_count = std::min(kMaxReplicaCount, active_nodes.size());
  const std::size_t max_colocated_count = replica_count - std::min(replica_count, hosts.count_hosts(active_nodes));
  std::size_t changed_count = 0;
  for (auto& [camera, placement] : config.cameras) {
    const std::size_t former_count = placement.former_replicas.size();
    ArchiveIds kept_nodes;
    for (const ArchiveId node : placement.replicas) {
      if (!contains_node(active_nodes, node)) continue;
      kept_nodes.push_back(node);
      if (kept_nodes.size() - hosts.count_hosts(kept_nodes) <= max_colocated_count) continue;
      kept_nodes.pop_back();
      placement.former_replicas.push_back(node);
    }
    std::erase_if(placement.replicas,
                  [&former = placement.former_replicas](ArchiveId node) { return contains_node(former, node); });
    changed_count += placement.former_replicas.size() > former_count ? 1 : 0;
  }
  return changed_count;
}

PlacementConfig balance_cameras(PlacementConfig config, std::span<const Position> node_positions,
                                const std::map<CameraId, Position>& camera_positions, const HostMap& hosts) {
  if (config.cameras.empty()) return config;
  const Placement initial(static_cast<std::uint32_t>(node_positions.size()), config);
  std::vector<double> camera_counts(node_positions.size());
  for (const auto& [camera, placement] : config.cameras) {
    for (const ArchiveId node : placement.replicas) ++camera_counts[node];
  }
  const double mean_count = static_cast<double>(config.cameras.size() * initial.get_replica_count()) /
                            static_cast<double>(initial.get_active_nodes().size());
  for (ArchiveIds targets = initial.get_active_nodes(); !targets.empty();) {
    const ArchiveId target = std::ranges::min(targets, {}, [&](ArchiveId node) { return camera_counts[node]; });
    const bool is_underloaded = camera_counts[target] * kMaxLoadFactor < mean_count;
    // The source's negated load, the added distance, the camera and the source.
    std::optional<std::tuple<double, double, CameraId, ArchiveId>> best;
    for (const auto& [camera, placement] : config.cameras) {
      if (contains_node(placement.replicas, target) ||
          placement.replicas.size() + placement.former_replicas.size() >= kMaxHolderCount) {
        continue;
      }
      const bool uses_target_host = hosts.count_colocated(placement.replicas, target) > 0;
      for (const ArchiveId source : placement.replicas) {
        const bool is_useful = camera_counts[source] - camera_counts[target] >= 2 &&
                               (is_underloaded || camera_counts[source] > mean_count * kMaxLoadFactor);
        if (!is_useful || (best && -camera_counts[source] > std::get<0>(*best)) ||
            (uses_target_host && hosts.count_colocated({source}, target) == 0)) {
          continue;
        }
        const std::tuple move{-camera_counts[source],
                              compute_distance_m(node_positions[target], camera_positions, camera) -
                                  compute_distance_m(node_positions[source], camera_positions, camera),
                              camera, source};
        best = std::min(move, best.value_or(move));
      }
    }
    if (!best) {
      std::erase(targets, target);
      continue;
    }
    const auto [negated_load, distance_m, camera, source] = *best;
    CameraPlacement& moved = config.cameras.at(camera);
    std::ranges::replace(moved.replicas, source, target);
    std::erase(moved.former_replicas, target);
    moved.former_replicas.push_back(source);
    --camera_counts[source];
    ++camera_counts[target];
  }
  return config;
}

}  // namespace ridgeline::archive
