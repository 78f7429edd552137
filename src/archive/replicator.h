#pragma once

#include <map>

#include "archive/archive_client.h"
#include "archive/archive_links.h"
#include "archive/send_window.h"
#include "wire/store_forwarding.h"

namespace ridgeline::archive {

// A gateway's queue of blocks that are not yet saved. A block leaves once for all of its nodes, through a *carrier*:
// one of them, or a peer that already has its media. Every node acks on its own connection, so no carrier is trusted. A
// block leaves again only if it may lack a quorum. Once two nodes have it, anti-entropy completes the third.
class Replicator {
 public:
  Replicator(const NodeContext& context, ArchiveLinks& links, std::size_t max_queue_bytes,
             ArchiveClient::Listener& listener)
      : self_(context.id.index),
        network_(*context.network),
        links_(links),
        max_queue_bytes_(max_queue_bytes),
        listener_(listener) {}

  void add_block(MonotonicTime now, const Block& block);
  void handle_reply(MonotonicTime now, ArchiveId node, const StoreReply& reply);
  void handle_failure(MonotonicTime now, const ForwardFailure& failure);
  // The connection to `carrier` has ended, so it may not have passed on what it was sent.
  void remove_carrier(MonotonicTime now, NodeId carrier);
  // These two are as ArchiveClient's.
  void set_rate_limit(MonotonicTime now, std::optional<DataRate> limit);
  void record_camera_block(MonotonicTime now, CameraId camera);
  // Sends what could not be sent before, and counts acks whose lease has been renewed. Returns when to call again.
  MonotonicTime poll(MonotonicTime now);
  // The age of the oldest block for `node` that a ping may overtake: one that waits here, or goes through a carrier.
  [[nodiscard]] Duration get_queue_delay(MonotonicTime now, ArchiveId node) const;
  // The longest time within which most new blocks have reached none of their archive nodes, although a quorum of them
  // works. One slow carrier delays only its own share. Empty if no block waits.
  [[nodiscard]] std::optional<Duration> find_delivery_delay(MonotonicTime now) const;
  // The media bytes of the blocks that have reached an archive node.
  [[nodiscard]] std::uint64_t get_acked_bytes() const { return acked_bytes_; }
  void visit_metrics(const MetricVisitor& visitor) const;

 private:
  static constexpr std::size_t kMinWindowBytes = 128 << 10;

  // Both generations refer to the node's link. They lapse with the connection, since the node may have restarted.
  struct Copy {
    ArchiveId node = 0;
    std::optional<std::uint64_t> sent_generation;
    std::optional<std::uint64_t> acked_generation;
  };
  struct Entry {
    Block block;
    MonotonicTime arrival_time;
    std::uint64_t checksum = 0;
    std::vector<Copy> copies;
    MonotonicTime last_ack_time;
    bool has_been_sent = false;
    // A copy was lost on its way, so the others that are not acked may be stuck in the same node.
    bool has_lost_copy = false;
    bool has_ack = false;
    // No ack has come since it last left.
    bool awaits_first_ack = false;
  };
  // In order of arrival.
  using Queue = std::map<std::uint64_t, Entry>;
  // A copy that its node has not answered. It outlasts its entry.
  struct Transfer {
    MonotonicTime send_time;
    NodeId carrier;
    // When the carrier last passed on a block that was not behind this one.
    MonotonicTime progress_time;
    bool has_passed_carrier = false;
  };
  struct Ack {
    MonotonicTime send_time = kDistantPast;
    MonotonicTime time = kDistantPast;
  };
  // The state of one connection.
  struct Channel {
    std::uint64_t generation = 0;
    // These have the same keys.
    SendWindow<BlockKey, kMinWindowBytes> window;
    std::map<BlockKey, Transfer> transfers;
    // Of the transfer that was sent last, and the same by carrier.
    Ack newest_ack;
    std::map<NodeId, Ack> carrier_acks;
    // While the window is full, the first block that waits. Later blocks must not overtake that one: blocks out of
    // order make the node's compaction write in small pieces.
    std::optional<Queue::key_type> first_waiting;
  };

  Channel& get_channel(ArchiveId node);
  bool free_queue_space(std::size_t size_bytes);
  [[nodiscard]] bool can_send(const Copy& copy) const;
  // The copies that are acked, or on their way to a node that works.
  [[nodiscard]] int count_expected_copies(MonotonicTime now, const Entry& entry);
  void send_copies(MonotonicTime now, Queue::value_type& item);
  // Returns the carrier. Sends nothing if only the rate limit is in the way.
  std::optional<NodeId> send_block(MonotonicTime now, const Entry& entry, const ArchiveIds& targets);
  void resume_sending(MonotonicTime now, ArchiveId node);
  // Ends the transfer without an ack, so that the copy can be sent again.
  void cancel_transfer(MonotonicTime now, ArchiveId node, const BlockKey& key);
  // For a transfer whose carrier is another node.
  [[nodiscard]] bool detect_loss(MonotonicTime now, ArchiveId node, Transfer& transfer);
  // Cancels the transfers through a carrier for which `is_lost(node, transfer)` holds.
  template <typename Predicate>
  void cancel_forwarded_transfers(MonotonicTime now, const Predicate& is_lost);
  void handle_ack(MonotonicTime now, ArchiveId node, const StoreAck& ack);
  Entry* find_entry(const BlockKey& key);
  // Null unless the block is queued for `node`.
  Copy* find_copy(const BlockKey& key, ArchiveId node);
  void handle_conflict(const BlockKey& key, ArchiveId node);
  [[nodiscard]] int count_valid_acks(const Entry& entry) const;
  void finish_if_saved(MonotonicTime now, const BlockKey& key);
  void remove_entry(Queue::iterator position);
  [[nodiscard]] int get_quorum_size() const { return links_.get_placement().get_quorum_size(); }

  GatewayId self_;
  WiredNetwork& network_;
  ArchiveLinks& links_;
  std::size_t max_queue_bytes_;
  ArchiveClient::Listener& listener_;
  Queue queue_;
  std::map<BlockKey, Queue::iterator> positions_;
  std::map<ArchiveId, Channel> channels_;
  // As Channel::carrier_acks, over all channels.
  std::map<NodeId, Ack> carrier_acks_;
  // When each camera's last block arrived.
  std::map<CameraId, MonotonicTime> block_times_;
  MonotonicTime poll_time_ = kDistantPast;
  // As of the last poll(), the old blocks whose nodes are down, newest first. Only these are dropped for new ones.
  std::vector<Queue::key_type> stalled_entries_;
  std::uint64_t added_count_ = 0;
  std::uint64_t saved_count_ = 0;
  std::uint64_t dropped_count_ = 0;
  std::uint64_t resent_count_ = 0;
  std::uint64_t sent_bytes_ = 0;
  std::uint64_t acked_bytes_ = 0;
  std::size_t queue_bytes_ = 0;
  std::optional<DataRate> rate_limit_;
  // When what has been sent would have left at `rate_limit_`.
  MonotonicTime release_time_ = kDistantPast;
  MonotonicTime next_retry_time_ = kDistantPast;
};

}  // namespace ridgeline::archive
