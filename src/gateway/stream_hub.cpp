#include "gateway/stream_hub.h"

#include <algorithm>

namespace ridgeline {
namespace {

// One ID for all of a gateway's subscriptions keeps queued blocks valid when the options change.
constexpr SubscriptionId kPeerSubscriptionId = 0;

SubscriptionOptions get_options(const Subscriber& subscriber, CameraId camera) {
  return subscriber.get_subscriptions().at(camera).options;
}

}  // namespace

void StreamHub::add_peer(Subscriber& peer) {
  peers_.push_back(&peer);
  for (const auto& [camera, stream] : streams_) {
    if (!stream.upstream) continue;
    peer.send(Subscribe{camera, kPeerSubscriptionId, *stream.upstream, stream.cache.get_next_block(), kLiveDeadline});
  }
}

void StreamHub::subscribe(MonotonicTime now, Subscriber& subscriber, const Subscribe& request) {
  Stream& stream = streams_[request.camera];
  if (!subscriber.get_subscriptions().contains(request.camera)) stream.subscribers.push_back(&subscriber);
  subscriber.set_subscription(request);

  const std::span<const LiveBlock> cached = stream.cache.get_blocks(now, request.lookback);
  // Only the camera's current gateway replays to a peer, which would otherwise get one copy from each.
  if (!cached.empty() && (!subscriber.is_peer() || cached.back().is_local)) {
    for (const LiveBlock& block : cached) subscriber.offer_block(now, block);
  }
  if (!subscriber.is_peer()) {
    if (stream.stall_cause) subscriber.offer_stall(now, request.camera, *stream.stall_cause);
    update_upstream(request.camera, stream, request.lookback);
  }
  update_watched(now, request.camera);
}

void StreamHub::unsubscribe(MonotonicTime now, Subscriber& subscriber, CameraId camera) {
  if (!subscriber.get_subscriptions().contains(camera)) return;
  subscriber.remove_subscription(camera);
  Stream& stream = streams_.at(camera);
  std::erase(stream.subscribers, &subscriber);
  update_upstream(camera, stream, Duration::zero());
  if (stream.subscribers.empty() && stream.cache.get_next_block() == BlockId{}) streams_.erase(camera);
  update_watched(now, camera);
}

void StreamHub::remove_subscriber(MonotonicTime now, Subscriber& subscriber) {
  std::erase(peers_, &subscriber);
  while (!subscriber.get_subscriptions().empty()) {
    unsubscribe(now, subscriber, subscriber.get_subscriptions().begin()->first);
  }
}

bool StreamHub::is_in_order(const BlockHeader& header) const {
  const auto entry = streams_.find(header.camera);
  return entry == streams_.end() || header.id >= entry->second.cache.get_next_block();
}

GapCause StreamHub::find_gap_cause(MonotonicTime now, CameraId camera, GatewayId gateway) const {
  const auto entry = streams_.find(camera);
  if (entry != streams_.end() && entry->second.gap_cause) return *entry->second.gap_cause;
  return directory_.find_gap_cause(now, camera, gateway);
}

void StreamHub::release_block(MonotonicTime now, LiveBlock block) {
  Stream& stream = streams_[block.block.header.camera];
  stream.stall_cause.reset();
  stream.gap_cause.reset();
  for (Subscriber* subscriber : stream.subscribers) {
    if (block.is_local || !subscriber->is_peer()) subscriber->offer_block(now, block);
  }
  stream.cache.add_block(now, std::move(block));
}

void StreamHub::handle_remote_picture(CameraId camera, BlockId block) {
  const auto entry = streams_.find(camera);
  if (entry == streams_.end()) return;
  Stream& stream = entry->second;
  if (!stream.upstream && block >= stream.cache.get_next_block()) stream.cache.clear();
}

void StreamHub::update_watched(MonotonicTime now, CameraId camera) {
  const std::optional<bool> is_pinned = directory_.find_pin(camera);
  if (is_pinned.has_value()) receiver_.set_pinned(camera, *is_pinned);
  receiver_.set_watched(now, camera, is_pinned.value_or(false) || count_demand(camera, /*includes_peers=*/true) > 0);
}

void StreamHub::report_stalls(MonotonicTime now) {
  for (auto& [camera, stream] : streams_) {
    const std::optional<GapCause> cause = directory_.find_stall_cause(now, camera);
    if (std::exchange(stream.stall_cause, cause) == cause) continue;
    // A route that has just recovered looks like radio loss until its first block arrives, and a source that has just
    // reconnected waits for a keyframe. Neither caused the gap.
    if (cause != GapCause::kRadioLoss && cause != GapCause::kWaitingForKeyframe) stream.gap_cause = cause;
    for (Subscriber* subscriber : stream.subscribers) {
      if (cause && !subscriber->is_peer()) subscriber->offer_stall(now, camera, *cause);
    }
  }
}

int StreamHub::count_demand(CameraId camera, bool includes_peers) const {
  const auto entry = streams_.find(camera);
  if (entry == streams_.end()) return 0;
  return static_cast<int>(std::ranges::count_if(entry->second.subscribers, [&](const Subscriber* subscriber) {
    return (includes_peers || !subscriber->is_peer()) && !get_options(*subscriber, camera).is_recording;
  }));
}

// Asks the peers for the union of what this gateway's viewers have subscribed to.
void StreamHub::update_upstream(CameraId camera, Stream& stream, Duration lookback) {
  std::optional<SubscriptionOptions> needed;
  for (const Subscriber* subscriber : stream.subscribers) {
    if (subscriber->is_peer()) continue;
    const SubscriptionOptions options = get_options(*subscriber, camera);
    if (!needed) needed = options;
    needed->is_keyframes_only = needed->is_keyframes_only && options.is_keyframes_only;
    needed->is_recording = needed->is_recording && options.is_recording;
  }
  if (std::exchange(stream.upstream, needed) == needed) return;
  for (Subscriber* peer : peers_) {
    if (needed) {
      peer->send(Subscribe{camera, kPeerSubscriptionId, *needed, stream.cache.get_next_block(), lookback});
    } else {
      peer->send(Unsubscribe{camera});
    }
  }
}

}  // namespace ridgeline
