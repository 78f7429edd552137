#pragma once

#include <optional>
#include <vector>

#include "core/path_monitor.h"
#include "core/pause_detector.h"
#include "wire/ack_sender.h"

namespace ridgeline {

// Keeps a viewer's connections, and chooses the active gateway. On one connection, a hung gateway looks like a slow
// link. The selector therefore keeps a standby connection, and fails over early only if the standby gateway cannot
// reach the active one either. Further connections lead to the gateways that decode the viewer's cameras.
// A slow line also looks like a bad path to one gateway, so the selector leaves a path only once a probe has shown
// another to be much faster, and returns only after the same proof.
class GatewaySelector {
 public:
  // One connection to a gateway. The next one to the same gateway has another `number`.
  struct Connection {
    NodeId gateway;
    std::uint64_t number = 0;
    // As in CameraLocation.
    GatewayId id = 0;
    bool operator==(const Connection&) const = default;
  };

  // `gateways` holds the indices of the network's addresses, in order of preference.
  GatewaySelector(WiredNetwork& network, MonotonicTime now, const std::vector<GatewayId>& gateways);

  void handle_connected(MonotonicTime now, NodeId gateway);
  void handle_disconnected(MonotonicTime now, NodeId gateway);
  // Call for every message, and handle_heartbeat() as well for a heartbeat.
  void count_message(MonotonicTime now, NodeId gateway, const Message& message);
  void handle_heartbeat(MonotonicTime now, NodeId gateway, GatewayHeartbeat heartbeat);
  void handle_identity(NodeId gateway, GatewayId id);
  // A gateway has skipped blocks because this client read too slowly.
  void record_slow_line(MonotonicTime now) { slow_line_time_ = now; }
  void count_video(NodeId gateway, std::size_t size_bytes);
  void handle_report(MonotonicTime now, NodeId gateway, const PathReport& report);
  void handle_probe_reply(MonotonicTime now, NodeId gateway, const RateProbeReply& reply);

  // Call at least every 100 ms. Returns true if a new connection became active, so that all requests must be
  // sent again.
  [[nodiscard]] bool poll(MonotonicTime now);

  // Whether choose_connection() may give another result since the last call.
  [[nodiscard]] bool take_change() { return std::exchange(has_changed_, false); }

  // For a camera that `location` decodes and that is subscribed at `current`: the connection to `location` once that
  // is healthy, until then `current` while that is usable, and otherwise the active one. Call it at least every second
  // to keep these connections.
  std::optional<Connection> choose_connection(MonotonicTime now, std::optional<GatewayId> location,
                                              const std::optional<Connection>& current, bool accepts_isolated = false);

  [[nodiscard]] std::optional<NodeId> get_active() const;
  [[nodiscard]] bool is_open(const Connection& connection) const { return find_link(connection) != nullptr; }
  // If so, silence more likely means a large message than a failed gateway.
  [[nodiscard]] bool is_line_slow(MonotonicTime now) const;
  // To what a connection that fails now is attributed. Gateways close those of a client that has paused for long.
  [[nodiscard]] GapCause get_failure_cause(MonotonicTime now) const;
  // Open, and its gateway is not isolated, unless the active one is or `accepts_isolated` is set.
  [[nodiscard]] bool is_usable(const Connection& connection, bool accepts_isolated = false) const;
  // Whether another gateway answers, and reaches that of `connection`.
  [[nodiscard]] bool is_reported_reachable(MonotonicTime now, const Connection& connection) const;
  // The time since the last message on `connection` or, unless that is open, from an active gateway.
  [[nodiscard]] Duration get_silence(MonotonicTime now, const std::optional<Connection>& connection = {}) const;
  // To the active gateway. Discards `message` if there is none.
  void send(const ViewerMessage& message);
  // Discards `message` unless `connection` is open.
  void send(const std::optional<Connection>& connection, const ViewerMessage& message);

 private:
  struct Link {
    NodeId gateway;
    // From GatewayIdentity, or else assumed to be the address's index.
    GatewayId id = gateway.index;
    // The gateway has answered on some connection, so it has stated its ID if it ever does.
    bool is_identified = false;
    // kNever while the link is not dialed.
    MonotonicTime dial_time = kNever;
    // When choose_connection() last needed it.
    MonotonicTime use_time = kDistantPast;
    // When the gateway last closed a connection on which it had answered.
    MonotonicTime failure_time = kDistantPast;
    PathMonitor path;
    // 0 while it is not connected.
    std::uint64_t connection_number = 0;
    MonotonicTime last_input_time = kDistantPast;
    // Of the last complete message. A browser sees no other input.
    MonotonicTime message_time = kDistantPast;
    MonotonicTime heartbeat_send_time = kDistantPast;
    // Since when the link has been responsive and its gateway not isolated; kNever if it is not.
    MonotonicTime healthy_since = kNever;
    std::optional<GatewayHeartbeat> heartbeat;
    AckSender ack_sender;

    [[nodiscard]] bool is_connected() const { return connection_number != 0; }
    [[nodiscard]] bool is_responsive(MonotonicTime now) const;
    [[nodiscard]] Connection get_connection() const { return {gateway, connection_number, id}; }
    // Whether its gateway can forward the video of `other`'s.
    [[nodiscard]] bool can_replace(const Link& other) const;
  };

  Link* find_link(NodeId gateway);
  [[nodiscard]] const Link* find_link(const Connection& connection) const;
  const Link* use_location(MonotonicTime now, GatewayId location);
  void send_heartbeat(MonotonicTime now, Link& link);
  void reset_link(MonotonicTime now, Link& link);
  void dial(MonotonicTime now, Link& link);
  void close(MonotonicTime now, Link& link);
  void discount_own_pause(MonotonicTime now);
  void maintain_connections(MonotonicTime now);
  void send_probe(const Link& link, std::optional<std::uint32_t> size_bytes);
  [[nodiscard]] bool detect_bad_path(MonotonicTime now, Link& link, bool is_expired);
  [[nodiscard]] bool is_active_isolated() const;
  [[nodiscard]] bool is_avoided(const Link& link) const;
  [[nodiscard]] bool has_failed(MonotonicTime now, const Link& link) const;
  Link* choose_replacement(MonotonicTime now);

  WiredNetwork& network_;
  MonotonicTime start_time_;
  PauseDetector pauses_;
  std::vector<Link> links_;
  Link* active_ = nullptr;
  MonotonicTime last_active_input_time_;
  MonotonicTime slow_line_time_ = kDistantPast;
  // When this client's long pause or a slow connection last ended a connection.
  MonotonicTime slow_failure_time_ = kDistantPast;
  std::uint64_t connection_count_ = 0;
  bool has_changed_ = false;
};

}  // namespace ridgeline
