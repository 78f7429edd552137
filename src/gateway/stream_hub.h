#pragma once

#include <map>
#include <vector>

#include "gateway/directory.h"
#include "gateway/subscriber.h"

namespace ridgeline {

// Fans each camera's blocks out to its subscribers. A camera can move between gateways at any time, so the hub
// subscribes to it at every peer while it has a viewer for it; a peer forwards only the blocks that it decodes itself.
class StreamHub {
 public:
  StreamHub(const Directory& directory, CameraReceiver& receiver) : directory_(directory), receiver_(receiver) {}

  // `subscriber` must stay valid until remove_subscriber().
  void add_peer(Subscriber& peer);
  void subscribe(MonotonicTime now, Subscriber& subscriber, const Subscribe& request);
  void unsubscribe(MonotonicTime now, Subscriber& subscriber, CameraId camera);
  void remove_subscriber(MonotonicTime now, Subscriber& subscriber);

  // Whether neither this block nor a later one has been released.
  [[nodiscard]] bool is_in_order(const BlockHeader& header) const;
  // Why the blocks before the one from `camera` that `gateway` has just decoded would be missing.
  [[nodiscard]] GapCause find_gap_cause(MonotonicTime now, CameraId camera, GatewayId gateway) const;
  // Requires is_in_order().
  void release_block(MonotonicTime now, LiveBlock block);
  // A peer has decoded `block`. Discards a cache that no subscription keeps current.
  void handle_remote_picture(CameraId camera, BlockId block);

  // Tells the receiver whether `camera` has demand or is pinned.
  void update_watched(MonotonicTime now, CameraId camera);
  // Sends a notice for each camera whose stall began or changed its cause.
  void report_stalls(MonotonicTime now);

  // Subscriptions that count as demand: on this gateway, or also through peers.
  [[nodiscard]] int count_demand(CameraId camera, bool includes_peers) const;

 private:
  struct Stream {
    BlockCache cache;
    std::vector<Subscriber*> subscribers;
    // What this gateway has asked its peers for.
    std::optional<SubscriptionOptions> upstream;
    std::optional<GapCause> stall_cause;
    // The most specific cause seen during the current stall.
    std::optional<GapCause> gap_cause;
  };

  void update_upstream(CameraId camera, Stream& stream, Duration lookback);

  const Directory& directory_;
  CameraReceiver& receiver_;
  std::map<CameraId, Stream> streams_;
  std::vector<Subscriber*> peers_;
};

}  // namespace ridgeline
