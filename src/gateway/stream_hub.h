#pragma once

#include <map>
#include <vector>

#include "gateway/stream_rate.h"
#include "gateway/upstream.h"
#include "gateway/viewer_offload.h"

namespace ridgeline {

// Fans each camera's streams out to its subscribers, and fetches from peers what they need.
class StreamHub final : public Directory::Listener {
 public:
  StreamHub(const NodeContext& context, std::uint32_t gateway_count, Directory& directory, PeerMonitor& monitor,
            CameraReceiver& receiver)
      : self_(context.id.index),
        observer_(*context.observer),
        directory_(directory),
        monitor_(monitor),
        receiver_(receiver),
        router_(self_, gateway_count, directory, monitor),
        offload_(context) {}

  // `subscriber` must stay valid until remove_subscriber().
  void add_peer(Subscriber& peer) { router_.add_peer(peer); }
  void subscribe(MonotonicTime now, Subscriber& subscriber, const SubscribeStreams& request, Subscriber::Kind kind);
  void unsubscribe(MonotonicTime now, Subscriber& subscriber, CameraId camera);
  void remove_subscriber(MonotonicTime now, Subscriber& subscriber);
  // As in Gateway.
  void add_shared_viewers(MonotonicTime now, CameraId camera, int count);

  // As in CameraReceiver::Listener.
  void handle_local_block(MonotonicTime now, const Block& block, MonotonicTime capture_time);
  void handle_local_frame(MonotonicTime now, const EarlyFrame& frame, MonotonicTime capture_time);
  void handle_peer_media(MonotonicTime now, GatewayId peer, const StreamMedia& message);
  void handle_source_change(CameraId camera) override;

  // As in ArchiveClient::Listener.
  [[nodiscard]] std::optional<GatewayId> prepare_carrier(MonotonicTime now, const BlockHeader& header, Duration age);
  [[nodiscard]] std::optional<SharedBytes> find_live_media(const BlockHeader& header) const;

  // Tells the receiver, and at the next poll the peers that `camera` is fetched from, how many watch it.
  void update_watched(MonotonicTime now, CameraId camera);
  void set_incident_cameras(MonotonicTime now, std::set<CameraId> cameras);
  [[nodiscard]] bool has_incident(CameraId camera) const { return incident_cameras_.contains(camera); }
  // Sends stall notices and locations, and discards what is too old to be of use.
  void poll(MonotonicTime now);

  // Call every ViewerOffload::kInterval. The arguments are as in ViewerOffload::Sample.
  void update_offload(MonotonicTime now, Duration queue_delay, double link_rate);
  [[nodiscard]] const ViewerOffload& get_offload() const { return offload_; }
  // Whether a viewer gateway subscribes to the camera's main stream, and so can pass it on to the archive.
  [[nodiscard]] bool has_carrier(CameraId camera) const;

  [[nodiscard]] std::optional<GatewayId> find_local_server(CameraId camera) const override {
    return offload_.find_server(camera);
  }
  [[nodiscard]] bool has_demand(CameraId camera) const override;
  [[nodiscard]] bool is_popular(CameraId camera) const override;
  // This gateway's own viewers that count as demand.
  [[nodiscard]] int count_viewers(CameraId camera) const;
  void visit_metrics(const MetricVisitor& visitor) const;

 private:
  struct SubscriptionKind {
    SubscriptionOptions options;
    bool is_peer = false;
    bool is_local_only = false;
    int count = 0;
  };
  struct Camera {
    PerStream<StreamBuffer> buffers;
    StreamRate main_rate;
    std::vector<Subscriber*> subscribers;
    // Summarizes `subscribers`, so that the cost of a subscription does not grow with their number.
    std::vector<SubscriptionKind> kinds;
    // Empty while no subscriber needs what peers decode.
    std::optional<Upstream> upstream;
    bool is_popular = false;
    int shared_viewer_count = 0;
    // What the viewers have been told.
    std::optional<GatewayId> location;
  };

  LiveBlock make_local_block(MonotonicTime now, Block block, MonotonicTime capture_time) const;
  [[nodiscard]] GapCause translate_gap_cause(MonotonicTime now, GatewayId peer, GapCause cause) const;
  // `gateway` has decoded `block`.
  void add_block(MonotonicTime now, Camera& camera, GatewayId gateway, const LiveBlock& block);
  void release_late_blocks(MonotonicTime now, CameraId id, Camera& camera);
  // Whether the subscription at the peers omits blocks that a subscriber at `position` needs.
  [[nodiscard]] static bool lacks_blocks(MonotonicTime now, const Camera& camera, BlockId position);
  void restart_upstream(CameraId id, Camera& camera);
  void recover_block(MonotonicTime now, Camera& camera, const LiveBlock& block);
  void forward_block(MonotonicTime now, Camera& camera, const LiveBlock& block);
  void add_frame(MonotonicTime now, Camera& camera, const LiveFrame& frame);
  static void replay_stream(MonotonicTime now, Subscriber& subscriber, const StreamBuffer& buffer, Duration lookback);
  // Where the viewers of `camera` should subscribe. Empty if they should stay.
  [[nodiscard]] std::optional<GatewayId> choose_location(MonotonicTime now, CameraId camera) const;
  // For a viewer gateway that is relieved of some of its work.
  void suggest_substitute(CameraId camera, Subscriber& viewer) const;
  // `suggestion` is where viewers should look for a camera that may have moved to an unreachable peer.
  void notify_viewers(MonotonicTime now, CameraId id, Camera& camera, std::optional<GatewayId> suggestion = {});
  [[nodiscard]] std::optional<GatewayId> take_suggestion(MonotonicTime now);
  void discard_outdated(MonotonicTime now, CameraId id, Camera& camera) const;
  static void count_subscription(CameraId id, Camera& camera, const Subscriber& subscriber, int increment);
  void update_upstream(CameraId id, Camera& camera, Duration lookback);
  static void update_popularity(Camera& camera);

  GatewayId self_;
  Observer& observer_;
  Directory& directory_;
  const PeerMonitor& monitor_;
  CameraReceiver& receiver_;
  UpstreamRouter router_;
  ViewerOffload offload_;
  std::map<CameraId, Camera> cameras_;
  std::set<CameraId> incident_cameras_;
  SubscriptionId last_upstream_id_ = 0;
  MonotonicTime next_suggestion_time_ = kDistantPast;
  std::size_t suggestion_count_ = 0;
  // Blocks of the main stream that this gateway has decoded.
  std::uint64_t released_count_ = 0;
  std::uint64_t late_count_ = 0;
  std::uint64_t overtaken_count_ = 0;
};

}  // namespace ridgeline
