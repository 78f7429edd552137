#include "gateway/subscriber.h"

#include <algorithm>

namespace ridgeline {
namespace {

// The window is what was acked in this interval, which is also the longest round trip that gets the full rate.
constexpr Duration kWindowInterval = 400ms;
constexpr Duration kAckSampleInterval = 50ms;
constexpr std::uint64_t kMinWindowBytes = 2 * kAckIntervalBytes;
// With the window and the mesh latency, this leaves a slow reader's blocks within kLiveDeadline.
constexpr Duration kMaxQueueDelay = 600ms;

}  // namespace

Subscriber::Subscriber(MonotonicTime now, NodeId node, WiredNetwork& network, SubscriberCounters& counters)
    : node_(node), network_(network), counters_(counters), last_heartbeat_time_(now) {}

bool Subscriber::handle_heartbeat(MonotonicTime now, const ClientHeartbeat& heartbeat) {
  if (heartbeat.received_bytes < acked_bytes_ || heartbeat.received_bytes > sent_bytes_) return false;
  clock_.add_sample(heartbeat.send_time, now);
  last_heartbeat_time_ = now;
  if (ack_history_.empty() || now - ack_history_.back().time >= kAckSampleInterval) {
    ack_history_.push_back({now, acked_bytes_});
  }
  while (now - ack_history_.front().time > kWindowInterval) ack_history_.pop_front();
  acked_bytes_ = heartbeat.received_bytes;
  flush(now);
  return true;
}

void Subscriber::set_subscription(const Subscribe& request) {
  subscriptions_[request.camera] = {request.subscription, request.options, request.first_block};
}

void Subscriber::offer_block(MonotonicTime now, const LiveBlock& block) {
  const BlockHeader& header = block.block.header;
  Subscription& subscription = subscriptions_.at(header.camera);
  if (header.id < subscription.next_block || (subscription.options.is_keyframes_only && !header.is_keyframe)) return;
  subscription.next_block = header.id.get_successor();
  // A peer reuses its subscription ID, so queue_ may hold earlier blocks of this camera for it.
  const bool is_first_picture = !std::exchange(subscription.has_queued_entry, true) && header.is_keyframe && !is_peer();
  (is_first_picture ? first_picture_queue_ : queue_).push_back({now, header.camera, subscription.id, block});
  flush(now);
}

void Subscriber::offer_stall(MonotonicTime now, CameraId camera, GapCause cause) {
  Subscription& subscription = subscriptions_.at(camera);
  subscription.has_queued_entry = true;
  queue_.push_back({now, camera, subscription.id, cause});
  flush(now);
}

void Subscriber::flush(MonotonicTime now) {
  flush_queue(now, first_picture_queue_);
  flush_queue(now, queue_);
}

void Subscriber::send(const ViewerMessage& message) {
  Message encoded = encode_viewer_message(message);
  sent_bytes_ += encoded.body.size();
  counters_.sent_bytes += encoded.body.size();
  network_.send(node_, std::move(encoded));
}

MonotonicTime Subscriber::convert_time(MonotonicTime time) const { return *clock_.compute_earliest_local_time(time); }

bool Subscriber::is_window_open() const {
  return sent_bytes_ - acked_bytes_ < std::max(kMinWindowBytes, acked_bytes_ - ack_history_.front().acked_bytes);
}

void Subscriber::flush_queue(MonotonicTime now, std::deque<QueueEntry>& queue) {
  for (; !queue.empty(); queue.pop_front()) {
    const bool is_expired = now - queue.front().enqueue_time > kMaxQueueDelay;
    if (!is_expired && !is_window_open()) return;
    dispatch_entry(now, queue.front(), is_expired);
  }
}

void Subscriber::dispatch_entry(MonotonicTime now, QueueEntry& entry, bool is_expired) {
  const auto found = subscriptions_.find(entry.camera);
  if (found == subscriptions_.end() || found->second.id != entry.subscription) return;
  if (const auto* cause = std::get_if<GapCause>(&entry.content)) {
    send(StallNotice{entry.camera, entry.subscription, *cause});
    return;
  }
  auto& live = std::get<LiveBlock>(entry.content);
  bool& is_skipping = found->second.is_skipping;
  if (is_expired || (is_skipping && !live.block.header.is_keyframe)) {
    is_skipping = true;
    ++counters_.skipped_block_count;
    return;
  }
  ++counters_.sent_block_count;
  send(StreamBlock{.subscription = entry.subscription,
                   .earliest_capture_time = convert_time(live.earliest_capture_time),
                   .min_age = now - live.decode_time,
                   .gap_cause = std::exchange(is_skipping, false) ? GapCause::kSlowConnection : live.gap_cause,
                   .block = std::move(live.block)});
}

}  // namespace ridgeline
