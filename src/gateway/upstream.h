#pragma once

#include <map>

#include "gateway/directory.h"
#include "gateway/subscriber.h"

namespace ridgeline {

// A gateway's subscription to one camera at its peers.
struct Upstream {
  struct Request {
    SubscriptionOptions options;
    bool is_relayed = false;
    int watcher_count = 1;
  };

  CameraId camera = 0;
  SubscriptionId id = 0;
  SubscriptionOptions options;
  // In [1, kMaxWatcherCount].
  int watcher_count = 1;
  // What each peer was last sent on its current connection.
  std::map<GatewayId, Request> requests;
  // The peer that relays the camera; empty if the requests go to its sources.
  std::optional<GatewayId> relay;
  // Earlier blocks are not requested.
  PerStream<BlockId> first_blocks;
  MonotonicTime takeover_time = kDistantPast;
};

// Chooses the peers that a camera is fetched from: a viewer gateway (see distribution.h), or else its sources, or for a
// popular camera the one radio gateway that relays it to this gateway's group, and that does not ask another.
class UpstreamRouter {
 public:
  // Of consecutive gateway IDs.
  static constexpr GatewayId kGroupSize = 10;

  UpstreamRouter(GatewayId self, std::uint32_t gateway_count, const Directory& directory, PeerMonitor& monitor)
      : self_(self), gateway_count_(gateway_count), directory_(directory), monitor_(monitor) {}

  // `peer` must stay valid until remove_peer().
  void add_peer(Subscriber& peer) { peers_[peer.get_node().index] = &peer; }
  void remove_peer(GatewayId peer) { peers_.erase(peer); }

  // Sends what has changed in the options, the watcher count or the choice of peers. `buffers` has what this gateway
  // already holds.
  void send_requests(Upstream& upstream, const PerStream<StreamBuffer>& buffers, Duration lookback) const;
  void cancel_requests(const Upstream& upstream) const;
  // Stall notices need the sources' reports without delay, also while the video is relayed.
  void monitor_peers(MonotonicTime now, const Upstream& upstream) const;

 private:
  [[nodiscard]] std::optional<GatewayId> choose_relay(CameraId camera) const;

  GatewayId self_;
  std::uint32_t gateway_count_;
  const Directory& directory_;
  PeerMonitor& monitor_;
  std::map<GatewayId, Subscriber*> peers_;
};

}  // namespace ridgeline
