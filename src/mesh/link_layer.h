#pragma once

#include <span>

#include "core/node.h"
#include "core/random.h"
#include "mesh/frame_grouper.h"
#include "mesh/link_surveyor.h"
#include "mesh/mesh_config.h"
#include "mesh/mismatch_detector.h"
#include "mesh/neighbor.h"

namespace ridgeline {

// A node's links: it authenticates frames, rejects replays, acks, probes and paces. It knows nothing of routes.
class LinkLayer {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;

    // May be a duplicate. `frame` is valid during the call.
    virtual void handle_data(MonotonicTime now, MonotonicTime arrival_time, const Neighbor& sender,
                             DataFrame& frame) = 0;
    virtual void handle_solicitation(MonotonicTime now, NodeId sender) = 0;
    // A link has changed its state, a neighbor has moved or gone, or its routes differ in more than their prices.
    virtual void handle_topology_change() = 0;
    // `receiver` is null for a beacon.
    [[nodiscard]] virtual Advertisement make_advertisement(MonotonicTime now, const Neighbor* receiver) const = 0;
  };

  LinkLayer(const NodeContext& context, const MeshConfig& config, Listener& listener);

  void set_keys(const MeshKeys& keys) { codec_.set_keys(keys); }
  // Returns false if the frame is malformed or not authentic.
  bool handle_frame(MonotonicTime now, MonotonicTime arrival_time, ByteView bytes);
  // The packets that were lost or timed out. The caller empties the list.
  [[nodiscard]] std::vector<PacketPointer>& get_retries() { return node_state_.retries; }

  // A batch is begin_batch(), send_acks(), any packets and beacons, and finish_batch().
  // `price` and `cpu_delay` are those of the node's route.
  void begin_batch(MonotonicTime now, Duration price, Duration cpu_delay);
  // Returns false if all that has arrived since the last acks is the start of an aggregate.
  bool send_acks(MonotonicTime now);
  // Takes the `packets`. See LinkSender::record_transmission() for `is_sole_link`.
  void send_aggregate(MonotonicTime now, Neighbor& neighbor, std::span<PacketPointer> packets, bool is_sole_link);
  void send_packet(MonotonicTime now, Neighbor& neighbor, PacketPointer packet, bool is_sole_link) {
    send_aggregate(now, neighbor, {&packet, 1}, is_sole_link);
  }
  void send_beacon(MonotonicTime now, bool is_solicitation);
  void finish_batch(MonotonicTime now);
  // When a link next needs a batch.
  [[nodiscard]] MonotonicTime get_deadline() const;

  [[nodiscard]] const NeighborList& get_neighbors() const { return neighbors_; }
  [[nodiscard]] Neighbor* find_neighbor(NodeId id) const;
  // A responsive relay other than `excluded` that probably has a link to `target` as well. Null if there is none.
  Neighbor* draw_common_neighbor(const Neighbor& target, std::optional<NodeId> excluded = {});
  void remove_departed_neighbors(MonotonicTime now);

  // One for each radio that has reached a neighbor. Their addresses are stable.
  [[nodiscard]] const std::vector<std::unique_ptr<ChannelScheduler>>& get_channels() const { return channels_; }
  // That of the radio with the highest utilization.
  [[nodiscard]] const ChannelScheduler& get_busiest_channel() const;
  [[nodiscard]] std::uint64_t compute_digest(ByteView payload) const { return codec_.compute_digest(payload); }
  // How often a link has gone down whose Neighbor::sent_count was not 0.
  [[nodiscard]] std::uint64_t get_link_failure_count() const { return counters_.link_failures; }
  // The airtime bytes of all frames since boot.
  [[nodiscard]] std::uint64_t get_total_bytes() const { return counters_.airtime_bytes; }
  void visit_metrics(const MetricVisitor& visitor) const;

 private:
  struct Counters {
    std::uint64_t forwarded = 0;
    std::uint64_t retried = 0;
    std::uint64_t malformed = 0;
    std::uint64_t stale = 0;
    std::uint64_t link_failures = 0;
    std::uint64_t acks = 0;
    std::uint64_t ack_copies = 0;
    std::uint64_t probes = 0;
    std::uint64_t beacons = 0;
    std::uint64_t airtime_bytes = 0;
    std::uint64_t data_airtime_bytes = 0;
  };
  // A frame's circumstances.
  struct Reception {
    MonotonicTime now;
    MonotonicTime arrival_time;
    Neighbor& neighbor;
    LinkTime send_time = 0;
    std::size_t size_bytes = 0;
    // The send time agrees with the neighbor's verified clock, so the frame is no replay of an old one.
    bool is_recent = false;
  };

  [[nodiscard]] LinkTime get_link_time(MonotonicTime time) const;
  Neighbor* add_neighbor(NodeId id);
  ChannelScheduler& get_channel(RadioIndex radio_index);
  void record_reception(const Reception& reception);
  [[nodiscard]] bool is_spacing_from_cpu(MonotonicTime now, const Neighbor& neighbor, Airtime frame_airtime) const;
  void reject_frame(MonotonicTime now, NodeId sender, const Neighbor* neighbor);
  void activate(Neighbor& neighbor);
  void request_probe(MonotonicTime now, Neighbor& neighbor);
  // Each returns false if the frame is stale.
  bool handle_body(const Reception& reception, DataFrame& frame);
  bool handle_body(const Reception& reception, const ProbeFrame& frame);
  bool handle_body(const Reception& reception, const AckFrame& frame);
  bool handle_body(const Reception& reception, const BeaconFrame& frame);
  bool handle_body(const Reception& reception, const ForwardedFrame& frame);
  bool handle_body(const Reception& reception, const TrailerFrame& frame);
  void store_position(Neighbor& neighbor, Position position);
  bool store_advertisement(const Reception& reception, const Advertisement& advertisement, bool is_indirect);
  void send_probe(MonotonicTime now, Neighbor& neighbor);
  // Sends a degraded link's next test probe, unless the test has failed.
  void continue_test(MonotonicTime now, Neighbor& neighbor);
  void send_train(MonotonicTime now, const Neighbor& neighbor);
  void send_ack(MonotonicTime now, Neighbor& neighbor);
  // Returns the predicted time of the frame's departure.
  MonotonicTime send_control_frame(MonotonicTime now, const Neighbor& receiver, const FrameBody& body);
  // Returns the frame's airtime.
  Airtime write_frame(MonotonicTime now, const Neighbor& receiver, ByteView frame);

  Radio& radio_;
  Listener& listener_;
  Position position_;
  Random random_;
  LinkTime clock_origin_;
  FrameCodec codec_;
  LinkSender::NodeState node_state_;
  FrameGrouper frame_grouper_;
  // From the start of a batch until its first packet toward a gateway, or its end.
  bool is_grouping_ = false;
  NeighborList neighbors_;
  // A compact copy of Neighbor::id, for the search.
  std::vector<NodeId> neighbor_ids_;
  std::vector<Neighbor*> active_neighbors_;
  std::optional<DataRate> max_rate_;
  std::vector<std::unique_ptr<ChannelScheduler>> channels_;
  LinkSurveyor surveyor_;
  MonotonicTime batch_time_ = kDistantPast;
  // When a frame last waited long in the socket.
  MonotonicTime late_read_time_ = kDistantPast;
  std::uint8_t beacon_sequence_ = 0;
  // Of the latest ack on any link. Estimators need a time that never decreases.
  MonotonicTime ack_arrival_time_ = kDistantPast;
  Counters counters_;
  MismatchDetector mismatch_detector_;
  decltype(NodeContext::log_warning) log_warning_;
};

}  // namespace ridgeline
