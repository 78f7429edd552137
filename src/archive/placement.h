#pragma once

#include <algorithm>
#include <boost/container/static_vector.hpp>

#include "core/ids.h"

namespace ridgeline::archive {

inline constexpr std::size_t kMaxReplicaCount = 3;
inline constexpr std::uint32_t kMaxArchiveCount = 1024;

// The NodeId::index of an archive node.
using ArchiveId = std::uint32_t;
using Replicas = boost::container::static_vector<ArchiveId, kMaxReplicaCount>;

// Returns the nodes that store `camera`, by rendezvous hashing: adding a node moves at most one of them.
Replicas select_replicas(CameraId camera, std::uint32_t archive_count);
bool is_replica(ArchiveId node, CameraId camera, std::uint32_t archive_count);

// How many replicas must hold a block before it is released, and must agree that there is no footage.
constexpr int get_quorum_size(std::uint32_t archive_count) { return archive_count <= 1 ? 1 : 2; }

}  // namespace ridgeline::archive
