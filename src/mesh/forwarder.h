#pragma once

#include "mesh/link_layer.h"
#include "mesh/load_meter.h"
#include "mesh/packet_coalescer.h"
#include "mesh/router.h"
#include "mesh/scheduler.h"

namespace ridgeline {

// Holds the packets that a node has yet to send, and passes them in batches to the links that the Router draws.
class Forwarder {
 public:
  Forwarder(NodeId self, const ProtocolOptions& options, LinkLayer& links, const RoutingTable& routing_table,
            Router& router, const LoadMeter& load);

  void enqueue(MonotonicTime now, PacketPointer packet);
  // Call at the start of each poll. Queues lost packets again, and drops expired ones.
  void handle_timeouts(MonotonicTime now);

  // A batch is these three calls. The caller may send its own frames between them.
  void begin_batch(MonotonicTime now);
  void send_feedback_packets(MonotonicTime now);
  // Returns when packets next need a batch.
  MonotonicTime finish_batch(MonotonicTime now);

  // How long a packet that is queued now would wait in the Scheduler and the radio.
  [[nodiscard]] Duration get_queue_delay(MonotonicTime now) const;
  [[nodiscard]] ShortageLevels get_shortage() const;
  // The route's CPU delay, or the airtime of two frames if that is longer.
  [[nodiscard]] Duration compute_node_delay() const;
  void visit_metrics(const MetricVisitor& visitor) const;

 private:
  struct Counters {
    std::uint64_t dropped_retry_limit = 0;
    std::uint64_t dropped_feedback = 0;
    std::uint64_t dropped_no_route = 0;
    std::uint64_t detoured = 0;
  };

  void enqueue_retries(MonotonicTime now);
  void send_probe_copy(MonotonicTime now, const Packet& packet, const Neighbor& next_hop);
  Neighbor* find_feedback_hop(Packet& packet);
  // Returns false if the packets for `gateway` must wait.
  bool send_to_next_hop(MonotonicTime now, GatewayId gateway);
  bool redirect_packet(MonotonicTime now, GatewayId gateway);

  NodeId self_;
  int link_retry_limit_;
  LinkLayer& links_;
  const RoutingTable& routing_table_;
  Router& router_;
  const LoadMeter& load_;
  Scheduler scheduler_;
  PacketCoalescer coalescer_;
  std::vector<PacketPointer> feedback_packets_;
  // The queue has packets other than the first ones of an aggregate that is still arriving.
  bool is_ready_ = false;
  // When packets first waited for a long fade of their only link. kNever if the queue has been empty since.
  MonotonicTime fade_time_ = kNever;
  // The queue is the backlog of such fades, and the radio has the airtime to drain it.
  bool has_fade_backlog_ = false;
  // The radios for which packets wait in the present batch.
  boost::container::small_vector<ChannelScheduler*, 4> full_channels_;
  Counters counters_;
};

}  // namespace ridgeline
