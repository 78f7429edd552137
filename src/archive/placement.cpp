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
                              const std::map<CameraId, Position>& camera_positions, bool has_hashed_footage) {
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
        return std::tuple(contains_node(replicas, node), camera_counts[node] >= max_camera_count,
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

PlacementConfig balance_cameras(PlacementConfig config, std::span<const Position> node_positions,
                                const std::map<CameraId, Position>& camera_positions) {
  if (config.cameras.empty()) return config;
  const Placement initial(static_cast<std::uint32_t>(node_positions.size()), config);
  std::vector<double> camera_counts(node_positions.size());
  for (const auto& [camera, placement] : config.cameras) {
    for (const ArchiveId node : placement.replicas) ++camera_counts[node];
  }
  const double mean_count = static_cast<double>(config.cameras.size() * initial.get_replica_count()) /
                            static_cast<double>(initial.get_active_nodes().size());
  for (;;) {
    const auto extremes =
        std::ranges::minmax(initial.get_active_nodes(), {}, [&](ArchiveId node) { return camera_counts[node]; });
    const ArchiveId target = extremes.min;
    const ArchiveId source = extremes.max;
    const bool is_balanced =
        camera_counts[target] * kMaxLoadFactor >= mean_count && camera_counts[source] <= mean_count * kMaxLoadFactor;
    if (is_balanced || camera_counts[source] - camera_counts[target] < 2) return config;
    // The added distance, and the camera.
    std::optional<std::pair<double, CameraId>> best;
    for (const auto& [camera, placement] : config.cameras) {
      if (!contains_node(placement.replicas, source) || contains_node(placement.replicas, target) ||
          placement.replicas.size() + placement.former_replicas.size() >= kMaxHolderCount) {
        continue;
      }
      const std::pair move{compute_distance_m(node_positions[target], camera_positions, camera) -
                               compute_distance_m(node_positions[source], camera_positions, camera),
                           camera};
      best = std::min(move, best.value_or(move));
    }
    if (!best) return config;
    CameraPlacement& moved = config.cameras.at(best->second);
    std::ranges::replace(moved.replicas, source, target);
    std::erase(moved.former_replicas, target);
    moved.former_replicas.push_back(source);
    --camera_counts[source];
    ++camera_counts[target];
  }
}

}  // namespace ridgeline::archive
