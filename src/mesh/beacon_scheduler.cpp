#include "mesh/beacon_scheduler.h"

#include <algorithm>

namespace ridgeline {
namespace {

constexpr Duration kTriggerDelay = 6ms;
constexpr Duration kMinInterval = 30ms;
constexpr Duration kFirstRepeatInterval = 40ms;
// Acks carry prices over the links in use, and periodic beacons over the others. A beacon's cost grows with the number
// of neighbors, whereas a sparse mesh depends most on its idle branches.
constexpr Duration kIntervalPerNeighbor = 250ms;
constexpr Duration kMinPeriodicInterval = 1s;
constexpr Duration kMaxPeriodicInterval = 5s;
// Nothing is routed through a camera. Its beacons only keep its clock known to the neighbors that it rarely uses.
constexpr Duration kCameraInterval = 20s;

constexpr std::uint32_t kAnnouncedDistanceChangeM = 400;
// An airtime surcharge is announced when it has changed by this much, plus a quarter.
constexpr float kAnnouncedSurchargeChangeM = 1000;
// A beacon wakes every neighbor, which deepens a CPU shortage.
constexpr int kMinIntervalPerCpuDelay = 8;
constexpr int kPeriodicIntervalPerCpuDelay = 200;

// A node without a route solicits at 1 / kInverseSolicitationBackoff of the time that it has lacked one.
constexpr Duration kMinSolicitationInterval = 150ms;
constexpr Duration kMaxSolicitationInterval = 2s;
constexpr int kInverseSolicitationBackoff = 100;
constexpr Duration kGatewayIdleTimeout = 150ms;
constexpr Duration kGatewaySolicitationInterval = 50ms;
constexpr Duration kRadioFailureTimeout = 350ms;

}  // namespace

BeaconScheduler::BeaconScheduler(Role role, MonotonicTime now, std::uint64_t random_seed)
    : role_(role), random_(random_seed) {
  trigger(now);
}

Duration BeaconScheduler::add_jitter(Duration duration) {
  return std::chrono::duration_cast<Duration>(duration * random_.draw_uniform(0.75, 1.25));
}

MonotonicTime BeaconScheduler::compute_earliest_time(Duration min_interval) const {
  return beacon_time_ + std::max(min_interval, kMinIntervalPerCpuDelay * cpu_delay_);
}

void BeaconScheduler::trigger(MonotonicTime now) {
  interval_ = std::max(kFirstRepeatInterval, kMinIntervalPerCpuDelay * cpu_delay_);
  deadline_ = std::min(deadline_, std::max(now + add_jitter(kTriggerDelay), compute_earliest_time(kMinInterval)));
}

void BeaconScheduler::request(MonotonicTime now, Duration min_interval) {
  deadline_ = std::min(deadline_, std::max(now + kTriggerDelay, compute_earliest_time(min_interval)));
}

void BeaconScheduler::answer_solicitation(MonotonicTime now) { request(now, kMinSolicitationInterval); }

void BeaconScheduler::announce_changes(MonotonicTime now, const RoutingTable::Routes& routes) {
  if (role_ == Role::kCamera) return;
  const auto has_similar_airtime = [](const Route& route, const Route& announced) {
    return std::abs(route.airtime_surcharge_m - announced.airtime_surcharge_m) <
           kAnnouncedSurchargeChangeM + route.airtime_surcharge_m / 4;
  };
  if (!has_same_topology(routes, announced_routes_, kAnnouncedDistanceChangeM)) {
    trigger(now);
  } else if (!std::ranges::equal(routes, announced_routes_, has_similar_airtime)) {
    request(now, std::min(get_periodic_interval(),
                          std::max(kMinPeriodicInterval, kPeriodicIntervalPerCpuDelay * cpu_delay_)));
  }
}

Duration BeaconScheduler::get_periodic_interval() const {
  return std::clamp(
      std::max(static_cast<int>(neighbor_count_) * kIntervalPerNeighbor, kPeriodicIntervalPerCpuDelay * cpu_delay_),
      kMinPeriodicInterval, kMaxPeriodicInterval);
}

bool BeaconScheduler::poll(MonotonicTime now, bool has_route) {
  const bool is_gateway = role_ == Role::kGateway;
  if (is_gateway ? now - reception_time_ < kGatewayIdleTimeout : has_route) {
    soliciting_since_ = kNever;
  } else {
    soliciting_since_ = std::min(soliciting_since_, now);
    request(now, is_gateway ? kGatewaySolicitationInterval
                            : std::clamp<Duration>((now - soliciting_since_) / kInverseSolicitationBackoff,
                                                   kMinSolicitationInterval, kMaxSolicitationInterval));
  }
  return now >= deadline_;
}

void BeaconScheduler::record_beacon(MonotonicTime now, const RoutingTable::Routes& routes) {
  announced_routes_ = routes;
  beacon_time_ = now;
  deadline_ = now + (role_ == Role::kCamera ? kCameraInterval : add_jitter(interval_));
  interval_ = std::min(interval_ * 3, get_periodic_interval());
}

MonotonicTime BeaconScheduler::get_deadline(MonotonicTime now) const {
  // The next solicitation is requested by the poll that follows this beacon.
  if (is_soliciting()) return beacon_time_ == now ? std::min(deadline_, now + kGatewaySolicitationInterval) : deadline_;
  return role_ == Role::kGateway ? std::min(deadline_, reception_time_ + kGatewayIdleTimeout) : deadline_;
}

bool BeaconScheduler::is_radio_working(MonotonicTime now) const {
  return !is_soliciting() || reception_time_ >= soliciting_since_ || now - soliciting_since_ < kRadioFailureTimeout;
}

}  // namespace ridgeline
