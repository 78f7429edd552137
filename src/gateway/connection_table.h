#pragma once

#include <map>
#include <set>

#include "gateway/archive_proxy.h"
#include "gateway/delay_monitor.h"
#include "gateway/peer_router.h"
#include "gateway/radio/majority_clock.h"
#include "gateway/reply_budget.h"
#include "gateway/stream_hub.h"
#include "gateway/uplink_monitor.h"
#include "wire/ack_sender.h"

namespace ridgeline {

// A gateway's connections to viewers and peers: their life cycle, their heartbeats and the dispatch of their messages.
class ConnectionTable {
 public:
  struct Services {
    PeerRouter& network;
    CameraReceiver& receiver;
    ArchiveClient& archive;
    PeerMonitor& monitor;
    Directory& directory;
    StreamHub& hub;
    MajorityClock& clock;
    UplinkMonitor& uplink;
    ViewerBudget& budget;
  };

  ConnectionTable(GatewayId self, const Services& services) : self_(self), services_(services) {}

  // Lets viewers' subscriptions to `camera` start, for good. A peer's report of a camera does the same.
  void add_camera(MonotonicTime now, CameraId camera);

  // Replaces any connection to `node`, which does not count as a failure of that node.
  void open_connection(MonotonicTime now, NodeId node);
  void close_connection(MonotonicTime now, NodeId node);
  void handle_message(MonotonicTime now, NodeId node, const Message& message);

  // Unless `is_urgent`, a peer that needs no frequent heartbeats gets one only when that is due.
  void send_peer_heartbeats(MonotonicTime now, bool is_urgent);
  void send_viewer_heartbeats(MonotonicTime now);
  // Sends the acks that are due to peers.
  void send_acks(MonotonicTime now);
  // Expires queued blocks, and closes the connections that have stopped answering or reading.
  void expire_connections(MonotonicTime now);

  // Sends what has waited for the ViewerBudget, to the connections in turn.
  void flush_queues(MonotonicTime now);

  [[nodiscard]] std::vector<DelayMonitor::Connection> list_delays(MonotonicTime now) const;
  [[nodiscard]] std::uint64_t get_acked_bytes() const { return counters_.acked_bytes; }
  // The part of those that viewer gateways have acked.
  [[nodiscard]] std::uint64_t get_feed_bytes() const { return feed_bytes_; }
  [[nodiscard]] int count_viewers() const;
  void visit_metrics(const MetricVisitor& visitor) const;

 private:
  struct WaitingSubscription {
    SubscribeStreams request;
    Subscriber::Kind kind{};
  };
  struct Connection {
    Connection(MonotonicTime now, NodeId node, const Services& services, SubscriberCounters& counters)
        : subscriber(now, node, services.network, counters, services.budget),
          archive_proxy(services.archive, subscriber) {}

    Subscriber subscriber;
    ArchiveProxy archive_proxy;
    // To cameras that no gateway is known to have. The hub would spend time on each of them at every poll.
    std::map<CameraId, WaitingSubscription> waiting_subscriptions;
    // For the blocks that a peer sends to this gateway.
    AckSender ack_sender;
    // For a peer: what its next heartbeat carries, and when that is due.
    DirectoryUpdate unsent_update;
    MonotonicTime heartbeat_time = kDistantPast;
  };

  void remove_connection(MonotonicTime now, NodeId node);
  // These return false if the message is not valid in the connection's state.
  bool dispatch_message(MonotonicTime now, Connection& connection, const Message& message);
  bool handle_content(MonotonicTime now, Connection& connection, const ClientHeartbeat& heartbeat);
  bool handle_content(MonotonicTime now, Connection& connection, const Subscribe& request);
  bool handle_content(MonotonicTime now, Connection& connection, const SubscribeStreams& request,
                      Subscriber::Kind kind = Subscriber::Kind::kStreams);
  bool handle_content(MonotonicTime now, Connection& connection, const Unsubscribe& request);
  bool handle_content(MonotonicTime now, Connection& connection, const ArchiveRequest& request);
  bool handle_content(MonotonicTime now, Connection& connection, const RateProbe& probe);
  bool handle_content(MonotonicTime now, Connection& connection, const StreamMedia& message);
  bool handle_content(MonotonicTime now, Connection& connection, const SubscribeRelayed& message);
  bool handle_content(MonotonicTime now, Connection& connection, const WatcherCount& message);
  bool handle_content(MonotonicTime now, Connection& connection, const PeerHeartbeat& heartbeat);
  void defer_subscription(Connection& connection, const WaitingSubscription& subscription);
  void update_reply_budget(MonotonicTime now, Connection& connection);
  void expire_connection(MonotonicTime now, NodeId node);
  void queue_updates(MonotonicTime now, Connection& connection, const std::vector<DirectoryUpdate>& updates);
  void send_peer_heartbeat(MonotonicTime now, Connection& connection);
  auto get_connections(Role role);

  GatewayId self_;
  Services services_;
  std::set<CameraId> known_cameras_;
  std::size_t waiting_subscription_count_ = 0;
  ReplyBudget reply_budget_;
  SubscriberCounters counters_;
  std::uint64_t feed_bytes_ = 0;
  std::uint64_t malformed_count_ = 0;
  std::uint64_t timeout_count_ = 0;
  std::uint64_t peer_block_count_ = 0;
  std::map<NodeId, Connection> connections_;
  // Where flush_queues() ended.
  NodeId last_flushed_node_;
};

}  // namespace ridgeline
