#pragma once

#include <set>

#include "archive/camera_clock_table.h"
#include "archive/fetch_server.h"
#include "archive/gateway_monitor.h"
#include "archive/hold_server.h"
#include "archive/reconciler.h"
#include "archive/timeline_server.h"

namespace ridgeline::archive {

// Serves one opened Storage. It contains I/O errors, and lets only StaleIndexError escape.
class ArchiveServer {
 public:
  struct Counters {
    std::uint64_t committed_blocks = 0;
    std::uint64_t commits = 0;
    std::uint64_t duplicate_blocks = 0;
    std::uint64_t conflicting_blocks = 0;
    std::uint64_t rejected_blocks = 0;
    std::uint64_t malformed_messages = 0;
    std::uint64_t io_errors = 0;
    std::uint64_t index_resets = 0;
  };

  // What the node keeps when it has to reopen its storage.
  struct Environment {
    NodeContext context;
    ArchiveConfig config;
    DataFiles files;
    ArchiveLinks links;
    std::set<NodeId> gateways;
    Counters counters;
    CameraClockTable camera_clocks;
    MonotonicTime next_log_time = kDistantPast;

    // Makes the peer repeat whatever it had outstanding.
    void reset_connection(MonotonicTime now, NodeId peer);
    void report_error(MonotonicTime now, const std::exception& error);
  };

  // Throws std::system_error if the storage cannot be opened.
  ArchiveServer(MonotonicTime now, Environment& environment, bool is_index_discarded);

  void handle_connected(MonotonicTime now, NodeId peer);
  void handle_disconnected(NodeId peer);
  void handle_message(MonotonicTime now, NodeId peer, const ArchiveMessage& message);
  MonotonicTime poll(MonotonicTime now);

  [[nodiscard]] Pong get_status(MonotonicTime now) const;
  void visit_metrics(MonotonicTime now, const MetricVisitor& visitor) const;

 private:
  enum class Outcome : std::uint8_t { kDone, kWaiting, kFailed };
  struct Request {
    NodeId peer;
    ArchiveMessage message;
    ReadWaiter waiter;
  };

  // These return false if `message` is malformed or not allowed from `peer`.
  bool dispatch_message(MonotonicTime now, NodeId peer, const ArchiveMessage& message);
  bool dispatch_gateway_message(MonotonicTime now, NodeId peer, const ArchiveMessage& message);
  bool dispatch_peer_message(MonotonicTime now, NodeId peer, const ArchiveMessage& message);
  bool store_block(MonotonicTime now, NodeId gateway, const StoreRequest& request);

  bool dispatch_hold_message(NodeId peer, const ArchiveMessage& message);
  void update_placement_conflict();
  [[nodiscard]] Coverage get_coverage(CameraId camera) const;

  [[nodiscard]] bool is_writable() const { return can_commit_ && storage_.has_room(); }
  // Whether this node is retiring, and every other has copied its footage.
  [[nodiscard]] bool is_drained() const;
  Outcome try_request(MonotonicTime now, NodeId peer, const ArchiveMessage& message, ReadWaiter& waiter);
  void report_durable(BlockKey key) const;
  void reject_block(NodeId gateway, BlockKey key);
  void resume_requests(MonotonicTime now);
  // How long live blocks wait, on their way and for the disk.
  [[nodiscard]] Duration get_lag(MonotonicTime now) const;
  [[nodiscard]] MonotonicTime get_commit_deadline() const;
  void start_commit(MonotonicTime now);
  // Does nothing while the commit runs.
  void finish_commit(MonotonicTime now);
  MonotonicTime run_background_work(MonotonicTime now);
  void report_epochs(MonotonicTime now);
  void send_message(NodeId peer, const ArchiveMessage& message);
  void reset_connection(MonotonicTime now, NodeId peer);
  // Returns false if `operation` throws an I/O error.
  bool try_io(MonotonicTime now, const std::function<void()>& operation, bool is_commit = false);

  Environment& environment_;
  Storage storage_;
  HoldServer hold_server_;
  GatewayMonitor gateway_monitor_;
  RepairPacer repair_pacer_;
  RepairFetcher repair_fetcher_;
  Reconciler reconciler_;
  FetchServer fetch_server_;
  TimelineServer timeline_server_;
  // The blocks to acknowledge after the next commit, and after the running one.
  std::map<NodeId, std::vector<StoreAck>> pending_acks_;
  std::map<NodeId, std::vector<StoreAck>> committing_acks_;
  // Listings, and blocks that are compared with a stored copy.
  std::list<Request> waiting_requests_;
  std::set<NodeId> gateways_with_other_placement_;
  // Those that are owed an EpochReport.
  std::set<NodeId> gateways_without_epochs_;
  // The version of Environment::camera_clocks that each gateway has.
  std::map<NodeId, std::uint64_t> sent_clock_versions_;
  MonotonicTime next_commit_time_ = kDistantPast;
  MonotonicTime maintenance_retry_time_ = kDistantPast;
  MonotonicTime hold_retry_time_ = kDistantPast;
  MonotonicTime commit_start_time_;
  PathEstimator commit_times_;
  // How much longer than the quickest one commits take, on average.
  Duration commit_delay_{};
  bool can_commit_ = true;
};

}  // namespace ridgeline::archive
