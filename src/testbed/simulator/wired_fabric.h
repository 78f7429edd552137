#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "core/node.h"

namespace ridgeline {

// What the two kernels of a connection buffer in one direction. Only the excess counts as backlog.
inline constexpr std::size_t kSocketBufferBytes = std::size_t{512} << 10;

// One node's side of the wired network. During a step it touches only its own state.
class WiredEndpoint final : public WiredNetwork {
 public:
  struct Status {
    // The node has booted and is not paused.
    bool is_running = false;
    bool is_isolated = false;
    // The whole host has stopped, so unlike in a pause, its kernel sends nothing either.
    bool is_stalled = false;
    // Per connection.
    DataRate read_rate{10'000'000'000};
    // Of the node's network interface, in each direction. Its connections share it fairly.
    std::optional<DataRate> link_rate;
  };
  Status status;
  // Nothing passes between this endpoint and these, in either direction. One entry per partition in force.
  std::multiset<NodeId> partitioned_peers;
  // Replaces Status::read_rate for what these peers send.
  std::map<NodeId, DataRate> peer_read_rates;

  void connect(NodeId peer) override;
  void disconnect(NodeId peer) override;
  void send(NodeId peer, Message message) override;
  [[nodiscard]] std::size_t get_backlog_bytes(NodeId peer) const override;

  // What its peers have read, over all boots.
  [[nodiscard]] std::uint64_t get_sent_bytes() const { return sent_bytes_; }
  [[nodiscard]] bool has_events() const { return !events_.empty(); }
  void dispatch_events(Node& node, MonotonicTime now);
  // Closes every connection and stops dialing, as the end of a process does.
  void reset();

 private:
  friend class WiredFabric;

  struct Socket {
    NodeId peer;
    WiredEndpoint* owner = nullptr;
    // The other end. One allocation holds both.
    Socket* peer_socket = nullptr;
    // In the order of creation.
    std::uint64_t serial_number = 0;
    // It is in its owner's pending_sockets_.
    bool is_pending = false;
    // The node has seen handle_connected().
    bool is_announced = false;
    bool is_closed = false;
    // The peer has been told of the close.
    bool is_finished = false;
    std::deque<Message> outgoing;
    std::size_t outgoing_bytes = 0;
    // How much of the first outgoing message the peer has read.
    std::size_t transferred_bytes = 0;
  };
  using SocketPointer = std::shared_ptr<Socket>;
  struct Event {
    enum class Kind : std::uint8_t { kConnected, kMessage, kClosed };
    Kind kind;
    SocketPointer socket;
    Message message;
  };

  // What one direction of the interface has yet to divide in this step.
  struct Budget {
    std::size_t size_bytes = 0;
    std::size_t flow_count = 0;
  };

  [[nodiscard]] const SocketPointer* find_announced_socket(NodeId peer) const;
  void mark_pending(const SocketPointer& socket);
  void close_socket(const SocketPointer& socket);
  void close_socket(NodeId peer);
  void report_disconnection(Node& node, MonotonicTime now, NodeId peer);

  std::map<NodeId, SocketPointer> sockets_;
  // Those that may have a message or a close to transfer. The fabric visits no others.
  std::vector<SocketPointer> pending_sockets_;
  std::set<NodeId> dialed_peers_;
  // The dialed peers that have no socket, with the test bed time of the next attempt.
  std::map<NodeId, Duration> pending_dials_;
  std::deque<Event> events_;
  Budget send_budget_;
  Budget receive_budget_;
  std::uint64_t sent_bytes_ = 0;
};

// Connects endpoints and moves their messages, by reference, between two steps. A partition stalls a connection and
// loses nothing, like TCP, so a close reaches the peer only after the partition has healed.
class WiredFabric {
 public:
  // `delay` applies between any two of the gateways and archive nodes.
  explicit WiredFabric(Duration delay = {}) : delay_(delay) {}

  // The endpoint lives as long as the fabric.
  WiredEndpoint& add_endpoint(NodeId id) { return endpoints_[id]; }
  void exchange_messages(Duration now);

 private:
  using SocketPointer = WiredEndpoint::SocketPointer;

  // One direction of a connection that has something to transfer.
  struct Flow {
    const SocketPointer* sender;
    std::size_t demand_bytes;
  };

  void complete_dials(NodeId id, WiredEndpoint& dialer, Duration now);
  void add_flow(const SocketPointer& sender);
  void transfer_messages(const Flow& flow, Duration now);

  Duration delay_;
  // With their arrival times, in order.
  std::deque<std::pair<Duration, WiredEndpoint::Event>> delayed_events_;
  std::map<NodeId, WiredEndpoint> endpoints_;
  std::uint64_t socket_count_ = 0;
  std::vector<Flow> flows_;
};

}  // namespace ridgeline
