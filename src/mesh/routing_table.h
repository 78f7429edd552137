#pragma once

#include "mesh/mesh_config.h"
#include "mesh/neighbor.h"

namespace ridgeline {

// Serial number arithmetic (RFC 1982), so that a gateway can outbid any number. 0 means none, and is never issued.
constexpr bool is_newer_sequence(std::uint32_t sequence, std::uint32_t other) {
  return sequence != 0 && (other == 0 || static_cast<std::int32_t>(sequence - other) > 0);
}

// Asks a gateway for a sequence number that is newer than `stale_sequence`.
struct SequenceRequest {
  // It has a route to the gateway, though its offer need not be feasible.
  NodeId next_hop;
  std::uint32_t stale_sequence = 0;
};

struct Route : RouteAdvertisement {
  // The least distance held under `sequence`. Forwarding only to nodes below it keeps routes free of loops.
  std::uint32_t feasibility_distance_m = kInfiniteDistance;
  // Only a new sequence number would make a much better offer feasible, or this route feasible for a neighbor.
  bool needs_sequence = false;
  // Valid if `needs_sequence`.
  SequenceRequest request;
  // Another node waits for a number newer than `sequence`, so the next one is adopted whatever its distance.
  bool is_sequence_awaited = false;
  // Of the last request that this relay has passed on.
  std::uint32_t forwarded_sequence = 0;
  MonotonicTime forward_time = kDistantPast;

  [[nodiscard]] bool is_reachable() const { return distance_m != kInfiniteDistance; }
  [[nodiscard]] bool is_retracted() const { return sequence % 2 == 1; }
  // Babel's feasibility condition (RFC 8966, section 3.5.1).
  [[nodiscard]] bool is_feasible(const RouteAdvertisement& offer) const {
    return is_newer_sequence(offer.sequence, sequence) ||
           (offer.sequence == sequence && offer.distance_m < feasibility_distance_m);
  }
};

// Whether two lists of routes differ only in their prices, and in distances by at most `tolerance_m`.
template <typename Routes>
bool has_same_topology(const Routes& left, const Routes& right, std::uint32_t tolerance_m) {
  return std::ranges::equal(left, right, [&](const RouteAdvertisement& a, const RouteAdvertisement& b) {
    return a.gateway == b.gateway && a.sequence == b.sequence &&
           std::max(a.distance_m, b.distance_m) - std::min(a.distance_m, b.distance_m) <= tolerance_m;
  });
}

// Effective distances to the nearest gateways: metres along working links, so a void counts with its detour.
class RoutingTable {
 public:
  using Routes = boost::container::static_vector<Route, kMaxAdvertisedRoutes>;

  explicit RoutingTable(NodeId self);

  // Recomputes every route from the neighbors' advertisements.
  void update(const NeighborList& neighbors);

  [[nodiscard]] const Routes& get_routes() const { return routes_; }
  [[nodiscard]] Routes& get_routes() { return routes_; }
  [[nodiscard]] const Route* find_route(GatewayId gateway) const;
  // Null if no gateway is reachable.
  [[nodiscard]] const Route* find_nearest_route() const;

  // Call when a relay passes on a sequence request.
  void record_forwarded_request(GatewayId gateway, std::uint32_t stale_sequence);
  // Whether to pass a request on. One serves all the nodes behind this relay, and so does a newer number that it holds.
  bool admit_request(MonotonicTime now, GatewayId gateway, std::uint32_t stale_sequence);

  // The remaining methods are for gateways only.

  // Issues a number that is newer than `stale_sequence`, unless the present one is, or one was just issued.
  void handle_sequence_request(MonotonicTime now, std::uint32_t stale_sequence);
  void retract_gateway(GatewayId gateway, const NeighborList& neighbors);
  void set_isolation(Isolation isolation);

 private:
  void update_own_route(const NeighborList& neighbors);
  void update_route(Route& route, const NeighborList& neighbors) const;
  void add_nearer_gateways(const NeighborList& neighbors);

  NodeId self_;
  Routes routes_;
  MonotonicTime last_issue_time_ = kDistantPast;
};

}  // namespace ridgeline
