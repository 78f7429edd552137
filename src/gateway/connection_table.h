#pragma once

#include <map>

#include "gateway/archive_proxy.h"
#include "gateway/radio/majority_clock.h"
#include "gateway/stream_hub.h"
#include "wire/ack_sender.h"

namespace ridgeline {

// A gateway's connections to viewers and peers: their life cycle, their heartbeats and the dispatch of their messages.
class ConnectionTable {
 public:
  // Per viewer connection. Further subscriptions are answered with a stall notice.
  static constexpr std::size_t kMaxSubscriptionCount = 16384;

  struct Services {
    WiredNetwork& network;
    CameraReceiver& receiver;
    ArchiveClient& archive;
    PeerMonitor& monitor;
    Directory& directory;
    StreamHub& hub;
    MajorityClock& clock;
  };

  ConnectionTable(GatewayId self, const Services& services) : self_(self), services_(services) {}

  // Replaces any connection to `node`, which does not count as a failure of that node.
  void open_connection(MonotonicTime now, NodeId node);
  void close_connection(MonotonicTime now, NodeId node);
  void handle_message(MonotonicTime now, NodeId node, const Message& message);

  void send_peer_heartbeats(MonotonicTime now);
  void send_viewer_heartbeats();
  // Sends the acks that are due to peers.
  void send_acks(MonotonicTime now);
  // Expires queued blocks, and closes the connections that have stopped answering or reading.
  void expire_connections(MonotonicTime now);

  [[nodiscard]] int count_viewers() const;
  void visit_metrics(const MetricVisitor& visitor) const;

 private:
  struct Connection {
    Connection(MonotonicTime now, NodeId node, const Services& services, SubscriberCounters& counters)
        : subscriber(now, node, services.network, counters), archive_proxy(services.archive, subscriber) {}

    Subscriber subscriber;
    ArchiveProxy archive_proxy;
    // For the blocks that a peer sends to this gateway.
    AckSender ack_sender;
  };

  void remove_connection(MonotonicTime now, NodeId node);
  // These return false if the message is not valid in the connection's state.
  bool dispatch_message(MonotonicTime now, Connection& connection, const Message& message);
  bool handle_content(MonotonicTime now, Connection& connection, const ClientHeartbeat& heartbeat);
  bool handle_content(MonotonicTime now, Connection& connection, const Subscribe& request);
  bool handle_content(MonotonicTime now, Connection& connection, const SubscribeStreams& request,
                      Subscriber::Format format = Subscriber::Format::kStreamMedia);
  bool handle_content(MonotonicTime now, Connection& connection, const Unsubscribe& request);
  bool handle_content(MonotonicTime now, Connection& connection, const ArchiveRequest& request);
  bool handle_content(MonotonicTime now, Connection& connection, const StreamMedia& message);
  void handle_peer_heartbeat(MonotonicTime now, GatewayId peer, const PeerHeartbeat& heartbeat);
  void send_peer_heartbeat(MonotonicTime now, const Subscriber& peer, const DirectoryUpdate& update);
  auto get_connections(Role role);

  GatewayId self_;
  Services services_;
  SubscriberCounters counters_;
  std::uint64_t malformed_count_ = 0;
  std::uint64_t timeout_count_ = 0;
  std::uint64_t peer_block_count_ = 0;
  std::uint64_t peer_header_bytes_ = 0;
  std::map<NodeId, Connection> connections_;
};

}  // namespace ridgeline
