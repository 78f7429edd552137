#include "archive/placement.h"

#include "core/random.h"

namespace ridgeline::archive {

Replicas select_replicas(CameraId camera, std::uint32_t archive_count) {
  const auto compute_score = [seed = mix_seed(camera, 0)](ArchiveId node) { return mix_seed(seed, node); };
  Replicas replicas;
  for (ArchiveId node = 0; node < archive_count; ++node) {
    if (replicas.size() < kMaxReplicaCount) {
      replicas.push_back(node);
      continue;
    }
    ArchiveId& lowest = *std::ranges::min_element(replicas, {}, compute_score);
    if (compute_score(node) > compute_score(lowest)) lowest = node;
  }
  return replicas;
}

bool is_replica(ArchiveId node, CameraId camera, std::uint32_t archive_count) {
  return std::ranges::count(select_replicas(camera, archive_count), node) > 0;
}

}  // namespace ridgeline::archive
