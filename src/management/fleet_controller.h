#pragma once

#include "management/channel_client.h"
#include "management/rollout.h"

namespace ridgeline {

// Brings the relays and camera nodes to the desired state. Of the gateways that hear each other, the one with the
// newest state leads, and calls the nodes through all of them. Without a bundle it does nothing, and sends nothing.
class FleetController {
 public:
  struct Host {
    // Drops a message to a gateway that is not connected.
    std::function<void(GatewayId peer, Message message)> send_to_peer;
    std::function<std::vector<CameraObservation>(MonotonicTime now)> observe_cameras;
    // Until the gateway has the newer files from which these come.
    std::function<void(const MeshKeys& keys, const std::vector<NeighborTicket>& tickets)> replace_keys;
  };

  // `channel` must outlive the controller.
  FleetController(GatewayId self, ChannelClient& channel, Host host);

  // poll() must follow.
  void set_desired_state(MonotonicTime now, DesiredState state);
  // Returns false if `message` is not one of the controller's.
  bool handle_peer_message(MonotonicTime now, GatewayId peer, const Message& message);
  // The channel's poll() must follow.
  MonotonicTime poll(MonotonicTime now);

  [[nodiscard]] FleetProgress get_progress(MonotonicTime now) const;

 private:
  struct Heartbeat {
    std::uint64_t files_serial = 0;
    std::uint64_t release_serial = 0;
    auto operator<=>(const Heartbeat&) const = default;
  };
  // For a peer with an older bundle. So a gateway that is down need not hold up a key rotation.
  struct KeyUpdate {
    Bytes gateway_ticket;
    std::vector<NeighborTicket> neighbor_tickets;
  };
  using PeerMessage = std::variant<Heartbeat, KeyUpdate>;
  struct Peer {
    Heartbeat heartbeat;
    MonotonicTime time = kDistantPast;
  };

  [[nodiscard]] Heartbeat make_heartbeat() const;
  [[nodiscard]] KeyUpdate make_key_update(GatewayId gateway) const;
  void apply_key_update(const KeyUpdate& update, std::uint64_t min_serial);
  void elect_leader(MonotonicTime now);
  // Returns false if no node is due a call.
  bool start_calls(MonotonicTime now);

  GatewayId self_;
  ChannelClient& channel_;
  Host host_;
  DesiredState state_;
  // Of the KeyUpdate in force, or 0.
  std::uint64_t key_serial_ = 0;
  VideoMonitor video_;
  MonotonicTime sample_time_ = kDistantPast;
  // The other gateways of the bundle.
  std::map<GatewayId, Peer> peers_;
  // Null unless this gateway leads. A call in progress holds a weak reference.
  std::shared_ptr<Rollout> rollout_;
  // Peers have had time to be heard by then.
  MonotonicTime election_time_ = kNever;
  MonotonicTime heartbeat_time_ = kDistantPast;
  MonotonicTime wave_time_ = kDistantPast;
  MonotonicTime tick_time_ = kNever;
  // When the calls that have started will have used their share of the radios.
  MonotonicTime budget_time_ = kDistantPast;
  // The starts of the recent calls that have not ended.
  std::map<NodeId, MonotonicTime> window_;
  // Results wait here, since the channel does not pass them a time.
  std::vector<std::pair<NodeId, CallResult>> results_;
};

}  // namespace ridgeline
