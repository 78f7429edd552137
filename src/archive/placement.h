#pragma once

#include <algorithm>
#include <map>
#include <set>
#include <span>
#include <vector>

#include "core/ids.h"
#include "core/units.h"

namespace ridgeline::archive {

inline constexpr std::size_t kMaxReplicaCount = 3;
// A camera's replicas and former replicas.
inline constexpr std::size_t kMaxHolderCount = 16;
inline constexpr std::uint32_t kMaxArchiveCount = 1024;

// The NodeId::index of an archive node.
using ArchiveId = std::uint32_t;
using ArchiveIds = std::vector<ArchiveId>;

struct CameraPlacement {
  // These store new blocks, and copy the camera's footage from the former replicas.
  ArchiveIds replicas;
  // Read too. They can be forgotten once every node is reconciled.
  ArchiveIds former_replicas;
  bool operator==(const CameraPlacement&) const = default;
};

// Must be the same on every gateway and archive node.
struct PlacementConfig {
  // These nodes take no new blocks, and run until the others have copied their footage.
  std::set<ArchiveId> retiring_nodes;
  // These are gone. Their numbers are not reused.
  std::set<ArchiveId> retired_nodes;
  // Other cameras are placed by rendezvous hashing, so adding or retiring a node moves at most one replica of each.
  std::map<CameraId, CameraPlacement> cameras;
  bool operator==(const PlacementConfig&) const = default;
};

// Which nodes run on one host, and so fail together. Initially each has its own.
class HostMap {
 public:
  void merge_hosts(ArchiveId first, ArchiveId second);
  [[nodiscard]] std::size_t count_hosts(const ArchiveIds& nodes) const;
  // How many of `nodes` are on the host of `node`.
  [[nodiscard]] std::size_t count_colocated(const ArchiveIds& nodes, ArchiveId node) const;

 private:
  [[nodiscard]] ArchiveId get_host(ArchiveId node) const { return node < hosts_.size() ? hosts_[node] : node; }

  // By node. A host is identified by one of its nodes.
  ArchiveIds hosts_;
};

// The replicas among `nodes` of a camera that is not listed.
ArchiveIds select_by_hash(CameraId camera, const ArchiveIds& nodes);

// Which nodes store which camera.
class Placement {
 public:
  // Throws ConfigError.
  explicit Placement(std::uint32_t archive_count, PlacementConfig config = {});

  [[nodiscard]] ArchiveIds list_replicas(CameraId camera) const;
  // The replicas, followed by the former replicas that are not retired.
  [[nodiscard]] ArchiveIds list_holders(CameraId camera) const;
  [[nodiscard]] bool is_replica(ArchiveId node, CameraId camera) const;
  [[nodiscard]] bool is_retiring(ArchiveId node) const { return config_.retiring_nodes.contains(node); }
  // All that are not retired, in ascending order.
  [[nodiscard]] const ArchiveIds& get_nodes() const { return nodes_; }
  // Neither retiring nor retired.
  [[nodiscard]] const ArchiveIds& get_active_nodes() const { return active_nodes_; }
  [[nodiscard]] std::size_t get_replica_count() const { return std::min(kMaxReplicaCount, active_nodes_.size()); }
  // How many replicas must hold a block before it is released, and must agree that there is no footage.
  [[nodiscard]] int get_quorum_size() const { return active_nodes_.size() <= 1 ? 1 : 2; }
  // Equal on two nodes only if their placements are.
  [[nodiscard]] std::uint64_t get_digest() const { return digest_; }

 private:
  void validate_camera(CameraId camera, const CameraPlacement& placement) const;

  std::uint32_t archive_count_;
  PlacementConfig config_;
  ArchiveIds nodes_;
  ArchiveIds active_nodes_;
  std::uint64_t digest_ = 0;
};

// Returns `config` with every camera of `camera_positions` listed, on different hosts, on near nodes and with a
// balanced load. A camera that is already listed keeps its replicas, except retiring ones. If `has_hashed_footage`, any
// other camera keeps its hashed replicas as former ones. `node_positions` is indexed by ArchiveId. Throws ConfigError.
PlacementConfig place_cameras(PlacementConfig config, std::span<const Position> node_positions,
                              const std::map<CameraId, Position>& camera_positions, bool has_hashed_footage,
                              const HostMap& hosts = {});

// Turns the listed replicas that share a host into former ones, as far as `active_nodes` have other hosts.
// place_cameras() then replaces them. Returns the number of cameras that it changed.
std::size_t evict_colocated_replicas(PlacementConfig& config, const ArchiveIds& active_nodes, const HostMap& hosts);

// Returns `config` with replicas moved from the fullest nodes to the emptiest, until all are within a tenth of the
// mean, or `hosts` allows no further move. It moves those that add the least distance. Requires a result of
// place_cameras() for the same positions.
PlacementConfig balance_cameras(PlacementConfig config, std::span<const Position> node_positions,
                                const std::map<CameraId, Position>& camera_positions, const HostMap& hosts = {});

}  // namespace ridgeline::archive
