#pragma once

#include "core/random.h"
#include "mesh/radio_price.h"
#include "mesh/routing_table.h"
#include "mesh/switches.h"

namespace ridgeline {

// Geographic forwarding by progress per priced airtime. Each aggregate goes to a neighbor that is drawn with the weight
//   reception rate^14 x (progress / airtime)^10 x (base + congestion surcharge)^-20 x the link's present state.
// Progress is in metres, where slow links count as longer. A route's congestion surcharge is the soft minimum, over its
// next hops, of the link's airtime x its price + the neighbor's own surcharge. Silent links and neighbors that make no
// progress take part in the same draw, with much lower weights. journal/priced-routing.md and contention.md have the
// measurements.
class Router {
 public:
  struct NextHop {
    // Null if the packet must wait.
    Neighbor* neighbor = nullptr;
    // The neighbor is no nearer to the gateway in metres.
    bool is_detour = false;
    // No other neighbor could have been drawn.
    bool is_sole_link = false;
  };
  // What this node itself adds to each of its routes.
  struct NodeLoad {
    Duration queue_delay{};
    Duration cpu_delay{};
    ShortageLevels shortage;
  };

  Router(Role role, const MeshConfig& config, std::uint64_t random_seed);

  // Scores the neighbors as on an idle mesh, and sets each route's airtime surcharge. Call after any change to `routes`
  // or to the neighbor list, and as estimates change. update_prices() must follow.
  void update_candidates(MonotonicTime now, RoutingTable::Routes& routes, const NeighborList& neighbors);
  // Weights the candidates by their prices, and sets what each route advertises about its load. Neighbors may take
  // `beacon_interval` to learn of a rise.
  void update_prices(MonotonicTime now, RoutingTable::Routes& routes, const RadioPrices& prices, const NodeLoad& load,
                     Duration beacon_interval);
  NextHop draw_next_hop(MonotonicTime now, const Packet& packet);

 private:
  struct Candidate {
    Neighbor* neighbor = nullptr;
    // Of one frame, as a distance.
    double airtime_m = 0;
    double reception_rate = 0;
    double timeout_cost = 0;
    // In metres alone, and with the airtime surcharges.
    double progress_m = 0;
    double effective_progress_m = 0;
    // Without prices, relative to the best candidate's.
    double idle_weight = 0;
    // With prices. Those of the feasible candidates sum to 1.
    double weight = 0;
    // Its weight in the route's delays and shortage.
    double load_weight = 0;
    // It meets Babel's condition in metres, so a packet that takes only such hops cannot loop.
    bool is_nearer = false;
    // An idle mesh uses it.
    bool is_primary = false;
    // It is primary, or meets Babel's condition with the surcharges. Any other candidate only bypasses a silent link.
    bool is_feasible = false;
    // Its own shortest route leads through this node, so it is no bypass.
    bool is_child = false;
  };
  // Neighbors learn late that a route has become more costly, and until then their offers look better than they are.
  struct SurchargeHistory {
    // It falls with the surcharge at once, and rises about as slowly as the neighbors follow.
    double settled_congestion_m = 0;
    // The mean congestion surcharge of the next hops in use, whose acks keep it current.
    double mean_offer_m = 0;
  };
  struct ForwardSet {
    GatewayId gateway = 0;
    // The best first.
    std::vector<Candidate> candidates;
    // That of the best candidate. It is the scale of the surcharges that matter here.
    double hop_airtime_m = 0;
    SurchargeHistory history;
  };

  [[nodiscard]] Airtime find_reference_airtime(const NeighborList& neighbors) const;
  [[nodiscard]] ForwardSet list_candidates(MonotonicTime now, const Route& route, const NeighborList& neighbors) const;
  static void compute_effective_progress(Route& route, ForwardSet& set);
  static void score_candidates(const Route& route, ForwardSet& set);
  [[nodiscard]] bool is_cheaper(const Route& route, const ForwardSet& set, const Candidate& candidate,
                                double offer_m) const;
  void price_candidates(MonotonicTime now, Route& route, const RadioPrices& prices, ForwardSet& set) const;
  static void summarize_load(Route& route, const NodeLoad& load, ForwardSet& set);

  Role role_;
  std::optional<DataRate> max_rate_;
  bool is_greedy_;
  Random random_;
  // In the order of the routes.
  std::vector<ForwardSet> forward_sets_;
  MonotonicTime price_time_ = kDistantPast;
  double beacon_interval_s_ = 1;
};

}  // namespace ridgeline
