#pragma once

#include "core/random.h"
#include "mesh/routing_table.h"
#include "mesh/switches.h"

namespace ridgeline {

// Geographic forwarding. Among the feasible neighbors, traffic splits in proportion to
//   (reception rate x progress)^kScoreExponent x exp(-price - queue delay / kQueueDelayScaleSeconds).
class NextHopSelector {
 public:
  NextHopSelector(const ProtocolOptions& options, std::uint64_t random_seed);

  struct Selection {
    // Null if the packet must wait.
    Neighbor* neighbor = nullptr;
    bool is_detour = false;
  };

  // Rescores the neighbors. Call after any change to `routes` or to the neighbor list, and as estimates change.
  void update(MonotonicTime now, const RoutingTable::Routes& routes, const NeighborList& neighbors);

  // `is_saturated` says that the transmitter has no time to spare for waiting out a silence.
  Selection select(MonotonicTime now, const Route& route, const Packet& packet, const NeighborList& neighbors,
                   bool is_saturated, Duration frame_time);

  // Null unless `gateway` is a neighbor.
  [[nodiscard]] const Neighbor* find_direct_link(GatewayId gateway) const {
    return get_forward_set(gateway).direct_link;
  }
  // Whether there is only one possible next hop, whose fades packets must wait out.
  [[nodiscard]] bool has_sole_link(GatewayId gateway) const { return get_forward_set(gateway).sole_link != nullptr; }
  // Whether `neighbor` is that next hop toward any gateway.
  [[nodiscard]] bool is_sole_link(const Neighbor& neighbor) const {
    return std::ranges::find(forward_sets_, &neighbor, &ForwardSet::sole_link) != forward_sets_.end();
  }
  // The silence of the link that this node's packets wait for: the one to `gateway`, or its only next hop.
  [[nodiscard]] Duration get_exit_silence(MonotonicTime now, GatewayId gateway) const;
  // The price of the rest of the route: the soft minimum over forward neighbors.
  [[nodiscard]] double compute_onward_price(GatewayId gateway) const;

  void list_working_set(WorkingSet& set) const;

 private:
  struct Candidate {
    Neighbor* neighbor = nullptr;
    // Relative to the best candidate's.
    float log_score = 0;
    // A neighbor of the gateway that is no nearer to it than this node is.
    bool is_detour = false;
  };
  struct ForwardSet {
    GatewayId gateway = 0;
    std::vector<Candidate> candidates;
    // The gateway itself, if it is a neighbor.
    Neighbor* direct_link = nullptr;
    // The only candidate, if there is no detour either.
    Neighbor* sole_link = nullptr;
  };

  [[nodiscard]] const ForwardSet& get_forward_set(GatewayId gateway) const;
  void update_forward_set(MonotonicTime now, const Route& route, const NeighborList& neighbors, ForwardSet& set) const;
  Selection draw_candidate(MonotonicTime now, const ForwardSet& set, const Packet& packet, Duration frame_time);

  Switches switches_;
  bool has_unlimited_retries_;
  Random random_;
  std::vector<ForwardSet> forward_sets_;
};

}  // namespace ridgeline
