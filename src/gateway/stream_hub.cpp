#include "gateway/stream_hub.h"

#include <algorithm>

#include "core/random.h"

namespace ridgeline {
namespace {

using Audience = StreamBuffer::Audience;

// Long enough to connect to a gateway. A dark camera's viewers cross a partition at most this often.
constexpr Duration kSuggestionInterval = 1s;
// A block goes around a viewer gateway that would delay its saving by more. The queue toward that gateway is also the
// longest on a busy uplink, where the detour doubles the load, so this is generous.
constexpr Duration kMaxCarrierDelay = 1s;
// A viewer's cameras move together, since many thin connections cost more packets and timeouts. A larger wall is
// divided.
constexpr std::size_t kMaxMovedCameraCount = 32;

const SubscriptionOptions& get_options(const Subscriber& subscriber, CameraId camera) {
  return subscriber.get_subscriptions().at(camera).options;
}

SubscriptionOptions unite_options(const SubscriptionOptions& first, const SubscriptionOptions& second) {
  return {.is_keyframes_only = first.is_keyframes_only && second.is_keyframes_only,
          .is_recording = first.is_recording && second.is_recording,
          .has_early_frames = first.has_early_frames || second.has_early_frames,
          .has_recovered_blocks = true,
          .has_main_stream = first.has_main_stream || second.has_main_stream,
          .has_substream = first.has_substream || second.has_substream,
          .requests_substream = first.requests_substream || second.requests_substream};
}

bool is_addressed(const Subscriber& subscriber, Audience audience, const LiveBlock& live) {
  return subscriber.is_local_only(live.block.header.camera) ? audience != Audience::kNone && live.is_local
                                                            : audience == Audience::kAll;
}

bool is_whole_main_stream(const SubscriptionOptions& options) {
  return options.has_main_stream && !options.is_keyframes_only;
}

bool has_whole_main_stream(const std::optional<Upstream>& upstream) {
  return upstream && is_whole_main_stream(upstream->options);
}

struct WatcherCounts {
  int total = 0;
  // Omits the peers that subscribe at every source themselves.
  int upstream = 0;
};

WatcherCounts count_watchers(CameraId camera, const std::vector<Subscriber*>& subscribers, int shared_count) {
  WatcherCounts counts{shared_count, shared_count};
  for (const Subscriber* subscriber : subscribers) {
    const Subscriber::Subscription& subscription = subscriber->get_subscriptions().at(camera);
    if (subscription.options.is_recording) continue;
    counts.total += subscription.watcher_count;
    if (!subscriber->is_local_only(camera)) counts.upstream += subscription.watcher_count;
  }
  return counts;
}

}  // namespace

void StreamHub::subscribe(MonotonicTime now, Subscriber& subscriber, const SubscribeStreams& request,
                          Subscriber::Kind kind) {
  Camera& camera = cameras_[request.camera];
  discard_outdated(now, request.camera, camera);
  if (!request.options.is_keyframes_only && lacks_blocks(now, camera, request.positions.main.block))
    restart_upstream(request.camera, camera);
  if (subscriber.get_subscriptions().contains(request.camera)) {
    count_subscription(request.camera, camera, subscriber, -1);
  } else {
    camera.subscribers.push_back(&subscriber);
  }
  subscriber.set_subscription(request, kind);
  count_subscription(request.camera, camera, subscriber, 1);
  for (const StreamKind stream : kStreamKinds) replay_stream(now, subscriber, camera.buffers[stream], request.lookback);
  if (!subscriber.is_peer()) {
    if (camera.location) subscriber.send_location(request.camera, *camera.location);
    notify_viewers(now, request.camera, camera);
    if (monitor_.is_relieved()) suggest_substitute(request.camera, subscriber);
  }
  // A gateway that takes over a camera or its viewers must not fetch again what they have had from the source.
  const bool is_takeover = monitor_.has_radio()
                               ? !subscriber.is_peer() && directory_.find_remote_server(request.camera) == self_
                               : !subscriber.is_local_only(request.camera);
  if (!camera.upstream && is_takeover) {
    camera.upstream = {.camera = request.camera,
                       .id = ++last_upstream_id_,
                       .first_blocks = {request.positions.main.block, request.positions.substream.block},
                       .takeover_time = now};
  }
  update_upstream(request.camera, camera, request.lookback);
  update_popularity(camera);
  update_watched(now, request.camera);
}

void StreamHub::replay_stream(MonotonicTime now, Subscriber& subscriber, const StreamBuffer& buffer,
                              Duration lookback) {
  const auto get_next_block = [&](const BlockHeader& header) {
    return subscriber.get_subscriptions().at(header.camera).cursors[header.stream].next_block;
  };
  // The subscriber may have left its previous gateway before these arrived there.
  for (const auto& [id, block] : buffer.get_recovered_blocks()) {
    const BlockHeader& header = block.block.header;
    if (id < get_next_block(header) && (block.is_local || !subscriber.is_local_only(header.camera)))
      subscriber.offer_block(now, block);
  }
  std::span<const LiveBlock> cached = buffer.get_cache().get_blocks(now, lookback);
  // A peer that has missed more than the cache holds cannot mend its GOP, and old video would delay the next one.
  if (subscriber.is_peer() && !cached.empty()) {
    const BlockId next_block = get_next_block(cached.front().block.header);
    const bool is_late = now - cached.front().earliest_capture_time > kLiveDeadline;
    if (is_late && next_block != BlockId{} && next_block < cached.front().block.header.id)
      cached = buffer.get_cache().get_blocks(now, 0us);
  }
  for (const LiveBlock& block : cached) {
    const BlockHeader& header = block.block.header;
    if (header.id < get_next_block(header)) continue;
    // Only the camera's current gateway passes on what others decoded, or a peer would get one copy from each.
    if (!subscriber.is_local_only(header.camera) || block.is_local || cached.back().is_local)
      subscriber.offer_block(now, block);
  }
  subscriber.offer_frames(now, buffer.get_open_blocks());
}

void StreamHub::unsubscribe(MonotonicTime now, Subscriber& subscriber, CameraId id) {
  if (!subscriber.get_subscriptions().contains(id)) return;
  Camera& camera = cameras_.at(id);
  count_subscription(id, camera, subscriber, -1);
  subscriber.remove_subscription(id);
  std::erase(camera.subscribers, &subscriber);
  update_upstream(id, camera, Duration::zero());
  update_popularity(camera);
  update_watched(now, id);
}

void StreamHub::remove_subscriber(MonotonicTime now, Subscriber& subscriber) {
  if (subscriber.is_peer()) {
    const GatewayId peer = subscriber.get_node().index;
    router_.remove_peer(peer);
    for (auto& [id, camera] : cameras_) {
      if (camera.upstream) camera.upstream->requests.erase(peer);
    }
  }
  while (!subscriber.get_subscriptions().empty()) {
    unsubscribe(now, subscriber, subscriber.get_subscriptions().begin()->first);
  }
}

void StreamHub::add_shared_viewers(MonotonicTime now, CameraId camera, int count) {
  cameras_[camera].shared_viewer_count += count;
  update_watched(now, camera);
}

LiveBlock StreamHub::make_local_block(MonotonicTime now, Block block, MonotonicTime capture_time) const {
  const GapCause cause = directory_.find_gap_cause(now, block.header);
  return {std::move(block), capture_time, now, cause, /*is_local=*/true};
}

void StreamHub::handle_local_block(MonotonicTime now, const Block& block, MonotonicTime capture_time) {
  const BlockHeader& header = block.header;
  Camera& camera = cameras_[header.camera];
  StreamBuffer& buffer = camera.buffers[header.stream];
  const bool is_late = now - capture_time > kMaxReleaseAge;
  const bool is_in_order = buffer.is_in_order(header.id);
  if (header.stream == StreamKind::kMain) {
    if (is_late) {
      ++late_count_;
    } else {
      // An overtaken block is still live for a viewer that resumes here from an earlier position.
      overtaken_count_ += is_in_order ? 0 : 1;
      ++released_count_;
      observer_.on_released(header.camera, header.id);
    }
  }
  // A client's age limit is slightly higher. The earlier bound keeps it from showing a block that was not released.
  const LiveBlock live =
      make_local_block(now, block, is_late ? std::min(capture_time, now - kLiveDeadline) : capture_time);
  if (is_late && is_in_order) return buffer.add_late_block(live);
  // Without a subscription at the camera's new gateway, only the directory shows that this block was overtaken.
  const std::optional<PictureReport>& picture = directory_.get_record(header.camera).picture;
  // If the last report is from another gateway, that of the later block may still be on its way.
  if (header.stream == StreamKind::kMain && picture && (picture->block > header.id || picture->gateway != self_))
    buffer.add_recovered_block(live);
  add_block(now, camera, self_, live);
}

void StreamHub::handle_local_frame(MonotonicTime now, const EarlyFrame& frame, MonotonicTime capture_time) {
  const BlockHeader& header = frame.header;
  Camera& camera = cameras_[header.camera];
  if (const auto offset = camera.buffers[header.stream].find_frame_offset(header.id, frame.get_index())) {
    add_frame(now, camera,
              {make_local_block(now, {header, frame.record}, capture_time), *offset, frame.capture_offset});
  }
}

// A peer's kSlowConnection means its connection to this gateway, but a viewer would blame its own, and leave.
// kRadioLoss is the default of a peer that has seen no gap.
GapCause StreamHub::translate_gap_cause(MonotonicTime now, GatewayId peer, GapCause cause) const {
  if (cause != GapCause::kSlowConnection && cause != GapCause::kRadioLoss) return cause;
  if (now - monitor_.get_outage_time(peer) < kLiveDeadline) return GapCause::kGatewayFailover;
  return cause == GapCause::kSlowConnection ? GapCause::kCongestion : cause;
}

void StreamHub::handle_peer_media(MonotonicTime now, GatewayId peer, const StreamMedia& message) {
  const BlockHeader& header = message.block.header;
  const auto entry = cameras_.find(header.camera);
  if (entry == cameras_.end() || !entry->second.upstream || entry->second.upstream->id != message.subscription) return;
  Camera& camera = entry->second;
  if (header.id != BlockId{} && header.id == camera.upstream->first_blocks[header.stream])
    directory_.record_takeover(header);
  LiveBlock live{message.block, message.earliest_capture_time, now - message.min_age, message.gap_cause};
  live.gap_cause = translate_gap_cause(now, peer, message.gap_cause);
  if (!message.is_complete) return add_frame(now, camera, {std::move(live), message.offset, message.capture_offset});
  if (auto media = camera.buffers[header.stream].join_media(header.id, message.offset, message.block.media)) {
    live.block.media = std::move(*media);
    const auto source = camera.upstream->relay ? directory_.get_record(header.camera).find_gateway() : std::nullopt;
    add_block(now, camera, source.value_or(peer), live);
  }
}

void StreamHub::add_block(MonotonicTime now, Camera& camera, GatewayId gateway, const LiveBlock& block) {
  const BlockHeader& header = block.block.header;
  StreamBuffer& buffer = camera.buffers[header.stream];
  if (!buffer.is_in_order(header.id)) {
    if (now - block.earliest_capture_time <= kMaxRecoveryAge) recover_block(now, camera, block);
    return;
  }
  forward_block(now, camera, block);
  for (const LiveBlock& late : buffer.take_late_blocks(header.id)) recover_block(now, camera, late);
  if (header.stream == StreamKind::kMain) {
    camera.main_rate.add_block(now, block.block);
    directory_.record_picture(make_picture_report(header, gateway, block.decode_time, block.earliest_capture_time));
  }
}

// After the camera's move, the live block that makes these useful is decoded by a peer. add_block() gets that block
// only if this gateway subscribes to the whole main stream, and the peer's viewers need the late blocks in any case.
void StreamHub::release_late_blocks(MonotonicTime now, CameraId id, Camera& camera) {
  if (has_whole_main_stream(camera.upstream)) return;
  const std::optional<PictureReport>& picture = directory_.get_record(id).picture;
  if (!picture) return;
  for (const LiveBlock& late : camera.buffers.main.take_late_blocks(picture->block)) recover_block(now, camera, late);
}

void StreamHub::recover_block(MonotonicTime now, Camera& camera, const LiveBlock& block) {
  camera.buffers[block.block.header.stream].add_recovered_block(block);
  forward_block(now, camera, block);
}

void StreamHub::forward_block(MonotonicTime now, Camera& camera, const LiveBlock& block) {
  StreamBuffer& buffer = camera.buffers[block.block.header.stream];
  const Audience audience = buffer.add_block(now, block);
  directory_.record_forwarded_media(now, block.block.header, block.earliest_capture_time, /*is_complete=*/true);
  for (Subscriber* subscriber : camera.subscribers) {
    if (!is_addressed(*subscriber, audience, block)) continue;
    subscriber->offer_block(now, block);
    subscriber->offer_frames(now, buffer.get_open_blocks());
  }
}

void StreamHub::add_frame(MonotonicTime now, Camera& camera, const LiveFrame& frame) {
  StreamBuffer& buffer = camera.buffers[frame.live.block.header.stream];
  const Audience audience = buffer.add_frame(frame);
  if (const BlockHeader& header = frame.live.block.header; audience == Audience::kAll) {
    directory_.record_forwarded_media(now, header, frame.live.earliest_capture_time, /*is_complete=*/false);
    if (header.stream == StreamKind::kMain) directory_.record_frame(header, frame.compute_timeout_time(now));
  }
  for (Subscriber* subscriber : camera.subscribers) {
    if (is_addressed(*subscriber, audience, frame.live)) subscriber->offer_frames(now, buffer.get_open_blocks());
  }
}

void StreamHub::handle_source_change(CameraId id) {
  const auto entry = cameras_.find(id);
  if (entry == cameras_.end() || !entry->second.upstream) return;
  router_.send_requests(*entry->second.upstream, entry->second.buffers, kLiveDeadline);
}

std::optional<GatewayId> StreamHub::prepare_carrier(MonotonicTime now, const BlockHeader& header, Duration age) {
  const auto entry = cameras_.find(header.camera);
  if (entry == cameras_.end()) return std::nullopt;
  for (Subscriber* subscriber : entry->second.subscribers) {
    if (!subscriber->is_peer()) continue;
    const GatewayId peer = subscriber->get_node().index;
    const GatewayHealth& health = monitor_.get_health(peer);
    // A radio gateway would spend its own uplink on the copy.
    if (health.has_radio || monitor_.is_suspect(peer) || health.queue_delay > kMaxCarrierDelay) continue;
    if (age + health.queue_delay <= kMaxCarrierDelay) subscriber->expedite_block(now, header);
    if (subscriber->has_sent_block(header)) return peer;
  }
  return std::nullopt;
}

bool StreamHub::has_carrier(CameraId camera) const {
  const auto entry = cameras_.find(camera);
  return entry != cameras_.end() && std::ranges::any_of(entry->second.subscribers, [&](const Subscriber* subscriber) {
           return subscriber->is_peer() && !monitor_.get_health(subscriber->get_node().index).has_radio &&
                  is_whole_main_stream(get_options(*subscriber, camera));
         });
}

std::optional<SharedBytes> StreamHub::find_live_media(const BlockHeader& header) const {
  const auto entry = cameras_.find(header.camera);
  const LiveBlock* live =
      entry == cameras_.end() ? nullptr : entry->second.buffers.main.get_cache().find_block(header.id);
  return live == nullptr ? std::nullopt : std::optional(live->block.media);
}

void StreamHub::update_watched(MonotonicTime now, CameraId id) {
  const std::optional<bool> is_pinned = directory_.find_pin(id);
  if (is_pinned.has_value()) receiver_.set_pinned(id, *is_pinned);
  const auto entry = cameras_.find(id);
  const WatcherCounts counts = entry == cameras_.end()
                                   ? WatcherCounts{}
                                   : count_watchers(id, entry->second.subscribers, entry->second.shared_viewer_count);
  receiver_.set_watcher_count(now, id, is_pinned.value_or(false) || has_incident(id) ? kMaxWatcherCount : counts.total);
  if (entry != cameras_.end() && entry->second.upstream) {
    entry->second.upstream->watcher_count = std::clamp(counts.upstream, 1, kMaxWatcherCount);
  }
  const auto requests_substream = [](const SubscriptionKind& kind) { return kind.options.requests_substream; };
  receiver_.set_substream_requested(
      now, id, entry != cameras_.end() && std::ranges::any_of(entry->second.kinds, requests_substream));
}

void StreamHub::set_incident_cameras(MonotonicTime now, std::set<CameraId> cameras) {
  std::swap(incident_cameras_, cameras);
  cameras.insert(incident_cameras_.begin(), incident_cameras_.end());
  for (const CameraId id : cameras) update_watched(now, id);
}

std::optional<GatewayId> StreamHub::choose_location(MonotonicTime now, CameraId camera) const {
  if (!monitor_.has_radio()) return std::nullopt;
  const std::optional<GatewayId> source = directory_.get_record(camera).find_gateway();
  if (const auto distributor = monitor_.find_distributor(camera, source)) return distributor;
  const auto server = source == self_ ? offload_.find_ready_server(now, camera) : directory_.find_remote_server(camera);
  return server ? server : source;
}

void StreamHub::suggest_substitute(CameraId camera, Subscriber& viewer) const {
  const std::size_t part = camera % (1 + viewer.get_peak_subscription_count() / kMaxMovedCameraCount);
  if (const auto gateway = monitor_.find_substitute(mix_seed(viewer.get_node().index, part)))
    viewer.suggest_location(camera, *gateway);
}

void StreamHub::update_offload(MonotonicTime now, Duration queue_delay, double link_rate) {
  ViewerOffload::Sample sample{queue_delay, link_rate};
  for (const auto& [id, camera] : cameras_) {
    ViewerOffload::CameraLoad load{camera.main_rate.get_rate(now)};
    for (const SubscriptionKind& kind : camera.kinds) {
      if (is_whole_main_stream(kind.options)) (kind.is_peer ? load.peer_count : load.viewer_count) += kind.count;
    }
    if (directory_.get_record(id).find_gateway() == self_) {
      sample.cameras[id] = load;
    } else {
      sample.relayed_rate += load.rate * load.viewer_count;
    }
  }
  for (const GatewayId peer : monitor_.list_working_peers(now)) {
    const GatewayHealth& health = monitor_.get_health(peer);
    if (monitor_.has_failed(peer) || health.is_isolated) continue;
    sample.working_peers.push_back(peer);
    if (!health.is_link_short) sample.spare_peers.emplace_back(peer, health.queue_delay);
  }
  offload_.poll(now, sample);
}

void StreamHub::notify_viewers(MonotonicTime now, CameraId id, Camera& camera, std::optional<GatewayId> suggestion) {
  std::optional<GapCause> cause = directory_.find_stall_cause(now, id);
  if (!cause) cause = directory_.find_withheld_cause(now, id);
  // A viewer may reach a peer that this gateway does not, and only it can tell a partition from a failure.
  const bool may_be_elsewhere = (cause == GapCause::kNoRoute || cause == GapCause::kGatewayFailover) &&
                                !monitor_.get_viewer_heartbeat().unreachable_gateways.empty();
  const std::optional<GatewayId> location = may_be_elsewhere ? std::nullopt : choose_location(now, id);
  const bool has_moved = std::exchange(camera.location, location) != location && location;
  if (!cause && !has_moved) return;
  for (Subscriber* subscriber : camera.subscribers) {
    if (subscriber->is_peer()) continue;
    if (has_moved && location == offload_.find_server(id)) {
      subscriber->offer_location(now, id, *location);
    } else if (has_moved) {
      subscriber->send_location(id, *location);
    }
    if (cause) subscriber->offer_stall(now, id, *cause);
    if (may_be_elsewhere && suggestion) subscriber->send_location(id, *suggestion);
  }
}

std::optional<GatewayId> StreamHub::take_suggestion(MonotonicTime now) {
  const std::vector<GatewayId>& unreachable = monitor_.get_viewer_heartbeat().unreachable_gateways;
  if (unreachable.empty() || now < next_suggestion_time_) return std::nullopt;
  next_suggestion_time_ = now + kSuggestionInterval;
  return unreachable[suggestion_count_++ % unreachable.size()];
}

void StreamHub::discard_outdated(MonotonicTime now, CameraId id, Camera& camera) const {
  for (const StreamKind stream : kStreamKinds) camera.buffers[stream].remove_expired(now);
  // The main stream's last picture is worth priming with at any age, and the substream's only while it is sent.
  if (camera.buffers.substream.is_idle()) camera.buffers.substream.clear_cache();
  if (camera.upstream) return;
  // No subscription keeps the cache current while the camera sends elsewhere.
  camera.location.reset();
  const std::optional<PictureReport>& picture = directory_.get_record(id).picture;
  if (picture && picture->gateway != self_) camera.buffers.main.clear_cache();
}

// A keyframes-only subscription at a peer fills the cache with holes. A takeover starts at its first subscriber's
// position, but those who leave a slow gateway are not equally far behind, and a new one needs a keyframe.
bool StreamHub::lacks_blocks(MonotonicTime now, const Camera& camera, BlockId position) {
  if (!camera.upstream || camera.upstream->requests.empty()) return false;
  if (camera.upstream->options.is_keyframes_only) return true;
  if (position >= camera.upstream->first_blocks.main) return false;
  const std::span<const LiveBlock> cached = camera.buffers.main.get_cache().get_blocks(now, Duration::zero());
  return now - camera.upstream->takeover_time < kLiveDeadline ||
         std::ranges::none_of(cached, [](const LiveBlock& live) { return live.block.header.is_keyframe; });
}

// The peer's cursor has passed the blocks that the cache lacks. A new subscription makes the peer send its own cache.
void StreamHub::restart_upstream(CameraId id, Camera& camera) {
  const std::optional<PictureReport>& picture = directory_.get_record(id).picture;
  if (!picture || picture->gateway == self_) return;
  router_.cancel_requests(*std::exchange(camera.upstream, std::nullopt));
  for (const StreamKind stream : kStreamKinds) camera.buffers[stream].clear_cache();
  for (Subscriber* subscriber : camera.subscribers) subscriber->exclude_past_blocks(id);
}

void StreamHub::poll(MonotonicTime now) {
  const std::optional<GatewayId> suggestion = take_suggestion(now);
  for (auto& [id, camera] : cameras_) {
    release_late_blocks(now, id, camera);
    discard_outdated(now, id, camera);
    directory_.check_forwarding(now, id, has_whole_main_stream(camera.upstream));
    if (!camera.upstream) continue;
    router_.send_requests(*camera.upstream, camera.buffers, kLiveDeadline);
    router_.monitor_peers(now, *camera.upstream);
    notify_viewers(now, id, camera, suggestion);
    if (!monitor_.is_relieved()) continue;
    for (Subscriber* subscriber : camera.subscribers) {
      if (!subscriber->is_peer()) suggest_substitute(id, *subscriber);
    }
  }
  std::erase_if(cameras_, [](const auto& entry) {
    const PerStream<StreamBuffer>& buffers = entry.second.buffers;
    return entry.second.subscribers.empty() && entry.second.shared_viewer_count == 0 && buffers.main.is_idle() &&
           buffers.substream.is_idle() && buffers.main.get_cache().get_next_block() == BlockId{};
  });
}

bool StreamHub::has_demand(CameraId camera) const {
  const auto entry = cameras_.find(camera);
  return entry != cameras_.end() && std::ranges::any_of(entry->second.subscribers, [&](const Subscriber* subscriber) {
           return !get_options(*subscriber, camera).is_recording;
         });
}

bool StreamHub::is_popular(CameraId camera) const {
  const auto entry = cameras_.find(camera);
  return entry != cameras_.end() && entry->second.is_popular;
}

// More peers than a group has leave at least two subscribers once they share relaying gateways, so this cannot flap.
void StreamHub::update_popularity(Camera& camera) {
  int peer_count = 0;
  for (const SubscriptionKind& kind : camera.kinds) peer_count += kind.is_local_only ? kind.count : 0;
  camera.is_popular = std::cmp_greater(peer_count, camera.is_popular ? 1 : UpstreamRouter::kGroupSize);
}

int StreamHub::count_viewers(CameraId camera) const {
  const auto entry = cameras_.find(camera);
  if (entry == cameras_.end()) return 0;
  return entry->second.shared_viewer_count +
         static_cast<int>(std::ranges::count_if(entry->second.subscribers, [&](const Subscriber* subscriber) {
           return !subscriber->is_peer() && !get_options(*subscriber, camera).is_recording;
         }));
}

void StreamHub::visit_metrics(const MetricVisitor& visitor) const {
  visitor("blocks_released_total", static_cast<double>(released_count_));
  visitor("uplink_offloaded_cameras", static_cast<double>(offload_.count_cameras()));
  visitor("blocks_late_total", static_cast<double>(late_count_));
  visitor("blocks_overtaken_total", static_cast<double>(overtaken_count_));
}

void StreamHub::count_subscription(CameraId id, Camera& camera, const Subscriber& subscriber, int increment) {
  const SubscriptionKind own{get_options(subscriber, id), subscriber.is_peer(), subscriber.is_local_only(id)};
  auto kind = std::ranges::find_if(camera.kinds, [&](const SubscriptionKind& other) {
    return other.options == own.options && other.is_peer == own.is_peer && other.is_local_only == own.is_local_only;
  });
  if (kind == camera.kinds.end()) kind = camera.kinds.insert(kind, own);
  kind->count += increment;
  if (kind->count == 0) camera.kinds.erase(kind);
}

// Asks the peers for the union of what this gateway's viewers, and the peers that it relays to, have subscribed to.
void StreamHub::update_upstream(CameraId id, Camera& camera, Duration lookback) {
  std::optional<SubscriptionOptions> needed;
  for (const SubscriptionKind& kind : camera.kinds) {
    if (!kind.is_local_only) needed = unite_options(needed.value_or(kind.options), kind.options);
  }
  if (!camera.upstream && !needed) return;
  if (!needed) return router_.cancel_requests(*std::exchange(camera.upstream, std::nullopt));
  if (!camera.upstream) camera.upstream = {id, ++last_upstream_id_};
  camera.upstream->options = *needed;
  router_.send_requests(*camera.upstream, camera.buffers, camera.upstream->requests.empty() ? lookback : kLiveDeadline);
}

}  // namespace ridgeline
