#include "mesh/router.h"

#include <cmath>

namespace ridgeline {
namespace {

// High enough that an idle mesh takes near-shortest routes.
constexpr double kProgressExponent = 10;
// Higher, because a loss costs a timeout and probes besides its airtime.
constexpr double kReceptionExponent = 14;
// A timeout takes as long and wakes as many nodes as two hops. A weight falls by e^this times their rate.
constexpr double kTimeoutCost = 20;
// A frame's airtime at the radio's full rate counts as this distance. A hop counts as its progress or as its airtime,
// whichever is longer, so an ordinary hop between equal radios has no surcharge.
constexpr double kFrameAirtimeM = 1000;
constexpr int kTypicalAggregateFrameCount = 8;
// Under contention, an aggregate's ack and other control frames take this many more channel accesses.
constexpr double kControlAccessCount = 1.8;
// A weight also falls by e^this if the hop lengthens the route by a frame's airtime plus a quarter of its surcharge.
// Otherwise slow links would get a few percent of the frames, and most of a shared channel's airtime.
constexpr double kWastedAirtimeCost = 2;
constexpr double kMinPrimaryWeight = 1e-5;

// A small congestion surcharge of this share of a hop's airtime lowers a weight by a factor of e. Large ones count by
// their ratio, with that exponent, because their errors and delays grow with them.
constexpr double kTemperature = 0.5;
constexpr double kSurchargeExponent = 20;
// As a contended route's surcharge grows, the logarithm of a primary candidate's idle weight counts only up to this.
// Otherwise a short hop around a busy relay would have to halve the surcharge.
constexpr double kMaxContendedIdleCost = 6;
// The longer the beacon interval, the less an unused neighbor's offer is trusted. At this age it has risen halfway to
// the mean of the current ones, but at most by that share of itself per second of the interval beyond the first.
constexpr double kStaleOfferSeconds = 0.6;
constexpr double kStaleOfferRisePerSecond = 0.75;
// A candidate that is neither primary nor in use must be cheaper by one hop, and by this share per second of the
// interval. Prices under contention are steady, and need only the second share.
constexpr double kFeasibilityMarginPerSecond = 0.07;
constexpr double kSteadyFeasibilityMarginPerSecond = 0.02;
constexpr double kMinUsedWeight = 0.02;

// The logarithm of the idle weight of a hop without progress, and of the factor for a silent link. The first costs a
// whole hop, and the second probably a resend, so they are equally bad when the silence begins.
constexpr double kSidewaysCost = 11.5;
constexpr double kSilentCost = 11.5;
constexpr double kTypicalReceptionRate = 0.9;
// A bypass pays this multiple of the route's whole congestion. A half-duplex radio pays much more: its silent links are
// mostly waiting for airtime, of which a bypass would take more.
constexpr double kBypassPriceWeight = 0.6;
constexpr double kHalfDuplexBypassPriceWeight = 4;
constexpr double kRepeatedBypassCost = 3;
// Keeps weights far above the least double.
constexpr double kMaxCost = 100;
// A neighbor whose route is not this much shorter than the one through this node would send a packet back.
constexpr std::uint32_t kMinBypassGainM = 20;
constexpr std::size_t kMaxCandidateCount = 16;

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
// Under contention these costs count this little, because each step to a less efficient link lengthens the waits that
// caused it. With less, a relay whose links have just slowed gets too long a queue.
constexpr double kContendedLinkCostWeight = 0.15;

// Fades and old prices send packets to loaded next hops too, so a route's load discounts those less than the draw does,
// and covers the recent past.
constexpr double kIdleWeightExponent = 0.7;
constexpr double kTrafficMemorySeconds = 0.1;
// A hop's wait for its next batch. It does not count, so that a long route has no more delay than a short one.
constexpr Duration kFreeDelay = 8ms;
// A route's shortage is a soft maximum over its next hops, because a bottleneck on any path delays every block.
constexpr double kShortageExponent = 2;

template <typename T>
using CandidateValues = boost::container::static_vector<T, kMaxCandidateCount>;

double get_contention_weight(const Neighbor& neighbor) { return neighbor.channel->get_meter().get_contention_weight(); }

// The logarithm of the factor by which the link's present state lowers its weight.
double compute_link_cost(MonotonicTime now, const Neighbor& neighbor) {
  const LinkSender& sender = neighbor.sender;
  const Duration advertisement_age = now - neighbor.advertisement_time;
  // The neighbor's queue is assumed to drain at half speed until it is advertised again.
  Duration delay = std::max(0us, neighbor.advertisement.queue_delay - advertisement_age / 2) + sender.get_silence(now);
  double cost = advertisement_age + sender.get_base_round_trip() / 2 < kFreshLinkAge ? -kFreshLinkGain : 0;
  if (neighbor.is_advertisement_indirect) cost = advertisement_age < kFadedLinkAge ? kFreshLinkGain : 0;
  if (neighbor.id.role == Role::kRelay) {
    delay += std::chrono::ceil<Duration>(static_cast<int>(sender.get_unacked_count()) *
                                         sender.get_model().compute_airtime(kMaxFrameBytes));
    cost += kInFlightFrameCost * static_cast<double>(sender.get_in_flight_count());
  }
  return delay == 0us ? cost : cost + kDelayExponent * std::log1p(to_seconds(delay) / to_seconds(kDelayScale));
}

double compute_weight(double cost) { return std::exp(-std::min(cost, kMaxCost)); }

}  // namespace

Router::Router(Role role, const MeshConfig& config, std::uint64_t random_seed)
    : role_(role),
      max_rate_(config.max_rate),
      is_greedy_(parse_switches(config.protocol).forwarding == Switches::Forwarding::kGreedy),
      random_(random_seed) {}

void Router::update_candidates(MonotonicTime now, RoutingTable::Routes& routes, const NeighborList& neighbors) {
  std::vector<ForwardSet> sets;
  for (Route& route : routes) {
    ForwardSet& set = sets.emplace_back(list_candidates(now, route, neighbors));
    compute_effective_progress(route, set);
    score_candidates(route, set);
  }
  forward_sets_ = std::move(sets);
}

// That of a frame at the radio's full rate. Where all links are equally slow, that rate is below the configured one.
Airtime Router::find_reference_airtime(const NeighborList& neighbors) const {
  Airtime shortest = Airtime::max();
  Airtime longest{1};
  for (const auto& neighbor : neighbors) {
    if (neighbor->id.role == Role::kCamera || !neighbor->sender.is_up()) continue;
    shortest = std::min(shortest, neighbor->sender.get_model().get_frame_airtime());
    longest = std::max(longest, neighbor->sender.get_model().get_frame_airtime());
  }
  if (shortest > longest) return kDefaultFrameAirtime;
  if (!max_rate_) return shortest;
  return std::max(compute_transmission_time(kMaxFrameAirtimeBytes, *max_rate_),
                  shortest * shortest.count() / longest.count());
}

Router::ForwardSet Router::list_candidates(MonotonicTime now, const Route& route, const NeighborList& neighbors) const {
  ForwardSet set{route.gateway};
  if (role_ == Role::kGateway) return set;
  const auto previous_set = std::ranges::find(forward_sets_, route.gateway, &ForwardSet::gateway);
  if (previous_set != forward_sets_.end()) set.history = previous_set->history;
  const Airtime reference_airtime = find_reference_airtime(neighbors);
  for (const auto& neighbor : neighbors) {
    const RouteAdvertisement* const offer = neighbor->find_usable_route(route.gateway);
    if (!offer) continue;
    Candidate& candidate = set.candidates.emplace_back();
    if (previous_set != forward_sets_.end()) {
      const auto previous = std::ranges::find(previous_set->candidates, neighbor.get(), &Candidate::neighbor);
      if (previous != previous_set->candidates.end()) candidate = *previous;
    }
    const LinkEstimate estimate = neighbor->sender.get_estimate(now);
    const double access_count = 1 + kControlAccessCount * get_contention_weight(*neighbor);
    const Airtime access_time =
        std::chrono::round<Airtime>(access_count * neighbor->channel->get_meter().get_access_time()) /
        kTypicalAggregateFrameCount;
    const std::uint32_t distance_m = offer->distance_m + neighbor->get_penalty_m();
    candidate.neighbor = neighbor.get();
    candidate.airtime_m =
        kFrameAirtimeM * (1.0 * (estimate.frame_airtime + access_time) / (reference_airtime + access_time));
    candidate.reception_rate = estimate.reception_rate;
    // In rain every link times out, and those that have not been tried would seem far better than they are.
    candidate.timeout_cost = kTimeoutCost * estimate.timeout_rate * neighbor->sender.get_model().get_steadiness() *
                             (1 - get_contention_weight(*neighbor));
    candidate.progress_m = static_cast<double>(route.distance_m) - distance_m;
    candidate.is_nearer = route.is_feasible(*offer) && distance_m < route.distance_m;
    candidate.is_child =
        !candidate.is_nearer && distance_m + kMinBypassGainM > route.feasibility_distance_m + neighbor->link_length_m;
  }
  return set;
}

void Router::compute_effective_progress(Route& route, ForwardSet& set) {
  const auto get_offer_m = [&](const Candidate& candidate) -> double {
    return candidate.neighbor->find_route(route.gateway)->airtime_surcharge_m;
  };
  double surcharge_m = HUGE_VAL;
  for (const Candidate& candidate : set.candidates) {
    // Another candidate's surcharge may include this node's, and both would count to infinity.
    if (candidate.is_nearer)
      surcharge_m =
          std::min(surcharge_m, get_offer_m(candidate) + std::max(0.0, candidate.airtime_m - candidate.progress_m));
  }
  if (surcharge_m == HUGE_VAL) surcharge_m = 0;
  route.airtime_surcharge_m = static_cast<float>(surcharge_m);
  for (Candidate& candidate : set.candidates)
    candidate.effective_progress_m = candidate.progress_m + surcharge_m - get_offer_m(candidate);
}

void Router::score_candidates(const Route& route, ForwardSet& set) {
  double best_weight = std::numeric_limits<double>::min();
  set.hop_airtime_m = kFrameAirtimeM;
  for (Candidate& candidate : set.candidates) {
    candidate.idle_weight = 0;
    if (!candidate.is_nearer) continue;
    const double progress_m = std::max(0.0, candidate.effective_progress_m);
    const double wasted_m = std::max(0.0, candidate.airtime_m - progress_m);
    candidate.idle_weight =
        std::pow(candidate.reception_rate, kReceptionExponent) *
        std::pow(progress_m / candidate.airtime_m, kProgressExponent) *
        compute_weight(candidate.timeout_cost +
                       kWastedAirtimeCost * wasted_m / (kFrameAirtimeM + route.airtime_surcharge_m / 4));
    if (candidate.idle_weight <= best_weight) continue;
    best_weight = candidate.idle_weight;
    set.hop_airtime_m = candidate.airtime_m;
  }
  for (Candidate& candidate : set.candidates) {
    const double sideways_cost = kSidewaysCost * std::sqrt(std::max(1.0, candidate.airtime_m / set.hop_airtime_m)) +
                                 std::max(0.0, -candidate.effective_progress_m) / set.hop_airtime_m;
    candidate.is_primary = candidate.idle_weight > kMinPrimaryWeight * best_weight;
    candidate.idle_weight =
        candidate.is_primary ? candidate.idle_weight / best_weight
                             : std::max(candidate.idle_weight / best_weight,
                                        std::pow(candidate.reception_rate / kTypicalReceptionRate, kReceptionExponent) *
                                            compute_weight(sideways_cost));
  }

  std::ranges::stable_sort(set.candidates, std::greater{}, &Candidate::idle_weight);
  if (set.candidates.size() <= kMaxCandidateCount) return;
  // A packet without a detour left needs a nearer one.
  const auto nearer = std::ranges::find_if(set.candidates, &Candidate::is_nearer);
  if (nearer != set.candidates.end())
    std::iter_swap(nearer, std::min(nearer, set.candidates.begin() + kMaxCandidateCount - 1));
  set.candidates.resize(kMaxCandidateCount);
}

void Router::update_prices(MonotonicTime now, RoutingTable::Routes& routes, const RadioPrices& prices,
                           const NodeLoad& load, Duration beacon_interval) {
  const double elapsed_s = to_seconds(now - std::exchange(price_time_, now));
  beacon_interval_s_ = to_seconds(beacon_interval);
  for (std::size_t index = 0; index < routes.size(); ++index) {
    Route& route = routes[index];
    ForwardSet& set = forward_sets_.at(index);
    price_candidates(now, route, prices, set);
    for (Candidate& candidate : set.candidates) {
      const double weight = candidate.is_primary ? candidate.weight * std::pow(candidate.idle_weight / candidate.weight,
                                                                               kIdleWeightExponent)
                                                 : candidate.weight;
      candidate.load_weight = candidate.is_feasible ? std::lerp(candidate.load_weight, weight,
                                                                elapsed_s / (elapsed_s + kTrafficMemorySeconds))
                                                    : 0;
    }
    SurchargeHistory& history = set.history;
    const double surcharge_m = route.congestion_surcharge_m;
    history.settled_congestion_m = std::min(surcharge_m, std::lerp(history.settled_congestion_m, surcharge_m,
                                                                   elapsed_s / (elapsed_s + beacon_interval_s_)));
    summarize_load(route, load, set);
  }
}

// Babel's feasibility condition on the priced distance. Acks keep the offer of a neighbor in use current.
bool Router::is_cheaper(const Route& route, const ForwardSet& set, const Candidate& candidate, double offer_m) const {
  const Neighbor& neighbor = *candidate.neighbor;
  const double margin_per_second =
      std::lerp(kFeasibilityMarginPerSecond, kSteadyFeasibilityMarginPerSecond, get_contention_weight(neighbor));
  const double limit_m =
      candidate.is_feasible && candidate.weight > kMinUsedWeight
          ? route.congestion_surcharge_m
          : (1 - margin_per_second * beacon_interval_s_) * set.history.settled_congestion_m - set.hop_airtime_m;
  return offer_m + std::max(0.0, -candidate.effective_progress_m) < limit_m && route.is_reachable() &&
         neighbor.find_route(route.gateway)->sequence == route.sequence && neighbor.get_penalty_m() == 0;
}

void Router::price_candidates(MonotonicTime now, Route& route, const RadioPrices& prices, ForwardSet& set) const {
  const double temperature_m = kTemperature * set.hop_airtime_m;
  const double base_m = kSurchargeExponent * temperature_m;
  // With the base.
  CandidateValues<double> surcharges_m;
  double min_surcharge_m = HUGE_VAL;
  for (Candidate& candidate : set.candidates) {
    const Neighbor& neighbor = *candidate.neighbor;
    double offer_m = neighbor.find_route(route.gateway)->congestion_surcharge_m;
    if (neighbor.id.role == Role::kRelay && offer_m < set.history.mean_offer_m) {
      const double age_s = to_seconds(now - neighbor.advertisement_time);
      offer_m = std::lerp(offer_m,
                          std::min(set.history.mean_offer_m,
                                   offer_m + kStaleOfferRisePerSecond * (beacon_interval_s_ - 1) * (offer_m + base_m)),
                          age_s / (age_s + kStaleOfferSeconds));
    }
    candidate.is_feasible = candidate.is_primary || is_cheaper(route, set, candidate, offer_m);
    const double link_m = candidate.airtime_m / candidate.reception_rate * prices.compute_link_price(neighbor);
    surcharges_m.push_back(base_m + (is_greedy_ ? 0 : offer_m + link_m));
    if (candidate.is_primary) min_surcharge_m = std::min(min_surcharge_m, surcharges_m.back());
  }
  if (min_surcharge_m == HUGE_VAL) min_surcharge_m = base_m;

  double total_idle_weight = 0;
  double total_weight = 0;
  for (std::size_t index = 0; index < set.candidates.size(); ++index) {
    Candidate& candidate = set.candidates[index];
    const double surcharge_m = surcharges_m[index];
    if (!candidate.is_feasible) {
      candidate.weight = 0;
      if (candidate.is_child) continue;
      const double price_weight =
          kBypassPriceWeight +
          kHalfDuplexBypassPriceWeight * candidate.neighbor->channel->get_meter().get_reception_weight();
      const double cost = std::max(0.0, surcharge_m - min_surcharge_m) / temperature_m +
                          price_weight * kSurchargeExponent * std::log(surcharge_m / base_m);
      candidate.weight = candidate.idle_weight * compute_weight(cost);
      continue;
    }
    double idle_weight = candidate.idle_weight;
    if (candidate.is_primary) {
      if (const double contention = get_contention_weight(*candidate.neighbor); contention > 0) {
        const double excess_cost = std::max(0.0, -std::log(idle_weight) - kMaxContendedIdleCost);
        idle_weight *= std::exp(contention * (1 - base_m / min_surcharge_m) * excess_cost);
      }
      candidate.weight = idle_weight * std::pow(min_surcharge_m / surcharge_m, kSurchargeExponent);
    } else {
      // The hop's lack of progress counts as a surcharge, so that its weight does not grow with the congestion.
      const double total_m = surcharge_m - temperature_m * std::log(idle_weight);
      candidate.weight = total_m < min_surcharge_m ? std::pow(min_surcharge_m / total_m, kSurchargeExponent)
                                                   : compute_weight((total_m - min_surcharge_m) / temperature_m);
    }
    total_idle_weight += idle_weight;
    total_weight += candidate.weight;
  }
  route.congestion_surcharge_m = 0;
  if (total_weight == 0) return;
  route.congestion_surcharge_m = static_cast<float>(
      std::max(0.0, min_surcharge_m * std::pow(total_idle_weight / total_weight, 1 / kSurchargeExponent) - base_m));
  for (Candidate& candidate : set.candidates) candidate.weight /= total_weight;
}

void Router::summarize_load(Route& route, const NodeLoad& load, ForwardSet& set) {
  const auto compute_mean = [&](double Candidate::*weight, const auto& get_value) {
    double sum = 0;
    double total_weight = std::numeric_limits<double>::min();
    for (const Candidate& candidate : set.candidates) {
      // Another candidate's values may include this node's, and would feed back into them.
      if (!candidate.is_feasible) continue;
      sum += candidate.*weight * get_value(*candidate.neighbor, *candidate.neighbor->find_route(route.gateway));
      total_weight += candidate.*weight;
    }
    return sum / total_weight;
  };
  const auto compute_delay = [&](Duration RouteAdvertisement::*delay) {
    return from_seconds(compute_mean(&Candidate::load_weight,
                                     [&](const Neighbor&, const auto& offer) { return to_seconds(offer.*delay); }));
  };
  const auto compute_level = [&](float ShortageLevels::*level) {
    const double mean = compute_mean(&Candidate::load_weight, [&](const Neighbor&, const auto& offer) {
      return offer.shortage.*level > 0 ? std::expm1(kShortageExponent * offer.shortage.*level) : 0;
    });
    return std::max(load.shortage.*level, static_cast<float>(std::log1p(mean) / kShortageExponent));
  };
  route.price = std::max(0us, load.queue_delay - kFreeDelay) + compute_delay(&RouteAdvertisement::price);
  set.history.mean_offer_m = compute_mean(
      &Candidate::load_weight, [](const Neighbor&, const auto& offer) { return offer.congestion_surcharge_m; });
  route.cpu_delay = load.cpu_delay + compute_delay(&RouteAdvertisement::cpu_delay);
  route.shortage = {compute_level(&ShortageLevels::live), compute_level(&ShortageLevels::backfill)};
  route.base_round_trip =
      from_seconds(compute_mean(&Candidate::idle_weight, [](const Neighbor& neighbor, const auto& offer) {
        return to_seconds(offer.base_round_trip + neighbor.sender.get_base_round_trip());
      }));
}

Router::NextHop Router::draw_next_hop(MonotonicTime now, const Packet& packet) {
  const PacketHeader& header = packet.header;
  const auto set = std::ranges::find(forward_sets_, header.gateway, &ForwardSet::gateway);
  RIDGELINE_CHECK(set != forward_sets_.end());
  CandidateValues<double> cumulative_weights;
  double total_weight = 0;
  int link_count = 0;
  for (const Candidate& candidate : set->candidates) {
    const Neighbor& neighbor = *candidate.neighbor;
    link_count += candidate.weight > 0 ? 1 : 0;
    // Every loop has a hop that is no nearer, so the count of those bounds it, however old the prices are.
    if (candidate.weight > 0 &&
        (candidate.is_nearer || (header.detour_count < kMaxDetourCount && neighbor.id != packet.previous_hop))) {
      double cost = is_greedy_ ? 0 : compute_link_cost(now, neighbor);
      if (neighbor.sender.is_silent()) cost += kSilentCost * neighbor.sender.get_model().get_steadiness();
      cost *= std::lerp(1.0, kContendedLinkCostWeight, get_contention_weight(neighbor));
      if (!candidate.is_feasible) cost += kRepeatedBypassCost * header.detour_count;
      // The only way on may lead back through the node that sent this packet on a detour.
      if (neighbor.id == packet.previous_hop) cost += 2 * kSidewaysCost;
      const double weight = candidate.weight * std::exp(-cost);
      // Greedy forwarding takes the best, so its list holds the running maximum instead.
      total_weight = is_greedy_ ? std::max(total_weight, weight) : total_weight + weight;
    }
    cumulative_weights.push_back(total_weight);
  }
  if (total_weight == 0) return {};

  const double draw = is_greedy_ ? total_weight : (1 - random_.draw_unit()) * total_weight;
  const Candidate& drawn =
      set->candidates[std::ranges::lower_bound(cumulative_weights, draw) - cumulative_weights.begin()];
  return {drawn.neighbor, !drawn.is_nearer, link_count == 1};
}

}  // namespace ridgeline
