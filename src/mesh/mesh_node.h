#pragma once

#include "core/node.h"
#include "mesh/beacon_scheduler.h"
#include "mesh/congestion_price.h"
#include "mesh/drop_policy.h"
#include "mesh/duplicate_filter.h"
#include "mesh/next_hop_selector.h"
#include "mesh/nominal_radio.h"
#include "mesh/packet_queue.h"

namespace ridgeline {

// One radio node's part of the mesh. Relays forward; cameras and gateways only send and receive.
class MeshNode : public Node {
 public:
  // Receives the packets addressed to this node. `frame` is valid during the call.
  using PacketHandler = std::function<void(MonotonicTime now, const DataFrame& frame)>;

  MeshNode(const NodeContext& context, const MeshConfig& config, PacketHandler packet_handler);

  void handle_frame(MonotonicTime now, MonotonicTime arrival_time, ByteView frame) override;
  MonotonicTime poll(MonotonicTime now) override;
  void list_working_set(WorkingSet& set) const override;
  void visit_metrics(const MetricVisitor& visitor) const override;

  // Queues a packet that starts at this node. poll() must follow.
  void send_packet(MonotonicTime now, PacketHeader header, ByteView payload, MonotonicTime due_time);

  [[nodiscard]] const RoutingTable& get_routing_table() const { return routing_table_; }
  [[nodiscard]] const NeighborList& get_neighbors() const { return neighbors_; }
  [[nodiscard]] double get_utilization() const { return price_.get_utilization(); }
  [[nodiscard]] Duration get_queue_delay() const;
  [[nodiscard]] Duration compute_airtime(std::size_t airtime_bytes) const;
  // How often a link has gone down that carried packets since the last reset_link_counts().
  [[nodiscard]] std::uint64_t get_link_failure_count() const { return counters_.link_failures; }
  void reset_link_counts();

  // For gateways; see CameraReceiver.
  void retract_gateway(GatewayId gateway);
  void set_isolation(Isolation isolation);
  [[nodiscard]] bool is_radio_working(MonotonicTime now) const { return beacon_scheduler_.is_radio_working(now); }

 private:
  struct Counters {
    std::uint64_t forwarded = 0;
    std::uint64_t malformed = 0;
    std::uint64_t duplicate = 0;
    std::uint64_t dropped_retry_limit = 0;
    std::uint64_t dropped_queue = 0;
    std::uint64_t dropped_expired = 0;
    std::uint64_t dropped_no_route = 0;
    std::uint64_t dropped_hop_limit = 0;
    std::uint64_t retried = 0;
    std::uint64_t timed_out = 0;
    std::uint64_t detoured = 0;
    std::uint64_t link_failures = 0;
    std::uint64_t acks = 0;
    std::uint64_t probes = 0;
    std::uint64_t beacons = 0;
    std::uint64_t sequence_requests = 0;
    std::uint64_t data_airtime_bytes = 0;
    std::uint64_t control_airtime_bytes = 0;
    std::uint64_t polls = 0;
  };

  Neighbor* find_neighbor(NodeId id);
  Neighbor* find_or_add_neighbor(NodeId id);
  void activate(Neighbor& neighbor);
  void store_advertisement(MonotonicTime now, Neighbor& neighbor, const Advertisement& advertisement);
  void handle_body(MonotonicTime now, Neighbor& neighbor, DataFrame& frame);
  void handle_body(MonotonicTime now, Neighbor& neighbor, const ProbeFrame& frame);
  void handle_body(MonotonicTime now, Neighbor& neighbor, const AckFrame& frame);
  void handle_body(MonotonicTime now, Neighbor& neighbor, const BeaconFrame& frame);

  void forward_packet(MonotonicTime now, PacketPointer packet);
  void record_drop(MonotonicTime now, const Packet& packet);
  void enqueue(MonotonicTime now, PacketPointer packet);
  void retry_unacked(MonotonicTime now);
  MonotonicTime poll_link_timeouts(MonotonicTime now);
  void update_link_state(MonotonicTime now, Neighbor& neighbor, bool was_up);
  void remove_departed_neighbors(MonotonicTime now);
  void update_routes(MonotonicTime now);
  // Returns false if no route's price was due an update.
  bool update_prices(MonotonicTime now, bool have_routes_changed, bool is_rescore_due);
  MonotonicTime request_sequences(MonotonicTime now);
  void send_acks(MonotonicTime now);
  MonotonicTime send_probes(MonotonicTime now);
  MonotonicTime send_beacon(MonotonicTime now);
  MonotonicTime send_feedback_packets(MonotonicTime now);
  MonotonicTime send_queued_packets(MonotonicTime now);
  bool send_batch(MonotonicTime now, GatewayId gateway);
  Packet* peek_live_packet(MonotonicTime now, GatewayId gateway);
  void transmit_packet(MonotonicTime now, Neighbor& neighbor, PacketPointer packet);
  void transmit_frame(MonotonicTime now, NodeId receiver, const FrameBody& body, int copy_count = 0);
  [[nodiscard]] Advertisement make_advertisement(MonotonicTime now) const;

  NodeId self_;
  NominalRadio radio_;
  Position position_;
  int link_retry_limit_;
  PacketHandler packet_handler_;
  Random random_;
  FrameCodec codec_;
  NeighborList neighbors_;
  std::vector<NodeId> neighbor_ids_;
  std::vector<Neighbor*> active_neighbors_;
  RoutingTable routing_table_;
  NextHopSelector selector_;
  CongestionPrice price_;
  BeaconScheduler beacon_scheduler_;
  PacketQueue queue_;
  DropPolicy drop_policy_;
  std::vector<PacketPointer> feedback_packets_;
  std::vector<PacketPointer> unacked_;
  std::uint8_t beacon_sequence_ = 0;
  bool is_routing_stale_ = true;
  MonotonicTime last_drop_time_ = kDistantPast;
  MonotonicTime next_sequence_request_time_ = kDistantPast;
  MonotonicTime next_rescore_time_ = kDistantPast;
  MonotonicTime blocked_since_ = kNever;
  MonotonicTime last_poll_time_;
  Counters counters_;

  // Last, so that list_working_set() can leave it out.
  DuplicateFilter duplicate_filter_;
};

}  // namespace ridgeline
