#include "archive/store_forwarder.h"

namespace ridgeline::archive {
namespace {

// A shorter queue is a burst of keyframes, and must not send a block through another site.
constexpr Duration kIgnoredQueueDelay = 50ms;
// Round trips within one site differ by less.
constexpr Duration kSameSiteTolerance = 2ms;
// Behind a longer queue, the origin's own copy arrives first. This also bounds a forwarder's memory.
constexpr Duration kMaxQueueDelay = 200ms;

}  // namespace

ArchiveId choose_next_hop(MonotonicTime now, const ArchiveLinks& links, const ArchiveIds& nodes, CameraId camera) {
  const auto get_cost = [&](ArchiveId node) {
    const PathEstimator& path = links.get_link(node).round_trip;
    return path.get_base_delay() + std::max(path.get_queue_delay(now) - kIgnoredQueueDelay, Duration::zero());
  };
  const Duration min_cost = get_cost(std::ranges::min(nodes, {}, get_cost));
  ArchiveIds nearest = nodes;
  std::erase_if(nearest, [&](ArchiveId node) { return get_cost(node) > min_cost + kSameSiteTolerance; });
  return nearest[camera % nearest.size()];
}

void forward_block(MonotonicTime now, ArchiveLinks& links, WiredNetwork& network, ForwardRequest request) {
  ForwardFailure failure{get_key(request.store.block.header)};
  for (const ArchiveId node : std::exchange(request.targets, {})) {
    const bool is_reachable = links.is_peer(to_node_id(node)) && links.get_link(node).is_responsive() &&
                              links.get_link(node).round_trip.get_queue_delay(now) <= kMaxQueueDelay;
    (is_reachable ? request.targets : failure.targets).push_back(node);
  }
  if (!failure.targets.empty()) network.send({Role::kGateway, request.origin}, encode_forwarding_message(failure));
  if (request.targets.empty()) return;
  for (const ArchiveId node : request.targets) links.mark_busy(node);
  const ArchiveId next_hop = choose_next_hop(now, links, request.targets, failure.key.camera);
  network.send(to_node_id(next_hop), encode_forwarding_message(std::move(request)));
}

bool accept_forwarded_block(MonotonicTime now, ArchiveLinks& links, WiredNetwork& network, ArchiveId self,
                            ForwardRequest request) {
  // Each hop removes a target, so no request circulates.
  if (request.targets.size() > kMaxReplicaCount || std::erase(request.targets, self) == 0) return false;
  forward_block(now, links, network, std::move(request));
  return true;
}

}  // namespace ridgeline::archive
