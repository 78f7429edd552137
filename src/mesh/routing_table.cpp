#include "mesh/routing_table.h"

namespace ridgeline {
namespace {

// A route this much longer is adopted for its newer sequence number, so that the number spreads past lost beacons.
constexpr std::uint32_t kNewSequenceToleranceM = 200;
// A gain that justifies a new sequence number, or replacing a gateway in the table.
constexpr std::uint32_t kSignificantGainM = 1000;
constexpr Duration kMinIssueInterval = 300ms;
// Shorter than the interval at which one node repeats its request.
constexpr Duration kMinForwardInterval = 150ms;
constexpr std::uint32_t kDistancePerIsolationM = 100'000;

struct Offer {
  std::uint32_t sequence = 0;
  std::uint32_t distance_m = kInfiniteDistance;
  NodeId neighbor;
};

Offer make_offer(const Neighbor& neighbor, const RouteAdvertisement& route) {
  return {route.sequence,
          std::min(route.distance_m + neighbor.get_penalty_m() + neighbor.link_length_m, kInfiniteDistance),
          neighbor.id};
}

std::uint32_t find_highest_sequence(GatewayId gateway, const NeighborList& neighbors) {
  std::uint32_t sequence = 0;
  for (const auto& neighbor : neighbors) {
    const RouteAdvertisement* const route = neighbor->find_route(gateway);
    if (route && is_newer_sequence(route->sequence, sequence)) sequence = route->sequence;
  }
  return sequence;
}

// The next even number.
std::uint32_t advance_sequence(std::uint32_t sequence) { return std::max((sequence | 1) + 1, 2U); }

}  // namespace

RoutingTable::RoutingTable(NodeId self) : self_(self) {
  if (self.role == Role::kGateway) routes_.push_back({{.gateway = self.index, .sequence = 2, .distance_m = 0}});
}

const Route* RoutingTable::find_route(GatewayId gateway) const {
  const auto route = std::ranges::find(routes_, gateway, &Route::gateway);
  return route == routes_.end() ? nullptr : &*route;
}

const Route* RoutingTable::find_nearest_route() const {
  const auto route = std::ranges::min_element(routes_, {}, &Route::distance_m);
  return route != routes_.end() && route->is_reachable() ? &*route : nullptr;
}

void RoutingTable::update(const NeighborList& neighbors) {
  if (self_.role == Role::kGateway) return update_own_route(neighbors);
  for (Route& route : routes_) update_route(route, neighbors);
  add_nearer_gateways(neighbors);
}

void RoutingTable::update_own_route(const NeighborList& neighbors) {
  // A higher number is a retraction, or comes from an earlier boot.
  Route& own_route = routes_.front();
  const std::uint32_t highest_sequence = find_highest_sequence(self_.index, neighbors);
  if (is_newer_sequence(highest_sequence, own_route.sequence)) own_route.sequence = advance_sequence(highest_sequence);

  const auto is_refuted = [&](const Route& route) {
    return is_newer_sequence(find_highest_sequence(route.gateway, neighbors), route.sequence);
  };
  routes_.erase(std::remove_if(routes_.begin() + 1, routes_.end(), is_refuted), routes_.end());
}

void RoutingTable::update_route(Route& route, const NeighborList& neighbors) const {
  const std::uint32_t highest_sequence = find_highest_sequence(route.gateway, neighbors);
  if (highest_sequence % 2 == 1 && is_newer_sequence(highest_sequence, route.sequence))
    route.sequence = highest_sequence;
  // Nothing is routed through a camera, so it cannot be part of a loop.
  if (self_.role == Role::kCamera || route.is_retracted()) route.feasibility_distance_m = kInfiniteDistance;

  Offer shortest;
  Offer newest;
  std::uint32_t shortest_infeasible_m = kInfiniteDistance;
  for (const auto& neighbor : neighbors) {
    const RouteAdvertisement* const advertised = neighbor->find_usable_route(route.gateway);
    // A retraction is no offer, whatever distance it states.
    if (!advertised || advertised->sequence % 2 == 1) continue;
    const Offer offer = make_offer(*neighbor, *advertised);
    if (route.is_feasible(*advertised)) {
      if (offer.distance_m < shortest.distance_m) shortest = offer;
      if (is_newer_sequence(offer.sequence, newest.sequence) ||
          (offer.sequence == newest.sequence && offer.distance_m < newest.distance_m)) {
        newest = offer;
      }
    } else if (offer.distance_m < shortest_infeasible_m) {
      shortest_infeasible_m = offer.distance_m;
      // An older offer is either about to be updated, or comes from a gateway that has restarted. A request for the
      // number that this node holds has no effect in the first case.
      const bool is_older = offer.sequence != route.sequence && !route.is_retracted();
      route.request = {neighbor->id, route.sequence - (is_older ? 1 : 0)};
    }
  }

  const bool prefers_newest =
      newest.distance_m != kInfiniteDistance &&
      (route.is_sequence_awaited || newest.distance_m <= shortest.distance_m + kNewSequenceToleranceM);
  const Offer selected = prefers_newest ? newest : shortest;
  if (is_newer_sequence(selected.sequence, route.sequence)) {
    route.sequence = selected.sequence;
    route.is_sequence_awaited = false;
    route.feasibility_distance_m = kInfiniteDistance;
  }
  route.distance_m = selected.distance_m;
  route.feasibility_distance_m = std::min(route.feasibility_distance_m, route.distance_m);
  // A newer number is about to spread, unless only neighbors without a working link have it.
  const bool is_newest = !is_newer_sequence(newest.sequence, route.sequence);
  route.needs_sequence = is_newest && shortest_infeasible_m + kSignificantGainM < route.distance_m;
}

void RoutingTable::add_nearer_gateways(const NeighborList& neighbors) {
  const auto count_reachable = [&] {
    return static_cast<std::size_t>(std::ranges::count_if(routes_, &Route::is_reachable));
  };
  const auto find_farthest_reachable = [&] {
    return std::ranges::max_element(routes_, {},
                                    [](const Route& route) { return route.is_reachable() ? route.distance_m : 0; });
  };
  for (const auto& neighbor : neighbors) {
    for (const RouteAdvertisement& advertised : neighbor->advertisement.routes) {
      if (find_route(advertised.gateway) || !neighbor->find_usable_route(advertised.gateway)) continue;
      if (count_reachable() >= kMaxReachableRoutes) {
        const auto farthest = find_farthest_reachable();
        if (make_offer(*neighbor, advertised).distance_m + kSignificantGainM > farthest->distance_m) continue;
        routes_.erase(farthest);
      } else if (routes_.size() == kMaxAdvertisedRoutes) {
        routes_.erase(std::ranges::find(routes_, kInfiniteDistance, &Route::distance_m));
      }
      routes_.push_back({{.gateway = advertised.gateway}});
      update_route(routes_.back(), neighbors);
    }
  }
  // A retracted gateway has returned.
  if (count_reachable() > kMaxReachableRoutes) routes_.erase(find_farthest_reachable());
}

// The shortest offer may be that of a dead neighbor on an idle link, which would never bring the new number.
void RoutingTable::record_forwarded_request(GatewayId gateway, std::uint32_t stale_sequence) {
  const auto route = std::ranges::find(routes_, gateway, &Route::gateway);
  if (route != routes_.end() && !is_newer_sequence(route->sequence, stale_sequence)) route->is_sequence_awaited = true;
}

bool RoutingTable::admit_request(MonotonicTime now, GatewayId gateway, std::uint32_t stale_sequence) {
  const auto route = std::ranges::find(routes_, gateway, &Route::gateway);
  if (route == routes_.end()) return true;
  const bool is_repetition =
      now - route->forward_time < kMinForwardInterval && !is_newer_sequence(stale_sequence, route->forwarded_sequence);
  if (is_repetition || is_newer_sequence(route->sequence, stale_sequence)) return false;
  route->forward_time = now;
  route->forwarded_sequence = stale_sequence;
  return true;
}

void RoutingTable::handle_sequence_request(MonotonicTime now, std::uint32_t stale_sequence) {
  if (is_newer_sequence(routes_.front().sequence, stale_sequence) || now - last_issue_time_ < kMinIssueInterval) return;
  last_issue_time_ = now;
  // Also skips the number of an earlier boot, under which the requester may have held a shorter distance.
  routes_.front().sequence = advance_sequence(stale_sequence + 1);
}

void RoutingTable::retract_gateway(GatewayId gateway, const NeighborList& neighbors) {
  const std::uint32_t highest_sequence = find_highest_sequence(gateway, neighbors);
  // The neighbors have no route to retract if that gateway is far away.
  if (highest_sequence == 0 || find_route(gateway)) return;
  if (routes_.size() == kMaxAdvertisedRoutes) routes_.erase(routes_.begin() + 1);
  routes_.push_back({{.gateway = gateway, .sequence = highest_sequence | 1}});
}

void RoutingTable::set_isolation(Isolation isolation) {
  Route& own_route = routes_.front();
  const std::uint32_t distance_m = static_cast<std::uint32_t>(isolation) * kDistancePerIsolationM;
  if (own_route.distance_m == distance_m) return;
  own_route.distance_m = distance_m;
  own_route.sequence = advance_sequence(own_route.sequence);
}

}  // namespace ridgeline
