#pragma once

#include "core/random.h"
#include "mesh/load_meter.h"
#include "mesh/routing_table.h"
#include "mesh/switches.h"

namespace ridgeline {

// The part of a node's load cost that its price causes. The rest is from its utilization.
double compute_price_cost(Duration price);

// Geographic forwarding. Each batch of packets goes to a neighbor that is drawn with the weight
//   reception rate^14 x progress^8 x exp(-its routing cost) / (1 + its queueing delay / 100 ms)^20.
// A link that has just been heard weighs more, and each frame in flight on it less.
// Silent links and neighbors that make no progress take part in the same draw, with much lower weights.
class Router {
 public:
  struct NextHop {
    // Null if the packet must wait.
    Neighbor* neighbor = nullptr;
    bool is_detour = false;
    // No other neighbor could have been drawn.
    bool is_sole_link = false;
  };

  Router(const ProtocolOptions& options, std::uint64_t random_seed);

  // Rescores the neighbors, and sets each route's is_last_hop. Call after any change to `routes` or to the neighbor
  // list, and as estimates change.
  void update_candidates(MonotonicTime now, RoutingTable::Routes& routes, const NeighborList& neighbors);
  NextHop draw_next_hop(MonotonicTime now, const Packet& packet);
  // Sets the route's price and costs to this node's own plus those of its next hops.
  void update_costs(Route& route, const LoadMeter& own_load, const ChannelMeter& meter,
                    ShortageLevels own_shortage = {}) const;

 private:
  struct Candidate {
    Neighbor* neighbor = nullptr;
    // Relative to the best candidate's.
    double weight = 0;
    // The neighbor is not feasible, or is no nearer to the gateway.
    bool is_detour = false;
  };
  struct ForwardSet {
    GatewayId gateway = 0;
    // The best first.
    std::vector<Candidate> candidates;
  };

  [[nodiscard]] const std::vector<Candidate>& get_candidates(GatewayId gateway) const;
  void score_neighbors(MonotonicTime now, const Route& route, const NeighborList& neighbors,
                       std::vector<Candidate>& candidates) const;

  bool is_greedy_;
  Random random_;
  std::vector<ForwardSet> forward_sets_;
};

}  // namespace ridgeline
