#pragma once

#include <deque>
#include <map>

#include "core/clock_bound.h"
#include "core/decaying_sum.h"
#include "gateway/round_trip_window.h"
#include "gateway/stream_buffer.h"
#include "gateway/viewer_budget.h"
#include "gateway/window_floor.h"
#include "wire/viewer_messages.h"

namespace ridgeline {

struct SubscriberCounters {
  std::uint64_t sent_block_count = 0;
  std::uint64_t sent_frame_count = 0;
  std::uint64_t sent_bytes = 0;
  std::uint64_t acked_bytes = 0;
  // Not sent because the subscriber read too slowly.
  std::uint64_t skipped_block_count = 0;
  std::uint64_t skipped_peer_block_count = 0;
};

// The sending side of a connection to a viewer or a peer. Unacked bytes are limited to what the subscriber has lately
// read in a fraction of a second, and the rest waits here, where it can expire. That bounds the backlog by age,
// whatever the socket buffers hold.
class Subscriber {
 public:
  // By the request: Subscribe, SubscribeStreams or SubscribeRelayed.
  enum class Kind : std::uint8_t { kWholeBlocks, kStreams, kRelayedPeer };
  // In media bytes of one block.
  struct Progress {
    std::uint32_t queued_bytes = 0;
    std::uint32_t sent_bytes = 0;
  };
  struct Cursor {
    // An earlier block can only be recovered.
    BlockId next_block;
    // An earlier block may be a repeat, so it is not recovered.
    BlockId first_recoverable_block;
    // The blocks that have had early frames, and are not complete.
    std::map<BlockId, Progress> open_blocks;
    // A block has expired in the queue, so nothing before the next keyframe can be decoded.
    bool is_skipping = false;
    bool has_queued_entry = false;
  };
  struct Subscription {
    SubscriptionId id = 0;
    SubscriptionOptions options;
    Kind kind{};
    // Only a peer's can exceed 1.
    int watcher_count = 1;
    PerStream<Cursor> cursors;
    // For a peer: the last few blocks of the main stream that it was sent whole.
    std::vector<BlockId> sent_blocks;
    // What the subscriber has been told.
    std::optional<GapCause> stall_cause;
    std::optional<GatewayId> suggested_location;
    // Early frames of the main stream show until then that it is not stalled.
    MonotonicTime frame_timeout_time = kDistantPast;
    // When the last block of the substream was queued.
    MonotonicTime substream_time = kDistantPast;
  };

  Subscriber(MonotonicTime now, NodeId node, WiredNetwork& network, SubscriberCounters& counters, ViewerBudget& budget);

  // Returns false if `heartbeat` acks more than was sent, or less than before.
  [[nodiscard]] bool handle_heartbeat(MonotonicTime now, const ClientHeartbeat& heartbeat);
  // `round_trip` may include waits in queues.
  void record_round_trip(Duration round_trip) { window_floor_.record_round_trip(round_trip); }
  // A peer's request with the ID of the current subscription changes its options, and repeats nothing.
  void set_subscription(const SubscribeStreams& request, Kind kind);
  // Requires a subscription to `camera`.
  void set_watcher_count(CameraId camera, int count) { subscriptions_.at(camera).watcher_count = count; }
  void remove_subscription(CameraId camera) { subscriptions_.erase(camera); }

  // Call when the gateway forgets which of the camera's blocks it has offered. Requires a subscription.
  void exclude_past_blocks(CameraId camera);

  // These require a subscription to the camera and has_clock(). They send at once unless the window is full.
  void offer_block(MonotonicTime now, const LiveBlock& block);
  // Queues the frames that the subscriber lacks: for a viewer those of the block at its cursor, for a peer all.
  void offer_frames(MonotonicTime now, const StreamBuffer::OpenBlocks& blocks);
  // Sends the queue up to that block of the main stream, beyond the window and whatever the budget.
  void expedite_block(MonotonicTime now, const BlockHeader& header);
  // Whether a peer has lately been sent that block of the main stream.
  [[nodiscard]] bool has_sent_block(const BlockHeader& header) const;
  // Ignores a cause that the subscriber has been told.
  void offer_stall(MonotonicTime now, CameraId camera, GapCause cause);
  // Behind the queued video, so that all viewers leave at the same block.
  void offer_location(MonotonicTime now, CameraId camera, GatewayId gateway);
  void send_location(CameraId camera, GatewayId gateway);
  // The same, unless it is the last suggestion.
  void suggest_location(CameraId camera, GatewayId gateway);
  // Sends what the window allows, and drops the blocks that have waited too long.
  void flush(MonotonicTime now);
  // Call before each heartbeat to a viewer.
  void send_path_report(MonotonicTime now);
  // Requires has_clock(). Unless `has_room`, the reply is a refusal.
  void answer_probe(const RateProbe& probe, bool has_room);
  // These bypass the queue.
  void send(const ViewerMessage& message) { send(encode_viewer_message(message)); }
  void send(Message encoded);

