#pragma once

#include <optional>
#include <vector>

#include "wire/ack_sender.h"

namespace ridgeline {

// Keeps a viewer's connections, and chooses the active gateway. On one connection, a hung gateway looks like a slow
// link. The selector therefore keeps a standby connection, and fails over early only if the standby gateway cannot
// reach the active one either.
class GatewaySelector {
 public:
  // `gateways` is in order of preference.
  GatewaySelector(WiredNetwork& network, MonotonicTime now, const std::vector<GatewayId>& gateways);

  void handle_connected(MonotonicTime now, NodeId gateway);
  void handle_disconnected(NodeId gateway);
  // Call for every message, and handle_heartbeat() as well for a heartbeat.
  void count_message(MonotonicTime now, NodeId gateway, const Message& message);
  void handle_heartbeat(MonotonicTime now, NodeId gateway, GatewayHeartbeat heartbeat);

  // Call at least every 100 ms. Returns true if a new connection became active, so that all subscriptions and
  // requests must be sent again.
  [[nodiscard]] bool poll(MonotonicTime now);

  [[nodiscard]] std::optional<NodeId> get_active() const;
  // The time since the last message from an active gateway.
  [[nodiscard]] Duration get_silence(MonotonicTime now) const { return now - last_active_input_time_; }
  // Discards `message` while no gateway is active.
  void send(const ViewerMessage& message);

 private:
  struct Link {
    NodeId gateway;
    // kNever while the link is not dialed.
    MonotonicTime dial_time = kNever;
    bool is_connected = false;
    MonotonicTime last_input_time = kDistantPast;
    // Since when the link has been responsive and its gateway not isolated; kNever if it is not.
    MonotonicTime healthy_since = kNever;
    std::optional<GatewayHeartbeat> heartbeat;
    AckSender ack_sender;

    [[nodiscard]] bool is_responsive(MonotonicTime now) const;
  };

  Link* find_link(NodeId gateway);
  void dial(MonotonicTime now, Link& link);
  void close(Link& link);
  void discount_own_pause(MonotonicTime now);
  void maintain_connections(MonotonicTime now);
  [[nodiscard]] bool is_reported_unreachable(MonotonicTime now, const Link& link) const;
  Link* choose_replacement(MonotonicTime now);

  WiredNetwork& network_;
  MonotonicTime start_time_;
  MonotonicTime last_poll_time_;
  std::vector<Link> links_;
  Link* active_ = nullptr;
  MonotonicTime last_active_input_time_;
};

}  // namespace ridgeline
