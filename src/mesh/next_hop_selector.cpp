#include "mesh/next_hop_selector.h"

#include <boost/container/small_vector.hpp>

namespace ridgeline {
namespace {

constexpr double kScoreExponent = 12;
constexpr double kQueueDelayScaleSeconds = 0.005;
// Any neighbor of the gateway is one hop from it, so its own distance hardly matters. Counting it in full sends
// everything through the few relays nearest the gateway.
constexpr double kLastHopDistanceWeight = 0.2;
// The progress that a step from one of the gateway's neighbors to another is credited with.
constexpr double kSidewaysProgressM = 2500;
// Most fades end sooner than a detour would.
constexpr Duration kDetourSilence = 20ms;
// Below this price, a packet that is short of time leaves a silent gateway link at once. Above it, that would add to
// the congestion that made it late.
constexpr float kMaxPromptDetourPrice = 3;
// An advertised queue drains in about this time unless it is advertised again.
constexpr Duration kQueueDelayLifetime = 100ms;
// A neighbor whose route is not this much shorter than the one through this node would send the packet back.
constexpr std::uint32_t kMinDetourGainM = 20;
// A detour avoids a longer queue than this, if its own is kBypassDelayRatio times shorter.
constexpr Duration kMinBypassedDelay = 60ms;
constexpr int kBypassDelayRatio = 4;
// Above this price the route is overloaded, and a detour takes airtime from the relays around it. Without
// link retries, the drops that it prevents cost more.
constexpr float kMaxBypassPrice = 14;
// Leaves most of a packet's detours for failures.
constexpr int kMaxBypassCount = 2;

bool is_available(MonotonicTime now, const Neighbor& neighbor) {
  return neighbor.sender.get_silence(now) == 0us && !neighbor.sender.is_window_full();
}

Duration estimate_queue_delay(MonotonicTime now, const Neighbor& neighbor) {
  const Duration age = now - neighbor.advertisement_time;
  const Duration delay = neighbor.advertisement.queue_delay;
  return std::max(0us, delay - age / 2 - std::max(0us, age - kQueueDelayLifetime) / 2);
}

double compute_progress_m(const Route& route, const RouteAdvertisement& offer, bool is_sideways) {
  const double remaining_m = (offer.is_last_hop ? kLastHopDistanceWeight : 1) * offer.distance_m;
  return std::max(1.0, route.distance_m - remaining_m + (is_sideways ? kSidewaysProgressM : 0));
}

bool has_own_path(const Route& route, const Neighbor& neighbor) {
  const RouteAdvertisement* const offer = neighbor.find_usable_route(route.gateway);
  return offer && offer->distance_m + kMinDetourGainM <= route.feasibility_distance_m + neighbor.link_length_m;
}

// The nearest neighbor that has its own way to the gateway, feasible or not.
Neighbor* find_detour(MonotonicTime now, const Route& route, const Packet& packet, const NeighborList& neighbors) {
  constexpr double kMetresPerQueueSecond = 50'000;
  Neighbor* best = nullptr;
  double best_cost = kInfiniteDistance;
  for (const auto& neighbor : neighbors) {
    if (!has_own_path(route, *neighbor) || !is_available(now, *neighbor) || neighbor->id == packet.previous_hop)
      continue;
    const double cost = neighbor->find_route(route.gateway)->distance_m +
                        kMetresPerQueueSecond * to_seconds(estimate_queue_delay(now, *neighbor));
    if (cost < best_cost) {
      best = neighbor.get();
      best_cost = cost;
    }
  }
  return best;
}

// When its other candidates fail, a node has only the `next_hop` that all its neighbors have turned to as well.
Neighbor* find_queue_bypass(MonotonicTime now, const Route& route, const Packet& packet, const NeighborList& neighbors,
                            const Neighbor& next_hop) {
  const Duration queue_delay = estimate_queue_delay(now, next_hop);
  if (queue_delay <= kMinBypassedDelay || packet.header.detour_count >= kMaxBypassCount) return nullptr;
  Neighbor* const detour = find_detour(now, route, packet, neighbors);
  return detour && estimate_queue_delay(now, *detour) * kBypassDelayRatio < queue_delay ? detour : nullptr;
}

}  // namespace

NextHopSelector::NextHopSelector(const ProtocolOptions& options, std::uint64_t random_seed)
    : switches_(parse_switches(options)), has_unlimited_retries_(options.link_retry_limit < 0), random_(random_seed) {}

void NextHopSelector::update(MonotonicTime now, const RoutingTable::Routes& routes, const NeighborList& neighbors) {
  forward_sets_.resize(routes.size());
  for (std::size_t index = 0; index < routes.size(); ++index) {
    update_forward_set(now, routes[index], neighbors, forward_sets_[index]);
  }
}

void NextHopSelector::update_forward_set(MonotonicTime now, const Route& route, const NeighborList& neighbors,
                                         ForwardSet& set) const {
  const auto is_forward = [&](const RouteAdvertisement* offer) {
    return offer && route.is_feasible(*offer) && offer->distance_m < route.distance_m;
  };
  const auto direct_link = std::ranges::find_if(neighbors, [&](const auto& neighbor) {
    return neighbor->id.role == Role::kGateway && is_forward(neighbor->find_usable_route(route.gateway));
  });
  set.gateway = route.gateway;
  set.direct_link = direct_link == neighbors.end() ? nullptr : direct_link->get();
  set.candidates.clear();
  for (const auto& neighbor : neighbors) {
    const RouteAdvertisement* const offer = neighbor->find_usable_route(route.gateway);
    const bool is_sideways = offer && offer->is_last_hop && set.direct_link;
    if (!is_sideways && !is_forward(offer)) continue;
    const double reception_rate = switches_.link_estimator == Switches::LinkEstimator::kData
                                      ? neighbor->estimator.get_reception_rate(now)
                                      : neighbor->estimator.get_beacon_rate();
    // Greedy forwarding is the textbook rule, without the adjustments beside a gateway.
    const double progress_m = switches_.forwarding == Switches::Forwarding::kGreedy
                                  ? std::max(1.0, 1.0 * route.distance_m - offer->distance_m)
                                  : compute_progress_m(route, *offer, is_sideways);
    set.candidates.push_back({neighbor.get(),
                              static_cast<float>(kScoreExponent * std::log(reception_rate * progress_m)),
                              !is_forward(offer)});
  }
  std::ranges::stable_sort(set.candidates, std::greater{}, &Candidate::log_score);
  const float best_log_score = set.candidates.empty() ? 0 : set.candidates.front().log_score;
  for (Candidate& candidate : set.candidates) candidate.log_score -= best_log_score;
  const bool has_alternative =
      set.candidates.size() != 1 || std::ranges::any_of(neighbors, [&](const auto& neighbor) {
        return neighbor.get() != set.candidates.front().neighbor && has_own_path(route, *neighbor);
      });
  set.sole_link = has_alternative ? nullptr : set.candidates.front().neighbor;
}

const NextHopSelector::ForwardSet& NextHopSelector::get_forward_set(GatewayId gateway) const {
  const auto set = std::ranges::find(forward_sets_, gateway, &ForwardSet::gateway);
  RIDGELINE_CHECK(set != forward_sets_.end());
  return *set;
}

Duration NextHopSelector::get_exit_silence(MonotonicTime now, GatewayId gateway) const {
  const ForwardSet& set = get_forward_set(gateway);
  const Neighbor* const exit_link = set.direct_link ? set.direct_link : set.sole_link;
  return exit_link ? exit_link->sender.get_silence(now) : 0us;
}

double NextHopSelector::compute_onward_price(GatewayId gateway) const {
  const ForwardSet& set = get_forward_set(gateway);
  if (set.direct_link || set.candidates.empty()) return 0;
  for (const Candidate& candidate : set.candidates) candidate.neighbor->prefetch_route_state();
  double score_sum = 0;
  double priced_sum = 0;
  double weight_sum = std::numeric_limits<double>::min();
  double weighted_price_sum = 0;
  for (const Candidate& candidate : set.candidates) {
    const double price = candidate.neighbor->find_route(gateway)->price;
    const double queue_delay_s = to_seconds(candidate.neighbor->advertisement.queue_delay);
    const double weight = std::exp(candidate.log_score - price - queue_delay_s / kQueueDelayScaleSeconds);
    score_sum += std::exp(candidate.log_score);
    priced_sum += std::exp(candidate.log_score - price);
    weight_sum += weight;
    weighted_price_sum += weight * price;
  }
  // A cheap neighbor with a long queue gets no packets, and must not hide the price of those that do.
  return std::max(std::log(score_sum / priced_sum), weighted_price_sum / weight_sum);
}

NextHopSelector::Selection NextHopSelector::draw_candidate(MonotonicTime now, const ForwardSet& set,
                                                           const Packet& packet, Duration frame_time) {
  struct Option {
    const Candidate* candidate;
    double weight;
  };
  boost::container::small_vector<Option, 32> options;
  for (const Candidate& candidate : set.candidates) candidate.neighbor->prefetch_route_state();
  for (const Candidate& candidate : set.candidates) {
    Neighbor& neighbor = *candidate.neighbor;
    if (!is_available(now, neighbor) || (packet.header.detour_count > 0 && neighbor.id == packet.previous_hop))
      continue;
    if (candidate.is_detour && packet.header.detour_count == kMaxDetourCount) continue;
    if (switches_.forwarding == Switches::Forwarding::kGreedy) return {&neighbor, candidate.is_detour};
    const double queue_delay_s = to_seconds(estimate_queue_delay(now, neighbor)) +
                                 to_seconds(frame_time) * static_cast<double>(neighbor.sender.get_unacked_count());
    options.push_back({&candidate, candidate.log_score - neighbor.find_route(set.gateway)->price -
                                       queue_delay_s / kQueueDelayScaleSeconds});
  }
  if (options.empty()) return {};

  const double best_log_weight = std::ranges::max_element(options, {}, &Option::weight)->weight;
  double total_weight = 0;
  for (Option& option : options) {
    const auto log_weight = static_cast<float>(option.weight - best_log_weight);
    option.weight = total_weight += log_weight < -8 ? 0 : std::exp(log_weight);
  }
  const Candidate& drawn =
      *std::ranges::upper_bound(options, random_.draw_unit() * total_weight, {}, &Option::weight)->candidate;
  return {drawn.neighbor, drawn.is_detour};
}

NextHopSelector::Selection NextHopSelector::select(MonotonicTime now, const Route& route, const Packet& packet,
                                                   const NeighborList& neighbors, bool is_saturated,
                                                   Duration frame_time) {
  const ForwardSet& set = get_forward_set(route.gateway);
  // Sending into a silence then duplicates nothing, and saves the round trip in which a probe would find its end.
  // It takes spare airtime.
  if (set.sole_link && has_unlimited_retries_ && !is_saturated)
    return {set.sole_link->sender.is_window_full() ? nullptr : set.sole_link};
  // Every other path ends on another link into the gateway, and those links are the network's bottleneck.
  if (Neighbor* const gateway = set.direct_link) {
    const Duration silence = gateway->sender.get_silence(now);
    const Duration min_wait = route.price < kMaxPromptDetourPrice ? 0us : kDetourSilence;
    if (silence <= std::max(min_wait, compute_max_wait(packet.due_time - now))) {
      return {(silence == 0us || is_saturated) && !gateway->sender.is_window_full() ? gateway : nullptr};
    }
  }
  if (const Selection drawn = draw_candidate(now, set, packet, frame_time); drawn.neighbor) {
    const bool is_greedy = switches_.forwarding == Switches::Forwarding::kGreedy;
    const bool is_overloaded = has_unlimited_retries_ && route.price > kMaxBypassPrice;
    Neighbor* const bypass =
        is_greedy || is_overloaded ? nullptr : find_queue_bypass(now, route, packet, neighbors, *drawn.neighbor);
    return bypass ? Selection{bypass, true} : drawn;
  }

  const bool is_blocked = std::ranges::all_of(set.candidates, [&](const Candidate& candidate) {
    return candidate.neighbor->sender.get_silence(now) > kDetourSilence ||
           candidate.neighbor->id == packet.previous_hop;
  });
  if (is_blocked && packet.header.detour_count < kMaxDetourCount) {
    if (Neighbor* const neighbor = find_detour(now, route, packet, neighbors)) return {neighbor, true};
  }
  // The only way on may lead back through the node that sent this packet on a detour.
  for (const Candidate& candidate : set.candidates) {
    if (!candidate.is_detour && is_available(now, *candidate.neighbor)) return {candidate.neighbor};
  }
  return {};
}

void NextHopSelector::list_working_set(WorkingSet& set) const {
  set.add_elements(forward_sets_);
  for (const ForwardSet& forward_set : forward_sets_) set.add_elements(forward_set.candidates);
}

}  // namespace ridgeline
