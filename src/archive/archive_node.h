#pragma once

#include <memory>
#include <string>

#include "archive/placement.h"
#include "core/node.h"

namespace ridgeline {

namespace archive {

inline constexpr Duration kMinRetention = 1s;
inline constexpr std::uint64_t kMinSegmentBytes = 4096;
inline constexpr std::uint64_t kMinQuotaBytes = 8 * kMinSegmentBytes;

}  // namespace archive

struct ArchiveConfig {
  // The archive nodes are archive:0 to archive:<archive_count - 1>. Must be the same on every gateway and archive node.
  std::uint32_t archive_count = 3;
  // The SQLite index. If empty, the index is held in memory and rebuilt from the data files on every boot.
  std::string index_path;
  // The directories of the footage disks, relative to the data directory unless absolute. The runtime opens them as
  // NodeContext::footage_disks.
  std::vector<std::string> disks;
  // Measured in the node's running time, never on a wall clock.
  Duration retention = 30 * 24h;
  // Bounds the total size of the data files, by deleting the oldest footage before `retention` ends. 0 = no quota.
  std::uint64_t quota_bytes = 0;
  // A segment is compacted into per-camera chunks at this size, or at an eighth of `quota_bytes` if that is less.
  std::uint64_t segment_bytes = std::uint64_t{4} << 30;
  // The least time between two group commits.
  Duration commit_interval = 10ms;
  // The time in which the background scrub verifies all stored blocks once.
  Duration scrub_period = 14 * 24h;
  archive::PlacementConfig placement;
  // Refused, since one whose host still runs has an outdated placement for good.
  std::set<NodeId> retired_nodes;
};

// Uses context.network and the context's disks, and reports on_durable(). Throws ConfigError if `config` is invalid.
std::unique_ptr<Node> make_archive_node(const NodeContext& context, const ArchiveConfig& config);

}  // namespace ridgeline
