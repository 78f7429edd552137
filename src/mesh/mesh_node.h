#pragma once

#include "mesh/beacon_scheduler.h"
#include "mesh/duplicate_filter.h"
#include "mesh/forwarder.h"
#include "mesh/link_layer.h"
#include "mesh/load_meter.h"
#include "mesh/radio_price.h"
#include "mesh/reverse_paths.h"
#include "mesh/router.h"

namespace ridgeline {

// One radio node's part of the mesh: it keeps the routes, and connects the LinkLayer to the Forwarder. Relays
// forward; cameras and gateways only send and receive.
class MeshNode : public Node, private LinkLayer::Listener {
 public:
  // Receives the packets addressed to this node. `frame` is valid during the call.
  using PacketHandler = std::function<void(MonotonicTime now, const DataFrame& frame)>;

  MeshNode(const NodeContext& context, const MeshConfig& config, PacketHandler packet_handler);

  void handle_frame(MonotonicTime now, MonotonicTime arrival_time, ByteView frame) override;
  MonotonicTime poll(MonotonicTime now) override;
  [[nodiscard]] Duration get_route_cpu_delay() const override;
  void set_mesh_keys(const MeshKeys& keys) override { links_.set_keys(keys); }
  void visit_metrics(const MetricVisitor& visitor) const override;

  // Queues a packet that starts at this node. poll() must follow.
  void send_packet(MonotonicTime now, PacketHeader header, ByteView payload);

  [[nodiscard]] const RoutingTable& get_routing_table() const { return routing_table_; }
  [[nodiscard]] const LinkLayer& get_links() const { return links_; }
  // How long a packet that arrives now would wait in this node's socket, queue and radio.
  [[nodiscard]] Duration get_queue_delay(MonotonicTime now) const;
  // That delay, smoothed.
  [[nodiscard]] Duration get_price() const { return load_.get_price(); }

  void set_battery_price(double price) { prices_.set_battery_price(price); }
  // It counts as a standing queue of this node; see AirtimeBudget.
  void set_virtual_delay(Duration delay) { virtual_delay_ = delay; }

  // For gateways; see CameraReceiver.
  void retract_gateway(GatewayId gateway);
  void set_isolation(Isolation isolation);
  [[nodiscard]] bool is_radio_working(MonotonicTime now) const { return beacon_scheduler_.is_radio_working(now); }

 private:
  class ExtensionPort;
  struct Counters {
    std::uint64_t duplicate = 0;
    std::uint64_t dropped_hop_limit = 0;
    std::uint64_t sequence_requests = 0;
    std::uint64_t polls = 0;
  };

  void handle_data(MonotonicTime now, MonotonicTime arrival_time, const Neighbor& sender, DataFrame& frame) override;
  void handle_solicitation(MonotonicTime now, NodeId sender) override;
  void handle_topology_change() override { is_routing_stale_ = true; }
  [[nodiscard]] Advertisement make_advertisement(MonotonicTime now, const Neighbor* receiver) const override;

  void answer_management_request(MonotonicTime now, const DataFrame& frame);
  MonotonicTime update_routes(MonotonicTime now);
  MonotonicTime request_sequences(MonotonicTime now);
  MonotonicTime send_batch(MonotonicTime now);
  MonotonicTime poll_extension(MonotonicTime now);

  NodeId self_;
  PacketHandler packet_handler_;
  decltype(MeshConfig::answer_management_request) management_handler_;
  MeshExtension* extension_;
  bool is_draining_ = false;
  Duration virtual_delay_{};
  Random random_;
  LinkLayer links_;
  RoutingTable routing_table_;
  RadioPrices prices_;
  Router router_;
  BeaconScheduler beacon_scheduler_;
  LoadMeter load_;
  Forwarder forwarder_;
  // The longest wait in the socket since the last poll.
  Duration socket_delay_{};
  bool is_routing_stale_ = true;
  MonotonicTime sequence_request_time_ = kNever;
  Duration sequence_request_interval_{};
  MonotonicTime rescore_time_ = kDistantPast;
  MonotonicTime reprice_time_ = kDistantPast;
  Counters counters_;
  ReversePaths reverse_paths_;
  DuplicateFilter duplicate_filter_;
};

}  // namespace ridgeline
