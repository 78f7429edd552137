#pragma once

#include <functional>
#include <map>
#include <set>

#include "replication/table_file.h"
#include "replication/table_messages.h"

namespace ridgeline {

// One node's replica of a last-writer-wins table that every gateway and archive node holds. Nodes pass on each new
// record, and exchange the buckets that differ when they connect. It does no I/O: its owner performs take_write().
class ReplicatedTable {
 public:
  using Send = std::function<void(NodeId node, Message message)>;
  // For each record that becomes the current one of its key. It must not call the table.
  using RecordHandler = std::function<void(const TableRecordPointer& record)>;

  // `first_save_id` must differ between boots, so that a late ack confirms nothing.
  ReplicatedTable(Send send, RecordHandler on_record, std::uint64_t first_save_id = 0)
      : send_(std::move(send)), on_record_(std::move(on_record)), last_save_id_(first_save_id) {}

  // Merges the file's records. No write may be in progress.
  void load_file(TableFile file);
  // Starts an exchange in both directions. One end of a connection calls it.
  void synchronize_node(NodeId node);
  // Returns false unless `message` is a valid TableMessage.
  bool handle_message(NodeId sender, const Message& message);
  // Whether this replica has had all records that `node` had when they last connected.
  [[nodiscard]] bool is_synchronized(NodeId node) const { return synchronized_nodes_.contains(node); }

  void put_records(std::vector<TableRecord> records);
  // Also calls `on_saved` once the disks of `copy_count` nodes have the records or their successors, which may be
  // never. The records must fit into one message.
  void save_records(std::vector<TableRecord> records, int copy_count, std::function<void()> on_saved);
  void remove_expired_records(UtcTime utc);
  // Tells the archive nodes a confirmed time, at most once a minute.
  void announce_time(UtcTime utc);
  // The last time that a gateway has announced.
  [[nodiscard]] UtcTime get_announced_time() const { return announced_time_; }

  // Empty if there is nothing to write, or until finish_write() has been called for the previous one.
  std::optional<TableWrite> take_write();
  void finish_write(bool is_durable);

 private:
  struct ExpiryOrder {
    bool operator()(const TableRecordPointer& first, const TableRecordPointer& second) const {
      return std::tie(first->expiry, first->key) < std::tie(second->expiry, second->key);
    }
  };
  struct Bucket {
    std::uint64_t hash = 0;
    std::set<TableRecordPointer, ExpiryOrder> records;
  };
  struct Save {
    int missing_copy_count = 0;
    std::function<void()> on_saved;
  };
  // Without a node, the save is this replica's own.
  using PendingAck = std::pair<std::optional<NodeId>, std::uint64_t>;

  // Returns those that are new and have not expired.
  std::vector<TableRecordPointer> merge_records(std::vector<TableRecord> records);
  void erase_record(const TableRecordPointer& record);
  void forward_records(std::span<const TableRecordPointer> records, std::optional<NodeId> sender) const;
  void handle_digest(NodeId sender, const TableDigest& digest);
  void send_digest(NodeId node, bool is_reply) const;
  void send_acks(const std::vector<PendingAck>& acks);
  void count_copy(std::uint64_t save_id);

  Send send_;
  RecordHandler on_record_;
  std::set<NodeId> nodes_;
  std::set<NodeId> synchronized_nodes_;
  std::map<std::string, TableRecordPointer> records_;
  // By BucketHash::day.
  std::map<std::int64_t, Bucket> buckets_;
  UtcTime expiry_limit_ = UtcTime::min();
  // Sent by a gateway, and received by an archive node.
  UtcTime announced_time_;

  std::uint64_t last_save_id_;
  std::map<std::uint64_t, Save> saves_;
  bool has_unwritten_records_ = false;
  // Empty if `needs_replacement_`.
  std::vector<TableRecordPointer> appended_records_;
  std::vector<PendingAck> pending_acks_;
  // Set during a write.
  std::optional<std::vector<PendingAck>> writing_acks_;
  std::size_t file_record_count_ = 0;
  bool needs_replacement_ = true;
};

}  // namespace ridgeline