  [[nodiscard]] NodeId get_node() const { return node_; }
  [[nodiscard]] bool is_peer() const { return node_.role == Role::kGateway; }
  // Whether it gets only what this gateway decodes of `camera`, which it must have subscribed to.
  [[nodiscard]] bool is_local_only(CameraId camera) const {
    return is_peer() && subscriptions_.at(camera).kind != Kind::kRelayedPeer;
  }
  [[nodiscard]] const std::map<CameraId, Subscription>& get_subscriptions() const { return subscriptions_; }
  [[nodiscard]] std::size_t get_peak_subscription_count() const { return peak_subscription_count_; }
  [[nodiscard]] MonotonicTime get_last_heartbeat_time() const { return last_heartbeat_time_; }
  // How many unacked bytes the connection may have.
  [[nodiscard]] std::uint64_t get_window_bytes() const;
  // How long video waits here and on the path.
  [[nodiscard]] Duration get_queue_delay(MonotonicTime now) const;
  // Requires has_clock().
  [[nodiscard]] PathReport make_path_report(MonotonicTime now) const;
  // In the last fraction of a second.
  [[nodiscard]] std::uint64_t get_recent_bytes() const {
    return has_clock() ? acked_bytes_ - ack_history_.front().acked_bytes : 0;
  }
  // In the last second, or zero without a subscription.
  [[nodiscard]] double get_offered_bytes(MonotonicTime now) const {
    return subscriptions_.empty() ? 0 : offered_bytes_.get_sum(now);
  }
  [[nodiscard]] bool has_queue() const { return !queue_.empty() || !first_picture_queue_.empty(); }
  // Whether the first heartbeat has arrived.
  [[nodiscard]] bool has_clock() const { return !ack_history_.empty(); }
  // Returns a time on the subscriber's clock that is not later than `time`. Requires has_clock().
  [[nodiscard]] MonotonicTime convert_time(MonotonicTime time) const;

 private:
  struct RecoveredBlock {
    LiveBlock live;
  };
  struct Location {
    GatewayId gateway = 0;
  };
  struct QueueEntry {
    MonotonicTime enqueue_time;
    CameraId camera = 0;
    SubscriptionId subscription = 0;
    std::variant<LiveBlock, RecoveredBlock, LiveFrame, GapCause, Location> content;
    bool expires_early = false;
  };
  struct AckSample {
    MonotonicTime time;
    std::uint64_t acked_bytes = 0;
  };

  [[nodiscard]] bool is_window_open() const;
  [[nodiscard]] bool has_expired(MonotonicTime now, const QueueEntry& entry) const;
  void send_stream_start(SubscriptionId subscription, const LiveBlock& live);
  // The first `forced_count` entries do not wait for the window.
  void flush_queue(MonotonicTime now, std::deque<QueueEntry>& queue, std::ptrdiff_t forced_count = 0);
  void queue_frames(MonotonicTime now, Subscription& subscription, const std::vector<LiveFrame>& frames);
  void dispatch_entry(MonotonicTime now, QueueEntry& entry, bool is_expired);
  void dispatch_block(MonotonicTime now, Subscription& subscription, LiveBlock& live, bool is_expired);
  void dispatch_frame(MonotonicTime now, Subscription& subscription, LiveFrame& frame);
  void send_block(MonotonicTime now, Subscription& subscription, LiveBlock& live);
  [[nodiscard]] StreamMedia make_media(MonotonicTime now, SubscriptionId subscription, LiveBlock&& live) const;

  NodeId node_;
  WiredNetwork& network_;
  SubscriberCounters& counters_;
  ViewerBudget& budget_;
  // Here the subscriber's clock is the "local" one.
  ClockBound clock_;
  // Exceeds the error of clock_, which is the delay of the fastest heartbeat.
  Duration first_round_trip_time_{};
  MonotonicTime last_heartbeat_time_;
  std::map<CameraId, Subscription> subscriptions_;
  std::size_t peak_subscription_count_ = 0;
  // A keyframe that starts a subscription is its first picture, so it overtakes the other cameras' blocks.
  std::deque<QueueEntry> first_picture_queue_;
  std::deque<QueueEntry> queue_;
  // kNever while the subscriber keeps up.
  MonotonicTime backlog_start_time_ = kNever;
  // Of the last keyframe that was dropped.
  MonotonicTime expiry_time_ = kDistantPast;
  // Of the last block of any kind that expired.
  MonotonicTime drop_time_ = kDistantPast;
  bool has_reported_delay_ = false;
  std::uint64_t sent_bytes_ = 0;
  std::uint64_t acked_bytes_ = 0;
  DecayingSum offered_bytes_{1s};
  std::deque<AckSample> ack_history_;
  WindowFloor window_floor_;
  RoundTripWindow round_trip_window_;
};

}  // namespace ridgeline
