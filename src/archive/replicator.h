#pragma once

#include <map>

#include "archive/archive_client.h"
#include "archive/archive_links.h"
#include "archive/send_window.h"

namespace ridgeline::archive {

// A gateway's queue of blocks that are not yet saved. Once two nodes have a block, anti-entropy completes the third.
class Replicator {
 public:
  Replicator(ArchiveLinks& links, std::size_t max_queue_bytes, ArchiveClient::Listener& listener)
      : links_(links), max_queue_bytes_(max_queue_bytes), listener_(listener) {}

  void add_block(MonotonicTime now, const Block& block);
  void handle_reply(MonotonicTime now, ArchiveId node, const StoreReply& reply);
  // Sends what could not be sent before, and counts acks whose lease has been renewed. Returns when to call again.
  // As ArchiveClient's.
  void record_camera_block(MonotonicTime now, CameraId camera);
  MonotonicTime poll(MonotonicTime now);
  // How long the first block that waits for `node` has been queued.
  [[nodiscard]] Duration get_queue_delay(MonotonicTime now, ArchiveId node) const;
  void visit_metrics(const MetricVisitor& visitor) const;

 private:
  static constexpr std::size_t kMinWindowBytes = 1 << 20;

  // Both generations refer to the node's link. They lapse with the connection, since the node may have restarted.
  struct Copy {
    ArchiveId node = 0;
    std::optional<std::uint64_t> sent_generation;
    std::optional<std::uint64_t> acked_generation;
    MonotonicTime send_time;
  };
  struct Entry {
    Block block;
    MonotonicTime arrival_time;
    std::uint64_t checksum = 0;
    std::vector<Copy> copies;
    MonotonicTime last_ack_time;
  };
  // In order of arrival.
  using Queue = std::map<std::uint64_t, Entry>;
  // The state of one connection.
  struct Channel {
    std::uint64_t generation = 0;
    SendWindow<BlockKey, kMinWindowBytes> window;
    // While the window is full, the first block that waits. Later blocks must not overtake that one: blocks out of
    // order make the node's compaction write in small pieces.
    std::optional<Queue::key_type> first_waiting;
  };

  Channel& get_channel(ArchiveId node);
  bool free_queue_space(std::size_t size_bytes);
  [[nodiscard]] bool can_send(const Copy& copy) const;
  [[nodiscard]] bool needs_another_copy(MonotonicTime now, const Entry& entry);
  void send_copies(MonotonicTime now, Queue::value_type& item);
  void resume_sending(MonotonicTime now, ArchiveId node);
  // Null unless the block is queued, and was sent to `node` on its current connection.
  Copy* find_sent_copy(const BlockKey& key, ArchiveId node);
  void handle_conflict(const BlockKey& key, ArchiveId node);
  [[nodiscard]] int count_valid_acks(const Entry& entry) const;
  void finish_if_saved(MonotonicTime now, const BlockKey& key);
  void remove_entry(Queue::iterator position);
  [[nodiscard]] int get_quorum_size() const { return links_.get_placement().get_quorum_size(); }

  ArchiveLinks& links_;
  std::size_t max_queue_bytes_;
  ArchiveClient::Listener& listener_;
  Queue queue_;
  std::map<BlockKey, Queue::iterator> positions_;
  std::map<ArchiveId, Channel> channels_;
  // When each camera's last block arrived.
  std::map<CameraId, MonotonicTime> block_times_;
  MonotonicTime poll_time_ = kDistantPast;
  // As of the last poll(), the old blocks whose nodes are down, newest first. Only these are dropped for new ones.
  std::vector<Queue::key_type> stalled_entries_;
  std::uint64_t added_count_ = 0;
  std::uint64_t saved_count_ = 0;
  std::uint64_t dropped_count_ = 0;
  std::size_t queue_bytes_ = 0;
  MonotonicTime next_retry_time_ = kDistantPast;
};

}  // namespace ridgeline::archive
