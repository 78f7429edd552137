#include "mesh/router.h"

#include <cmath>

namespace ridgeline {
namespace {

// High enough that an idle mesh takes near-shortest routes.
constexpr double kProgressExponent = 8;
// Higher, because a loss costs a timeout and probes besides its airtime.
constexpr double kReceptionExponent = 14;
constexpr double kAirtimeExponent = 4;
// A link that delivered an ack this recently is unlikely to be in a fade. Staying on it also wakes fewer neighbors.
constexpr Duration kFreshLinkAge = 28ms;
constexpr double kFreshLinkGain = 4.6;
// A link that has just needed a common neighbor is probably still in its fade, and loses as much weight.
constexpr Duration kFadedLinkAge = 100ms;
// Spreads a burst over several links, so that one fade neither takes all of it nor stalls a radio that retries.
constexpr double kInFlightFrameCost = 0.15;
// Small delays count by their difference, and large ones by their ratio, so that long queues cause no oscillation.
constexpr Duration kDelayScale = 100ms;
constexpr double kDelayExponent = 20;
// A node's load cost. Utilization spreads traffic before queues form, and the price once they have.
constexpr double kUtilizationCost = 5;
constexpr double kPriceExponent = 10;
// A half-duplex radio delays packets long before it saturates, so a linear cost spreads the traffic evenly.
constexpr double kHiddenAirtimeCost = 6;
// A hop's wait for its next batch. It does not count, so that a long route has no higher price than a short one.
constexpr Duration kFreeDelay = 8ms;
// Fades and stale costs send packets to loaded next hops too, so a price discounts those less than the draw does.
constexpr double kPriceCostWeight = 0.3;
// Any neighbor of the gateway is one hop from it, so its own distance matters less. Counting it in full sends
// everything through the few relays nearest the gateway.
constexpr double kLastHopDistanceWeight = 0.35;
// A detour costs a whole hop, and a silent link probably a resend. They are equally bad when the silence begins.
constexpr double kDetourWeight = 1e-5;
constexpr double kSilentWeight = 1e-5;
// A second copy on the same link is little better than either.
constexpr double kAvoidedWeight = 1e-4;
// A detour spends the airtime of other relays, so it becomes rare where they are loaded, and after earlier detours.
constexpr double kDetourCostWeight = 3;
constexpr double kRepeatedDetourWeight = 0.05;
// A detour's weight falls by a factor of e for each such distance that it leads away from the gateway.
constexpr double kDetourDistanceScaleM = 1000;
// A neighbor whose route is not this much shorter than the one through this node would send the packet back.
constexpr std::uint32_t kMinDetourGainM = 20;
constexpr std::size_t kMaxCandidateCount = 16;
// A route's shortage is a soft maximum over its next hops, because a bottleneck on any path delays every block.
constexpr double kShortageExponent = 2;

// The logarithm of the factor by which the neighbor's present state lowers its weight.
double compute_link_cost(MonotonicTime now, const Neighbor& neighbor) {
  const Duration advertisement_age = now - neighbor.advertisement_time;
  // The neighbor's queue is assumed to drain at half speed until it is advertised again.
  Duration delay =
      std::max(0us, neighbor.advertisement.queue_delay - advertisement_age / 2) + neighbor.sender.get_silence(now);
  double cost = advertisement_age + neighbor.sender.get_base_round_trip() / 2 < kFreshLinkAge ? -kFreshLinkGain : 0;
  if (neighbor.is_advertisement_indirect) cost = advertisement_age < kFadedLinkAge ? kFreshLinkGain : 0;
  if (neighbor.id.role == Role::kRelay) {
    delay += static_cast<int>(neighbor.sender.get_unacked_count()) *
             std::chrono::ceil<Duration>(neighbor.sender.get_estimate(now).frame_airtime);
    cost += kInFlightFrameCost * static_cast<double>(neighbor.sender.get_in_flight_count());
  }
  return delay == 0us ? cost : cost + kDelayExponent * std::log1p(to_seconds(delay) / to_seconds(kDelayScale));
}

bool is_forward(const Route& route, const Neighbor& neighbor, const RouteAdvertisement& offer) {
  return route.is_feasible(offer) && offer.distance_m + neighbor.get_penalty_m() < route.distance_m;
}

}  // namespace

double compute_price_cost(Duration price) {
  return kPriceExponent * std::log1p(to_seconds(price) / to_seconds(kDelayScale));
}

Router::Router(const ProtocolOptions& options, std::uint64_t random_seed)
    : is_greedy_(parse_switches(options).forwarding == Switches::Forwarding::kGreedy), random_(random_seed) {}

void Router::update_candidates(MonotonicTime now, RoutingTable::Routes& routes, const NeighborList& neighbors) {
  forward_sets_.resize(routes.size());
  for (std::size_t index = 0; index < routes.size(); ++index) {
    Route& route = routes[index];
    route.is_last_hop = std::ranges::any_of(neighbors, [&](const auto& neighbor) {
      const RouteAdvertisement* const offer =
          neighbor->id.role == Role::kGateway ? neighbor->find_usable_route(route.gateway) : nullptr;
      return offer && is_forward(route, *neighbor, *offer);
    });
    forward_sets_[index].gateway = route.gateway;
    score_neighbors(now, route, neighbors, forward_sets_[index].candidates);
  }
}

void Router::score_neighbors(MonotonicTime now, const Route& route, const NeighborList& neighbors,
                             std::vector<Candidate>& candidates) const {
  candidates.clear();
  // The best weight among the forward candidates, and among the detours.
  std::array<double, 2> best_weights{};
  for (const auto& neighbor : neighbors) {
    const RouteAdvertisement* const offer = neighbor->find_usable_route(route.gateway);
    if (!offer) continue;
    // From a gateway's neighbor, every other path ends on another link into the gateway, and so gains nothing.
    const bool is_detour =
        !is_forward(route, *neighbor, *offer) || (route.is_last_hop && neighbor->id.role != Role::kGateway);
    const std::uint32_t penalty_m = neighbor->get_penalty_m();
    if (is_detour &&
        offer->distance_m + penalty_m + kMinDetourGainM > route.feasibility_distance_m + neighbor->link_length_m)
      continue;
    const double remaining_m =
        (offer->is_last_hop && !is_greedy_ ? kLastHopDistanceWeight : 1) * offer->distance_m + penalty_m;
    const double progress_m = route.distance_m - remaining_m;
    const double reception_rate = neighbor->sender.get_estimator().get_reception_rate(now);
    const double weight =
        std::pow(1.0 * kDefaultFrameAirtime / neighbor->sender.get_model().get_frame_airtime(), kAirtimeExponent) *
        std::pow(reception_rate, kReceptionExponent) *
        (is_detour ? std::exp(std::min(0.0, route.feasibility_distance_m - remaining_m) / kDetourDistanceScaleM)
                   : std::pow(progress_m, kProgressExponent));
    candidates.push_back({neighbor.get(), weight + std::numeric_limits<float>::min(), is_detour});
    best_weights[is_detour ? 1 : 0] = std::max(best_weights[is_detour ? 1 : 0], candidates.back().weight);
  }
  for (Candidate& candidate : candidates) {
    // A step forward, however short, remains a last resort.
    candidate.weight = candidate.is_detour
                           ? kDetourWeight * candidate.weight / best_weights[1]
                           : std::max(kDetourWeight * kSilentWeight, candidate.weight / best_weights[0]);
  }
  std::ranges::stable_sort(candidates, std::greater{}, &Candidate::weight);
  candidates.resize(std::min(candidates.size(), kMaxCandidateCount));
}

const std::vector<Router::Candidate>& Router::get_candidates(GatewayId gateway) const {
  const auto set = std::ranges::find(forward_sets_, gateway, &ForwardSet::gateway);
  RIDGELINE_CHECK(set != forward_sets_.end());
  return set->candidates;
}

Router::NextHop Router::draw_next_hop(MonotonicTime now, const Packet& packet) {
  const PacketHeader& header = packet.header;
  const double detour_factor =
      header.detour_count == kMaxDetourCount ? 0 : std::pow(kRepeatedDetourWeight, header.detour_count);
  const std::vector<Candidate>& candidates = get_candidates(header.gateway);
  boost::container::static_vector<double, kMaxCandidateCount> cumulative_weights;
  double total_weight = 0;
  for (const Candidate& candidate : candidates) {
    const Neighbor& neighbor = *candidate.neighbor;
    const double routing_cost = neighbor.find_route(header.gateway)->routing_cost;
    double cost = candidate.is_detour ? kDetourCostWeight * routing_cost : 0;
    if (!is_greedy_) cost += routing_cost + compute_link_cost(now, neighbor);
    double weight = candidate.weight * (candidate.is_detour ? detour_factor : 1) * std::exp(-cost);
    if (neighbor.id == packet.avoided_hop) weight *= kAvoidedWeight;
    if (neighbor.sender.is_silent()) weight *= kSilentWeight;
    // The only way on may lead back through the node that sent this packet on a detour.
    if (neighbor.id == packet.previous_hop) weight *= candidate.is_detour ? 0 : kDetourWeight * kDetourWeight;
    // Greedy forwarding takes the best, so its list holds the running maximum instead.
    total_weight = is_greedy_ ? std::max(total_weight, weight) : total_weight + weight;
    cumulative_weights.push_back(total_weight);
  }
  if (total_weight == 0) return {};

  const double draw = is_greedy_ ? total_weight : (1 - random_.draw_unit()) * total_weight;
  const Candidate& drawn = candidates[std::ranges::lower_bound(cumulative_weights, draw) - cumulative_weights.begin()];
  return {drawn.neighbor, drawn.is_detour, candidates.size() == 1};
}

void Router::update_costs(Route& route, const LoadMeter& own_load, const ChannelMeter& meter,
                          ShortageLevels own_shortage) const {
  double total_score = std::numeric_limits<double>::min();
  double total_weight = total_score;
  double total_routing_weight = total_score;
  double total_price_weight = total_score;
  double weighted_price_s = 0;
  double weighted_cpu_delay_s = 0;
  double weighted_surcharge_m = 0;
  double weighted_round_trip_s = 0;
  double weighted_live_shortage = 0;
  double weighted_backfill_shortage = 0;
  for (const Candidate& candidate : get_candidates(route.gateway)) {
    // A detour's costs may include this node's, and would feed back into them.
    if (candidate.is_detour) continue;
    const RouteAdvertisement& offer = *candidate.neighbor->find_route(route.gateway);
    const double weight = candidate.weight * std::exp(-double{offer.load_cost});
    total_score += candidate.weight;
    weighted_round_trip_s +=
        candidate.weight * to_seconds(offer.base_round_trip + candidate.neighbor->sender.get_base_round_trip());
    total_weight += weight;
    total_routing_weight += candidate.weight * std::exp(-double{offer.routing_cost});
    const double price_weight = candidate.weight * std::exp(-kPriceCostWeight * offer.routing_cost);
    total_price_weight += price_weight;
    weighted_price_s += price_weight * to_seconds(offer.price);
    weighted_cpu_delay_s += price_weight * to_seconds(offer.cpu_delay);
    weighted_surcharge_m += price_weight * offer.surcharge_m;
    weighted_live_shortage += price_weight * std::expm1(kShortageExponent * offer.shortage.live);
    weighted_backfill_shortage += price_weight * std::expm1(kShortageExponent * offer.shortage.backfill);
  }
  const auto combine_levels = [&](float own_level, double weighted_shortage) {
    return std::max(own_level,
                    static_cast<float>(std::log1p(weighted_shortage / total_price_weight) / kShortageExponent));
  };
  route.shortage = {combine_levels(own_shortage.live, weighted_live_shortage),
                    combine_levels(own_shortage.backfill, weighted_backfill_shortage)};
  route.base_round_trip = from_seconds(weighted_round_trip_s / total_score);
  route.surcharge_m = static_cast<float>(weighted_surcharge_m / total_price_weight);
  route.price = std::max(0us, own_load.get_price() - kFreeDelay) + from_seconds(weighted_price_s / total_price_weight);
  route.cpu_delay = own_load.get_cpu_delay() + from_seconds(weighted_cpu_delay_s / total_price_weight);
  const double hidden_share = meter.get_reception_weight();
  const double own_cost =
      kUtilizationCost * std::pow(own_load.get_utilization(), 3) + compute_price_cost(own_load.get_price());
  // The soft minimum of the next hops' costs.
  route.load_cost = static_cast<float>(own_cost + std::log(total_score / total_weight));
  route.routing_cost = static_cast<float>(own_cost + kHiddenAirtimeCost * hidden_share * own_load.get_utilization() +
                                          std::log(total_score / total_routing_weight));
}

}  // namespace ridgeline
