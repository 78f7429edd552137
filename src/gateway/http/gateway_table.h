#pragma once

#include <boost/asio/thread_pool.hpp>

#include "gateway/http/shared_records.h"
#include "incidents/incident_index.h"
#include "replication/replicated_table.h"
#include "runtime/event_loop.h"

namespace ridgeline {

// A gateway's replica of the table that it shares with its peers and the archive nodes. It indexes the incidents,
// passes logouts to `records`, and gives that every other message.
class GatewayTable final : public PeerExtension {
 public:
  // Loads the file, unless `data_directory` is empty. Throws ConfigError if that is of a newer version.
  GatewayTable(EventLoop& loop, const std::filesystem::path& data_directory, SharedRecords& records);

  // On the protocol thread. `on_logout` is called whenever the table has changed `records`.
  void start(ReplicatedTable::Send send, std::function<void()> on_logout);
  void handle_peer_connected(NodeId peer) override;
  bool handle_peer_message(NodeId peer, const Message& message) override;
  void handle_archive_connected(NodeId archive) override { table_.synchronize_node(archive); }
  bool handle_archive_message(NodeId archive, const Message& message) override;
  // Call periodically. Without a confirmed time nothing expires.
  void poll(const HealthSnapshot& health, std::optional<UtcTime> confirmed_utc);
  // Of the nodes that are up, those whose records have arrived.
  [[nodiscard]] std::size_t count_synchronized(const std::vector<WiredNodeSnapshot>& nodes) const;

  // On any thread. These two are as in ReplicatedTable, with two copies unless the gateway is the only wired node.
  void put_records(std::vector<TableRecord> records);
  void save_records(std::vector<TableRecord> records, std::function<void()> on_saved);
  // Whether it has had the records of all peers, or of most archive nodes, since its start.
  [[nodiscard]] bool is_caught_up() const { return is_caught_up_; }
  // Whether it reaches none of the nodes that could take the second copy.
  [[nodiscard]] bool is_disconnected() const { return is_disconnected_; }
  // Returns function(index). Not on the protocol thread, which must never wait for it.
  template <typename Function>
  auto use_index(Function function) {
    const std::scoped_lock lock(index_mutex_);
    update_index();
    return function(index_);
  }
  // Unlike put_records(), it changes the index before it returns.
  void put_incident_record(const IncidentRecord& record, UtcTime expiry) {
    put_records({use_index([&](IncidentIndex& index) { return index.put_record(record, expiry); })});
  }

 private:
  void handle_record(const TableRecordPointer& record);
  void start_write();
  void update_index();

  EventLoop& loop_;
  SharedRecords& records_;
  std::filesystem::path directory_;
  // Null without a directory.
  std::unique_ptr<FileSystem> file_system_;
  ReplicatedTable::Send send_;
  std::function<void()> on_logout_ = [] {};
  ReplicatedTable table_;
  int copy_count_ = 2;
  MonotonicTime retry_time_ = kDistantPast;
  std::atomic<bool> is_caught_up_ = false;
  std::atomic<bool> is_disconnected_ = false;
  std::atomic<UtcTime> expiry_limit_ = UtcTime::min();

  std::mutex queue_mutex_;
  std::vector<TableRecordPointer> unindexed_records_;
  std::mutex index_mutex_;
  IncidentIndex index_;
  boost::asio::thread_pool writer_{1};
};

}  // namespace ridgeline
