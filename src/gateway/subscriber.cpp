#include "gateway/subscriber.h"

#include <algorithm>

#include "core/rate_prober.h"

namespace ridgeline {
namespace {

// The window is what was acked in this interval, unless WindowFloor or RoundTripWindow allows more.
constexpr Duration kWindowInterval = 400ms;
constexpr Duration kAckSampleInterval = 50ms;
// An entry expires after `max_delay`, but only once the backlog has lasted too long to be a burst or a stall.
struct ExpiryPolicy {
  Duration max_burst_duration;
  Duration max_delay;
};
// With the window and the mesh latency, this delay leaves a slow reader's blocks within kLiveDeadline.
constexpr ExpiryPolicy kDefaultExpiry{kLiveDeadline, 600ms};
// For main video, so that the connection keeps carrying every camera's substream, or else its keyframes.
constexpr ExpiryPolicy kEarlyExpiry{1s, 150ms};
// Two blocks.
constexpr Duration kSubstreamTimeout = 1s;
// A queue that had to drop a keyframe fills again within a GOP, so its backlog has not ended.
constexpr Duration kExpiryMemory = 3s;
// Behind a longer queue a viewer gets whole blocks, so that no bytes go to frames of a block that then expires.
constexpr Duration kMaxFrameQueueDelay = 100ms;
// Above the time for which a viewer may delay its ack.
constexpr Duration kMinReportedDelay = 150ms;
// With the mesh's latency and that of a change of path, later video would miss kLiveDeadline.
constexpr Duration kSlowPathDelay = 600ms;
constexpr Duration kDropMemory = 1s;
constexpr std::uint64_t kForcedWindowFactor = 2;
// Covers the time for which a peer caches blocks.
constexpr std::size_t kMaxSentBlockCount = 16;

// Whether the camera sent no block from `next_block` up to this one.
bool is_next_sent_block(BlockId next_block, const BlockHeader& header) {
  return header.id.to_number() - next_block.to_number() <= header.skipped_count;
}

}  // namespace

Subscriber::Subscriber(MonotonicTime now, NodeId node, WiredNetwork& network, SubscriberCounters& counters,
                       ViewerBudget& budget)
    : node_(node),
      network_(network),
      counters_(counters),
      budget_(budget),
      last_heartbeat_time_(now),
      window_floor_(/*can_shrink=*/!is_peer()) {}

bool Subscriber::handle_heartbeat(MonotonicTime now, const ClientHeartbeat& heartbeat) {
  if (heartbeat.received_bytes < acked_bytes_ || heartbeat.received_bytes > sent_bytes_) return false;
  clock_.add_sample(heartbeat.send_time, now);
  // A client sends its first heartbeat as soon as it is connected.
  if (!has_clock()) {
    first_round_trip_time_ = now - last_heartbeat_time_;
    // A peer's first heartbeat does not wait for any message of this gateway.
    if (!is_peer()) record_round_trip(first_round_trip_time_);
  }
  window_floor_.record_ack(now, heartbeat.received_bytes);
  round_trip_window_.record_ack(now, heartbeat.received_bytes, window_floor_.get_round_trip());
  last_heartbeat_time_ = now;
  if (ack_history_.empty() || now - ack_history_.back().time >= kAckSampleInterval) {
    ack_history_.push_back({now, acked_bytes_});
  }
  while (now - ack_history_.front().time > kWindowInterval) ack_history_.pop_front();
  counters_.acked_bytes += heartbeat.received_bytes - acked_bytes_;
  acked_bytes_ = heartbeat.received_bytes;
  flush(now);
  return true;
}

void Subscriber::set_subscription(const SubscribeStreams& request, Kind kind) {
  const auto [entry, is_new] = subscriptions_.try_emplace(request.camera);
  Subscription& subscription = entry->second;
  if (is_new || subscription.id != request.subscription || !is_peer()) {
    subscription = {.id = request.subscription};
    for (const StreamKind stream : kStreamKinds) {
      const auto [block, offset] = request.positions[stream];
      subscription.cursors[stream].next_block = block;
      if (offset > 0) subscription.cursors[stream].open_blocks[block] = {offset, offset};
    }
  }
  subscription.options = request.options;
  subscription.kind = kind;
  peak_subscription_count_ = std::max(peak_subscription_count_, subscriptions_.size());
}

void Subscriber::exclude_past_blocks(CameraId camera) {
  for (const StreamKind stream : kStreamKinds) {
    Cursor& cursor = subscriptions_.at(camera).cursors[stream];
    cursor.first_recoverable_block = cursor.next_block;
  }
}

void Subscriber::offer_block(MonotonicTime now, const LiveBlock& block) {
  const BlockHeader& header = block.block.header;
  Subscription& subscription = subscriptions_.at(header.camera);
  const SubscriptionOptions& options = subscription.options;
  if (!options.has_stream(header.stream) || (options.is_keyframes_only && !header.is_keyframe)) return;
  Cursor& cursor = subscription.cursors[header.stream];
  if (header.id < cursor.next_block) {
    if (!options.has_recovered_blocks || header.id < cursor.first_recoverable_block) return;
    queue_.push_back({now, header.camera, subscription.id, RecoveredBlock{block}});
  } else {
    if (cursor.next_block == BlockId{} && subscription.kind == Kind::kStreams && !is_peer())
      send_stream_start(subscription.id, block);
    cursor.next_block = header.id.get_successor();
    offered_bytes_.add_value(now, static_cast<double>(block.block.media.size()));
    if (header.stream == StreamKind::kMain) {
      subscription.stall_cause.reset();
      subscription.frame_timeout_time = kDistantPast;
    } else {
      subscription.substream_time = now;
      if (!options.has_main_stream) subscription.stall_cause.reset();
    }
    const bool is_first_picture = !std::exchange(cursor.has_queued_entry, true) && header.is_keyframe && !is_peer();
    // A peer's viewers may not take the substream.
    const bool has_substream = !is_peer() && now - subscription.substream_time < kSubstreamTimeout;
    const bool expires_early = header.stream == StreamKind::kMain && (has_substream || !header.is_keyframe);
    (is_first_picture ? first_picture_queue_ : queue_)
        .push_back({now, header.camera, subscription.id, block, expires_early});
  }
  flush(now);
}

void Subscriber::offer_frames(MonotonicTime now, const StreamBuffer::OpenBlocks& blocks) {
  if (blocks.empty() || (!queue_.empty() && now - queue_.front().enqueue_time > kMaxFrameQueueDelay)) return;
  const BlockHeader& any_header = blocks.begin()->second.front().live.block.header;
  Subscription& subscription = subscriptions_.at(any_header.camera);
  const SubscriptionOptions& options = subscription.options;
  if (!options.has_early_frames || options.is_keyframes_only || !options.has_stream(any_header.stream)) return;
  Cursor& cursor = subscription.cursors[any_header.stream];
  for (auto entry = blocks.lower_bound(cursor.next_block); entry != blocks.end(); ++entry) {
    const LiveBlock& first = entry->second.front().live;
    // On a slow line a keyframe arrives in time only if it leaves before its block is complete.
    const bool can_resume = first.block.header.is_keyframe && !is_peer() && queue_.empty() && is_window_open();
    if (cursor.is_skipping && !can_resume) break;
    if (now - first.earliest_capture_time > kMaxReleaseAge) continue;
    if (!is_peer()) {
      if (!is_next_sent_block(cursor.next_block, first.block.header)) continue;
      cursor.next_block = entry->first;
    }
    queue_frames(now, subscription, entry->second);
  }
  flush(now);
}

void Subscriber::queue_frames(MonotonicTime now, Subscription& subscription, const std::vector<LiveFrame>& frames) {
  const BlockHeader& header = frames.front().live.block.header;
  Cursor& cursor = subscription.cursors[header.stream];
  std::uint32_t& queued_bytes = cursor.open_blocks[header.id].queued_bytes;
  for (auto frame = std::ranges::lower_bound(frames, queued_bytes, {}, &LiveFrame::offset);
       frame != frames.end() && (frame->live.is_local || !is_local_only(header.camera)); ++frame) {
    queued_bytes = frame->get_end();
    cursor.has_queued_entry = true;
    queue_.push_back({now, header.camera, subscription.id, *frame});
    if (header.stream != StreamKind::kMain) continue;
    subscription.stall_cause.reset();
    subscription.frame_timeout_time = frame->compute_timeout_time(now);
  }
  if (cursor.open_blocks.size() > kMaxOpenBlockCount) cursor.open_blocks.erase(cursor.open_blocks.begin());
}

void Subscriber::expedite_block(MonotonicTime now, const BlockHeader& header) {
  const auto entry = std::find_if(queue_.rbegin(), queue_.rend(), [&](const QueueEntry& queued) {
    if (queued.camera != header.camera) return false;
    const auto* recovered = std::get_if<RecoveredBlock>(&queued.content);
    const LiveBlock* live = recovered != nullptr ? &recovered->live : std::get_if<LiveBlock>(&queued.content);
    return live != nullptr && live->block.header.id == header.id && live->block.header.stream == StreamKind::kMain;
  });
  flush_queue(now, queue_, queue_.rend() - entry);
}

bool Subscriber::has_sent_block(const BlockHeader& header) const {
  return std::ranges::count(subscriptions_.at(header.camera).sent_blocks, header.id) > 0;
}

void Subscriber::offer_stall(MonotonicTime now, CameraId camera, GapCause cause) {
  Subscription& subscription = subscriptions_.at(camera);
  if (now < subscription.frame_timeout_time) return;
  // The main stream's cause also explains a substream that has stopped with it.
  const bool is_substream_stalled =
      !subscription.options.is_keyframes_only && now - subscription.substream_time >= kSubstreamTimeout;
  if (!subscription.options.has_main_stream && !is_substream_stalled) return;
  // A client of StreamBlock rejects the later causes, which all say why the source sends nothing.
  if (subscription.kind == Kind::kWholeBlocks && cause > GapCause::kWaitingForKeyframe) cause = GapCause::kCameraSilent;
  if (std::exchange(subscription.stall_cause, cause) == cause) return;
  subscription.cursors.main.has_queued_entry = true;
  queue_.push_back({now, camera, subscription.id, cause});
  flush(now);
}

void Subscriber::offer_location(MonotonicTime now, CameraId camera, GatewayId gateway) {
  queue_.push_back({now, camera, subscriptions_.at(camera).id, Location{gateway}});
  flush(now);
}

void Subscriber::send_location(CameraId camera, GatewayId gateway) {
  const Subscription& subscription = subscriptions_.at(camera);
  if (subscription.kind == Kind::kStreams) send(CameraLocation{camera, subscription.id, gateway});
}

void Subscriber::suggest_location(CameraId camera, GatewayId gateway) {
  if (std::exchange(subscriptions_.at(camera).suggested_location, gateway) != gateway) send_location(camera, gateway);
}

void Subscriber::send_stream_start(SubscriptionId subscription, const LiveBlock& live) {
  const BlockHeader& header = live.block.header;
  const MonotonicTime latest_decode_time = convert_time(live.decode_time) + first_round_trip_time_;
  send(StreamStart{header.camera, subscription, header.stream, header.id,
                   latest_decode_time - compute_last_frame_offset(header)});
}

void Subscriber::flush(MonotonicTime now) {
  flush_queue(now, first_picture_queue_);
  flush_queue(now, queue_);
  // A slow line cannot catch up after a burst.
  const bool has_backlog = has_queue() || now - expiry_time_ < kExpiryMemory || window_floor_.is_line_slow();
  backlog_start_time_ = has_backlog ? std::min(backlog_start_time_, now) : kNever;
}

PathReport Subscriber::make_path_report(MonotonicTime now) const {
  const bool is_slow = now - drop_time_ < kDropMemory || get_queue_delay(now) >= kSlowPathDelay;
  const double rate =
      std::max(window_floor_.get_rate(now), static_cast<double>(get_recent_bytes()) / to_seconds(kWindowInterval));
  return {convert_time(now), is_slow && !budget_.is_relief_pending(now),
          static_cast<std::uint32_t>(std::min<double>(rate, UINT32_MAX)),
          static_cast<std::uint32_t>(sent_bytes_ - acked_bytes_)};
}

void Subscriber::send_path_report(MonotonicTime now) {
  const bool is_delayed = now - drop_time_ < kDropMemory || get_queue_delay(now) >= kMinReportedDelay;
  if (std::exchange(has_reported_delay_, is_delayed) || is_delayed) send(make_path_report(now));
}

void Subscriber::answer_probe(const RateProbe& probe, bool has_room) {
  static const SharedBytes kPadding{Bytes(RateProber::kMaxSizeBytes)};
  // The window bounds what a client that does not read can request.
  const bool is_accepted = has_room && is_window_open() && probe.size_bytes <= kPadding.size();
  send(RateProbeReply{window_floor_.get_round_trip(), kPadding.slice(0, is_accepted ? probe.size_bytes : 0)});
}

void Subscriber::send(Message encoded) {
  sent_bytes_ += encoded.body.size();
  counters_.sent_bytes += encoded.body.size();
  network_.send(node_, std::move(encoded));
}

MonotonicTime Subscriber::convert_time(MonotonicTime time) const { return *clock_.compute_earliest_local_time(time); }

std::uint64_t Subscriber::get_window_bytes() const {
  return std::max({window_floor_.get_size_bytes(), round_trip_window_.get_size_bytes(), get_recent_bytes()});
}

Duration Subscriber::get_queue_delay(MonotonicTime now) const {
  const Duration path_delay = sent_bytes_ == acked_bytes_ ? Duration::zero() : window_floor_.get_queue_delay(now);
  return path_delay + (queue_.empty() ? Duration::zero() : now - queue_.front().enqueue_time);
}

bool Subscriber::is_window_open() const {
  return sent_bytes_ - acked_bytes_ < get_window_bytes() && budget_.has_tokens();
}

bool Subscriber::has_expired(MonotonicTime now, const QueueEntry& entry) const {
  // A block must not expire before the first picture that precedes it.
  const bool expires_early = entry.expires_early && first_picture_queue_.empty() && !budget_.is_relief_pending(now);
  const ExpiryPolicy& policy = expires_early ? kEarlyExpiry : kDefaultExpiry;
  return backlog_start_time_ < now - policy.max_burst_duration && now - entry.enqueue_time > policy.max_delay;
}

void Subscriber::flush_queue(MonotonicTime now, std::deque<QueueEntry>& queue, std::ptrdiff_t forced_count) {
  for (; !queue.empty(); queue.pop_front(), --forced_count) {
    const bool is_expired = has_expired(now, queue.front());
    // What has left can no longer expire. But a block that stays here crosses the link twice, unless the archive's own
    // copies are limited.
    const bool is_forced = forced_count > 0 && (sent_bytes_ - acked_bytes_ < kForcedWindowFactor * get_window_bytes() ||
                                                !budget_.get_archive_limit(now));
    if (!is_expired && !is_forced && !is_window_open()) return;
    const std::uint64_t earlier_sent_bytes = sent_bytes_;
    dispatch_entry(now, queue.front(), is_expired);
    if (sent_bytes_ == earlier_sent_bytes) continue;
    // A forced block is the archive's copy.
    if (forced_count <= 0) budget_.spend_tokens(sent_bytes_ - earlier_sent_bytes);
    window_floor_.record_send(now, sent_bytes_, acked_bytes_);
    round_trip_window_.record_send(now, sent_bytes_, acked_bytes_, window_floor_.get_round_trip());
  }
}

void Subscriber::dispatch_entry(MonotonicTime now, QueueEntry& entry, bool is_expired) {
  const auto found = subscriptions_.find(entry.camera);
  if (found == subscriptions_.end() || found->second.id != entry.subscription) return;
  Subscription& subscription = found->second;
  if (const auto* cause = std::get_if<GapCause>(&entry.content)) {
    send(StallNotice{entry.camera, entry.subscription, *cause});
  } else if (const auto* location = std::get_if<Location>(&entry.content)) {
    send_location(entry.camera, location->gateway);
  } else if (auto* live = std::get_if<LiveBlock>(&entry.content)) {
    dispatch_block(now, subscription, *live, is_expired);
  } else if (auto* frame = std::get_if<LiveFrame>(&entry.content); frame != nullptr && !is_expired) {
    dispatch_frame(now, subscription, *frame);
  } else if (auto* recovered = std::get_if<RecoveredBlock>(&entry.content); recovered != nullptr && !is_expired) {
    send_block(now, subscription, recovered->live);
  }
}

void Subscriber::dispatch_block(MonotonicTime now, Subscription& subscription, LiveBlock& live, bool is_expired) {
  bool& is_skipping = subscription.cursors[live.block.header.stream].is_skipping;
  if (is_expired || (is_skipping && !live.block.header.is_keyframe)) {
    if (live.block.header.is_keyframe) expiry_time_ = now;
    if (is_expired) drop_time_ = now;
    is_skipping = true;
    ++counters_.skipped_block_count;
    counters_.skipped_peer_block_count += is_peer() ? 1 : 0;
    return;
  }
  if (std::exchange(is_skipping, false)) live.gap_cause = GapCause::kSlowConnection;
  send_block(now, subscription, live);
}

void Subscriber::dispatch_frame(MonotonicTime now, Subscription& subscription, LiveFrame& frame) {
  Cursor& cursor = subscription.cursors[frame.live.block.header.stream];
  const auto progress = cursor.open_blocks.find(frame.live.block.header.id);
  if (progress == cursor.open_blocks.end() || progress->second.sent_bytes != frame.offset) return;
  if (cursor.is_skipping && (is_peer() || !frame.live.block.header.is_keyframe)) return;
  if (std::exchange(cursor.is_skipping, false)) frame.live.gap_cause = GapCause::kSlowConnection;
  progress->second.sent_bytes = frame.get_end();
  ++counters_.sent_frame_count;
  StreamMedia message = make_media(now, subscription.id, std::move(frame.live));
  message.is_complete = false;
  message.offset = frame.offset;
  message.capture_offset = frame.capture_offset;
  send(std::move(message));
}

void Subscriber::send_block(MonotonicTime now, Subscription& subscription, LiveBlock& live) {
  ++counters_.sent_block_count;
  if (std::vector<BlockId>& sent = subscription.sent_blocks;
      is_peer() && live.block.header.stream == StreamKind::kMain) {
    if (sent.size() == kMaxSentBlockCount) sent.erase(sent.begin());
    sent.push_back(live.block.header.id);
  }
  const auto progress = subscription.cursors[live.block.header.stream].open_blocks.extract(live.block.header.id);
  StreamMedia message = make_media(now, subscription.id, std::move(live));
  SharedBytes& media = message.block.media;
  if (subscription.kind == Kind::kWholeBlocks) {
    return send(StreamBlock{subscription.id, message.earliest_capture_time, message.min_age, message.gap_cause,
                            std::move(message.block)});
  }
  if (progress && progress.mapped().sent_bytes <= media.size()) {
    message.offset = progress.mapped().sent_bytes;
    media = media.slice(message.offset, media.size() - message.offset);
  }
  send(std::move(message));
}

StreamMedia Subscriber::make_media(MonotonicTime now, SubscriptionId subscription, LiveBlock&& live) const {
  return {.subscription = subscription,
          .stream = live.block.header.stream,
          .earliest_capture_time = convert_time(live.earliest_capture_time),
          .min_age = now - live.decode_time,
          .gap_cause = live.gap_cause,
          .block = std::move(live).block};
}

}  // namespace ridgeline
