#include "allocation/camera_allocation.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "allocation/rate_allocator.h"

namespace ridgeline {
namespace {

constexpr Duration kUpdateInterval = 50ms;
// Outlasts the loss of several feedback messages.
constexpr Duration kGrantLifetime = 3s;
constexpr Duration kTargetDelay = 250ms;
// Added for a queue that the gateway may be controlling, and for a watched camera, so that others yield first.
constexpr Duration kGatewayMargin = 400ms;
constexpr Duration kWatchedMargin = 200ms;
// Per second by which the queue exceeds the gateway's target. A share takes effect over a GOP, so more oscillates.
constexpr double kDampingGain = 0.65;
// Per second by which the queue exceeds the camera's own target. It ends the GOPs of turns that collide.
constexpr double kExcessGain = 1.5;
// Subtracted from the shortage on an idle route. The higher received rate shows the gateway that the capacity has
// grown.
constexpr double kIdleBonus = 0.2;

// A queue stands only now and then, and a starved relay reports its wait only now and then.
constexpr double kPeakMemorySeconds = 4;
constexpr double kMaxDelayOverStanding = 10;
// The fades of a longer route add to its delays, which no shedding shortens.
constexpr double kMaxShortRoundTripSeconds = 0.065;
constexpr double kFreeDelayPerRoundTrip = 3;
// A queue counts more, up to the second factor, if confirmations take longer than this.
constexpr double kFreeOwnDelaySeconds = 0.45;
constexpr double kMaxDelayWeight = 2;
// A queue delays the confirmations that cancel paced repair symbols, so even a short one amplifies itself.
constexpr double kPacedDelayWeight = 12;
// The camera's own controller extrapolates a falling delay by the product of these.
constexpr double kTrendMemorySeconds = 0.2;
constexpr double kTrendWeight = 5;

// Retries multiply a wait for the CPU. It is a queue only as far as it raises the route's price: shedding does not
// shorten many short waits, since a relay's CPU time follows its wake-ups. The gateway's target is then a price of
// 40 ms, at which a full host still meets the deadline (journal/cpu-shortage.md).
constexpr double kCpuDelayWeight = 7;
constexpr double kMaxCpuDelayOverTotal = 5;
// The share falls to 0 between these CPU backlogs, which count fully once confirmations take the last value. A host
// that has only paused then causes no shedding.
constexpr double kMinShedCpuDelaySeconds = 0.08;
constexpr double kMaxShedCpuDelaySeconds = 0.2;
constexpr double kLateOwnDelaySeconds = 1.2;

constexpr double kNoSpareDelaySeconds = 0.25;
constexpr double kSpareMemorySeconds = 5;

double compute_standing_delay_s(const CameraAllocation::Inputs& inputs) {
  const double excess_round_trip_s = std::max(0.0, to_seconds(inputs.base_round_trip) - kMaxShortRoundTripSeconds);
  return std::max(0.0, to_seconds(inputs.live_delay) - kFreeDelayPerRoundTrip * excess_round_trip_s);
}

// Several short queues make blocks as late as one long queue does, and on half-duplex radios hardly any stands. So the
// whole route's delay counts, but only up to a multiple of the standing one. Without that, shedding shortens no wait.
double estimate_queue_delay_s(const CameraAllocation::Inputs& inputs, double total_delay_s, double standing_delay_s) {
  const double max_delay_s = kMaxDelayOverStanding * standing_delay_s;
  if (inputs.is_paced) return kPacedDelayWeight * std::min(total_delay_s, max_delay_s);
  const double weight = std::clamp(to_seconds(inputs.own_delay) / kFreeOwnDelaySeconds, 1.0, kMaxDelayWeight);
  const double length = std::max(1.0, to_seconds(inputs.base_round_trip) / kMaxShortRoundTripSeconds);
  return std::min(weight * total_delay_s / (length * length), max_delay_s);
}

}  // namespace

void CameraAllocation::set_grant(MonotonicTime now, const RateGrant& grant) {
  grant_ = grant;
  grant_time_ = now;
}

void CameraAllocation::update(MonotonicTime now, const Inputs& inputs) {
  if (now - update_time_ < kUpdateInterval) return;
  const double elapsed_s = std::min(to_seconds(now - std::exchange(update_time_, now)), 1.0);
  if (now - grant_time_ >= kGrantLifetime) grant_ = {};
  const double total_delay_s = to_seconds(inputs.total_delay);
  const double decay = std::exp(-elapsed_s / kPeakMemorySeconds);
  peak_standing_delay_s_ = std::max(compute_standing_delay_s(inputs), decay * peak_standing_delay_s_);
  peak_cpu_delay_s_ = std::max(to_seconds(inputs.cpu_delay), decay * peak_cpu_delay_s_);
  peak_cpu_backlog_s_ = std::max(std::min(to_seconds(inputs.cpu_delay), total_delay_s), decay * peak_cpu_backlog_s_);
  peak_own_delay_s_ = std::max(to_seconds(std::max(inputs.own_delay, inputs.own_wait)), decay * peak_own_delay_s_);
  mean_total_delay_s_ = std::lerp(total_delay_s, mean_total_delay_s_, std::exp(-elapsed_s / kTrendMemorySeconds));
  const double cpu_queue_s = std::min(kCpuDelayWeight * peak_cpu_delay_s_, kMaxCpuDelayOverTotal * total_delay_s);
  queue_delay_ =
      from_seconds(std::max(estimate_queue_delay_s(inputs, total_delay_s, peak_standing_delay_s_), cpu_queue_s));
  update_main_share(now, inputs);
  update_spare_capacity(elapsed_s, inputs);
}

void CameraAllocation::update_main_share(MonotonicTime now, const Inputs& inputs) {
  // Without link retries, a confirmation is too often lost to tell.
  const double lateness = inputs.is_paced ? 1 : std::clamp(2 * peak_own_delay_s_ / kLateOwnDelaySeconds - 1, 0.0, 1.0);
  const double cpu_delay_s = lateness * peak_cpu_backlog_s_;
  // The backlog of a fade stands too, but it shrinks.
  const double total_delay_s = to_seconds(inputs.total_delay);
  const double lasting_delay_s =
      std::max(0.0, total_delay_s - kTrendWeight * std::max(0.0, mean_total_delay_s_ - total_delay_s));
  // One camera cannot tell a short queue from the backlog of a fade, so only the gateway weights it for pacing.
  Duration delay =
      from_seconds(inputs.is_paced ? std::min(to_seconds(inputs.live_delay), lasting_delay_s)
                                   : estimate_queue_delay_s(inputs, lasting_delay_s, compute_standing_delay_s(inputs)));
  // A watched camera's bid passes the queue, unless only watched video is left in it.
  const bool outbids_queue = inputs.watcher_count > 0 && compute_main_share(grant_.shortage, 0) > 0;
  if (outbids_queue) delay = std::min(delay, std::max(inputs.own_delay, inputs.own_wait));
  const bool has_gateway_control = is_gateway_in_control_ && now - grant_time_ < kGrantLifetime;
  // No bid shortens a wait for the CPU.
  controller_.add_sample(
      now, std::max(delay, from_seconds(kCpuDelayWeight * cpu_delay_s)),
      kTargetDelay + (outbids_queue ? kWatchedMargin : 0us) + (has_gateway_control ? kGatewayMargin : 0us));
  // The camera sees the queue a second before the gateway's answer would, so it damps the gateway's loop.
  const double idle_share = std::max(0.0, 1 - to_seconds(queue_delay_) / to_seconds(kTargetQueueDelay));
  const double damping =
      kDampingGain * to_seconds(queue_delay_ - kTargetQueueDelay) - kIdleBonus * std::pow(idle_share, 4);
  const double granted_shortage = grant_.shortage + (has_gateway_control && grant_.shortage > 0 ? damping : 0);
  // The gateway's and the camera's integrators answer the same queue, so only the lower share counts.
  allocation_.main_share =
      std::exp(-kExcessGain * std::max(0.0, controller_.get_error_s())) *
      std::min({compute_main_share(granted_shortage, inputs.watcher_count), std::exp(-controller_.get_shortage()),
                std::max(0.0, (kMaxShedCpuDelaySeconds - cpu_delay_s) /
                                  (kMaxShedCpuDelaySeconds - kMinShedCpuDelaySeconds))});
}

void CameraAllocation::update_spare_capacity(double elapsed_s, const Inputs& inputs) {
  // A watched camera keeps its share in a shortage, but its backfill would displace the others' live video.
  const bool is_shedding = allocation_.main_share < 1 || grant_.shortage > 0;
  // Backfill and redundancy yield to every wait for the CPU.
  const double live_delay_s =
      std::max(estimate_queue_delay_s(inputs, to_seconds(inputs.total_delay), compute_standing_delay_s(inputs)),
               kCpuDelayWeight * peak_cpu_delay_s_);
  const double delay_s =
      std::max(to_seconds(inputs.backfill_delay), 2 * (is_shedding ? kNoSpareDelaySeconds : live_delay_s));
  mean_backfill_delay_s_ = std::lerp(std::min(delay_s, 2 * kNoSpareDelaySeconds), mean_backfill_delay_s_,
                                     std::exp(-elapsed_s / kSpareMemorySeconds));
  latest_backfill_delay_s_ = delay_s;
  allocation_.backfill_bytes_per_second =
      backfill_controller_.update_rate(elapsed_s, {.backfill_delay = inputs.backfill_delay,
                                                   .live_delay = from_seconds(live_delay_s),
                                                   .total_delay = inputs.total_delay,
                                                   .main_bytes_per_second = inputs.main_bytes_per_second,
                                                   .max_bytes_per_second = grant_.max_backfill_bytes_per_second,
                                                   .is_shedding = is_shedding,
                                                   .is_paced = inputs.is_paced,
                                                   .is_backfilling = inputs.is_backfilling});
}

double CameraAllocation::get_spare_share() const {
  return std::max(0.0, 1 - std::max(mean_backfill_delay_s_, latest_backfill_delay_s_ / 2) / kNoSpareDelaySeconds);
}

}  // namespace ridgeline
