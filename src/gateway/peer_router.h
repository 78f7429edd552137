#pragma once

#include <set>
#include <vector>

#include "core/exponential_backoff.h"
#include "core/node.h"
#include "core/path_monitor.h"
#include "core/pause_detector.h"
#include "wire/peer_tunnel.h"

namespace ridgeline {

// A gateway's view of the wired network. When the direct link to a peer gateway fails or lags, it replaces that
// connection by a tunnel through an archive node, and replaces the tunnel again once a redial succeeds. The listener
// sees each replacement as a new connection. Everything else passes through.
class PeerRouter final : public WiredNetwork {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;

    // Replaces any connection to `node`.
    virtual void handle_connected(MonotonicTime now, NodeId node) = 0;
    virtual void handle_disconnected(MonotonicTime now, NodeId node) = 0;
    virtual void handle_message(MonotonicTime now, NodeId node, const Message& message) = 0;
    // A peer's configuration lacks this gateway, so its viewers get none of this gateway's cameras.
    virtual void handle_refusal(MonotonicTime now) = 0;
    // Whether the configuration has `gateway` as a peer.
    [[nodiscard]] virtual bool is_member(GatewayId gateway) const = 0;
    // Whether the peer's heartbeats are overdue.
    [[nodiscard]] virtual bool is_suspect(GatewayId gateway) const = 0;
    // Whether this gateway or the peer delays all its connections, which no tunnel avoids.
    [[nodiscard]] virtual bool has_slow_end(GatewayId gateway) const = 0;
    // Whether neither this gateway nor the peer is a viewer gateway.
    [[nodiscard]] virtual bool have_radios(GatewayId gateway) const = 0;
  };

  PeerRouter(const NodeContext& context, std::uint32_t gateway_count, Listener& listener);

  void connect(NodeId node) override { transport_.connect(node); }
  void disconnect(NodeId node) override;
  void send(NodeId node, Message message) override;
  [[nodiscard]] std::size_t get_backlog_bytes(NodeId node) const override;

  // The transport's events.
  void handle_connected(MonotonicTime now, NodeId node);
  void handle_disconnected(MonotonicTime now, NodeId node);
  void handle_message(MonotonicTime now, NodeId node, const Message& message);

  // As in PathMonitor, for the direction toward `gateway`.
  void record_path_state(MonotonicTime now, GatewayId gateway, std::optional<DataRate> slow_rate);
  // Looks for a tunnel to each silent or lagging peer, and redials when that is due. Call it at the interval of peer
  // heartbeats.
  void send_probes(MonotonicTime now);
  void visit_metrics(const MetricVisitor& visitor) const;

 private:
  static constexpr Duration kMinRedialDelay = 10s;
  static constexpr Duration kMaxRedialDelay = 90s;

  struct Tunnel {
    NodeId archive;
    std::uint64_t id = 0;
    std::uint64_t sent_count = 0;
    std::uint64_t received_count = 0;
  };
  struct Peer {
    MonotonicTime last_input_time;
    // While it is set, the events of the previous direct connection are ignored.
    std::optional<Tunnel> tunnel;
    // When it last probed this gateway for silence. With rare heartbeats, either side may notice a partition first.
    MonotonicTime probe_time = kDistantPast;
    // Of the first of its consecutive probes.
    MonotonicTime first_probe_time = kNever;
    MonotonicTime open_time = last_input_time;
    // The tunnel works, and the direct link has not been dialed since.
    bool needs_redial = false;
  };
  // What outlasts a connection.
  struct History {
    // Whether the connection is slow, and the probes of a tunnel.
    PathMonitor path;
    MonotonicTime probing_start_time = kDistantPast;
    // The least through any archive node, and when it is next measured. A probing would find a queue in it.
    Duration round_trip = Duration::max();
    MonotonicTime round_trip_due_time = kDistantPast;
    // A slow or lossy link accepts a redial at once, and fails only under load.
    ExponentialBackoff redial_delay{kMinRedialDelay, kMaxRedialDelay, 24h};
    bool has_failed = false;
    // When a tunnel last was slow. For a while after it, only a silent link gets a tunnel, and is redialed at once.
    MonotonicTime tunnel_failure_time = kDistantPast;
    // When a tunnel was last found to be no faster than the link.
    MonotonicTime slow_line_time = kDistantPast;
  };

  [[nodiscard]] bool is_peer(NodeId node) const;
  [[nodiscard]] bool is_tunneled(NodeId node) const { return is_peer(node) && peers_[node.index].tunnel; }
  [[nodiscard]] bool needs_tunnel(MonotonicTime now, GatewayId gateway) const;
  [[nodiscard]] bool has_paused(MonotonicTime now) const;
  [[nodiscard]] NodeId get_archive(std::size_t index) const;
  void poll_peer(MonotonicTime now, GatewayId gateway);
  void redial_peer(GatewayId gateway);
  void handle_probe(MonotonicTime now, NodeId archive, const TunnelMessage& probe);
  void handle_probe_reply(MonotonicTime now, NodeId archive, const TunnelMessage& reply);
  void start_probing(MonotonicTime now, NodeId archive, GatewayId gateway);
  void send_rate_probe(MonotonicTime now, NodeId archive, GatewayId gateway, std::uint32_t size_bytes);
  void handle_rate_reply(MonotonicTime now, NodeId archive, const TunnelMessage& reply);
  // Acts at the dialer, and is sent there by the other gateway.
  void handle_verdict(MonotonicTime now, NodeId archive, GatewayId gateway, bool is_tunnel_faster);
  // Returns whether the link has failed again soon after its redial.
  bool start_backoff(MonotonicTime now, GatewayId gateway, bool is_silent);
  void open_tunnel(MonotonicTime now, NodeId node, const Tunnel& tunnel);
  void handle_tunnel_message(MonotonicTime now, NodeId archive, const TunnelMessage& message);
  void handle_tunnel_data(MonotonicTime now, NodeId archive, const TunnelMessage& message);

  GatewayId self_;
  WiredNetwork& transport_;
  Listener& listener_;
  // By gateway ID. The entry of this gateway is unused.
  std::vector<Peer> peers_;
  std::vector<History> histories_;
  std::set<NodeId> connected_archives_;
  std::uint64_t next_tunnel_id_;
  std::uint64_t opened_tunnel_count_ = 0;
  PauseDetector pauses_;
  std::function<void(std::string_view)> log_warning_;
  // For get_archive().
  std::size_t next_probe_index_ = 0;
};

}  // namespace ridgeline
