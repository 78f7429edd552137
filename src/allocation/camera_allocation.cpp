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
// Per second by which the queue exceeds the gateway's target.
constexpr double kDampingGain = 0.75;
// A confirmation that takes longer leaves the slowest blocks too little of their deadline.
constexpr Duration kFreeOwnDelay = 550ms;
constexpr int kMaxDelayOverStanding = 10;
constexpr Duration kMaxShortRoundTrip = 60ms;
constexpr int kFreeDelayPerRoundTrip = 3;
constexpr int kPacedDelayWeight = 5;
// Blocks begin to be late at a CPU delay of 80 ms, since it also lengthens every link's timeouts.
constexpr int kCpuDelayWeight = 5;
constexpr double kCpuMemorySeconds = 4;
// The integrator is too slow for a sudden lack of CPU time, so the share also falls to 0 between these delays.
constexpr Duration kMinShedCpuDelay = 80ms;
constexpr Duration kMaxShedCpuDelay = 200ms;

// Backfill's floor as a share of the bitrate: while no video is shed, and otherwise. Below the last value, the gateway
// would abandon a block between two of its symbols.
constexpr double kFullBackfillFloorShare = 0.08;
constexpr double kBackfillFloorShare = 0.01;
constexpr double kMinBackfillBytesPerSecond = 1000;
// A route whose packets wait longer in all is failing, even if no queue stands.
constexpr Duration kMaxBackfillRouteDelay = 250ms;
// The floor of a shortage starts after this long, and the full one grows over it, so that neither prolongs a brief one.
constexpr double kFloorDelaySeconds = 10;
// Backfill may exceed this rate only as a multiple of the rate that is being saved, so it follows a slow archive too.
constexpr double kInitialBackfillBytesPerSecond = 100'000;
constexpr double kMaxBackfillOverSaved = 2.5;
constexpr double kSavedMemorySeconds = 1.5;
// The target delay of backfill falls with the logarithm of the rate, so that the cameras of one queue converge.
constexpr double kMaxBackfillDelaySeconds = 0.4;
constexpr double kBackfillRateRange = 11;
// The rate's logarithm rises by this much per second without a queue, and falls at most twice as fast.
constexpr double kBackfillGain = 0.6;
// After a queue, the rate is near the capacity, so the rise takes this long to reach its full speed.
constexpr double kBackfillRampSeconds = 5;
constexpr double kNoSpareDelaySeconds = 0.25;
constexpr Duration kMaxSpareOwnDelay = 1100ms;
constexpr double kSpareMemorySeconds = 5;

// Several short queues, or a slow route, make blocks as late as one long queue does. So the whole route's delay counts,
// but only up to a multiple of the standing queue. Without one, shedding would shorten no wait.
Duration estimate_queue_delay(const CameraAllocation::Inputs& inputs) {
  // The route's standing delay decays for seconds after its queues have drained, and the weight would amplify that.
  if (inputs.is_paced) return kPacedDelayWeight * std::min(inputs.live_delay, inputs.total_delay);
  // On a long route, some hop is nearly always draining the backlog of a fade.
  const Duration standing = std::max(
      0us, inputs.live_delay - kFreeDelayPerRoundTrip * std::max(0us, inputs.base_round_trip - kMaxShortRoundTrip));
  return std::clamp(std::max(inputs.total_delay, 2 * (inputs.own_delay - kFreeOwnDelay)), standing,
                    kMaxDelayOverStanding * standing);
}

}  // namespace

CameraAllocation::CameraAllocation(bool is_gateway_in_control)
    : is_gateway_in_control_(is_gateway_in_control), backfill_bytes_per_second_(kInitialBackfillBytesPerSecond) {}

void CameraAllocation::set_grant(MonotonicTime now, const RateGrant& grant) {
  grant_ = grant;
  grant_time_ = now;
}

void CameraAllocation::update(MonotonicTime now, const Inputs& inputs) {
  if (now - update_time_ < kUpdateInterval) return;
  const double elapsed_s = std::min(to_seconds(now - std::exchange(update_time_, now)), 1.0);
  const bool has_grant = now - grant_time_ < kGrantLifetime;
  if (!has_grant) grant_ = {};
  peak_cpu_delay_s_ =
      std::max(to_seconds(inputs.cpu_delay), peak_cpu_delay_s_ * std::exp(-elapsed_s / kCpuMemorySeconds));
  const Duration cpu_delay = from_seconds(kCpuDelayWeight * peak_cpu_delay_s_);
  queue_delay_ = std::max(estimate_queue_delay(inputs), cpu_delay);
  const bool is_watched = inputs.watcher_count > 0;
  // One camera cannot tell a short queue from the backlog of a fade, so only the gateway weights it for pacing.
  Duration delay = inputs.is_paced ? inputs.live_delay : queue_delay_;
  if (is_watched) delay = std::min(delay, inputs.own_delay);
  // No bid shortens a wait for the CPU.
  controller_.add_sample(now, std::max(delay, cpu_delay),
                         kTargetDelay + (is_watched ? kWatchedMargin : 0us) +
                             (is_gateway_in_control_ && has_grant ? kGatewayMargin : 0us));
  // The camera sees the queue a second before the gateway's answer would, so it damps the gateway's loop.
  const double damping =
      is_gateway_in_control_ && grant_.shortage > 0 ? kDampingGain * to_seconds(queue_delay_ - kTargetQueueDelay) : 0;
  allocation_.main_share =
      compute_main_share(grant_.shortage + damping, inputs.watcher_count) * std::exp(-controller_.get_shortage()) *
      std::clamp((to_seconds(kMaxShedCpuDelay) - peak_cpu_delay_s_) / to_seconds(kMaxShedCpuDelay - kMinShedCpuDelay),
                 0.0, 1.0);
  update_backfill(elapsed_s, inputs);
}

void CameraAllocation::update_backfill(double elapsed_s, const Inputs& inputs) {
  // Backfill must end before live video is short of airtime.
  const double live_delay_s = allocation_.main_share < 1 ? kNoSpareDelaySeconds : to_seconds(queue_delay_);
  const double delay_s = std::max(to_seconds(inputs.backfill_delay), 2 * live_delay_s);
  mean_backfill_delay_s_ = std::lerp(std::min(delay_s, 2 * kNoSpareDelaySeconds), mean_backfill_delay_s_,
                                     std::exp(-elapsed_s / kSpareMemorySeconds));
  // Radios' own queues show only in the confirmations.
  latest_backfill_delay_s_ = std::max(delay_s, to_seconds(inputs.own_delay - kMaxSpareOwnDelay));
  saved_bytes_ *= std::exp(-elapsed_s / kSavedMemorySeconds);
  const double floor = std::max(kMinBackfillBytesPerSecond, kBackfillFloorShare * inputs.main_bytes_per_second);
  double& rate = backfill_bytes_per_second_;
  // While live video sheds or is stuck, backfill pauses, and the queue says nothing about its rate.
  const bool is_paused = allocation_.main_share < 1 || inputs.total_delay > kMaxBackfillRouteDelay;
  if (!is_paused) {
    const double target_s =
        kMaxBackfillDelaySeconds * std::max(0.1, 1 - std::log(rate / kMinBackfillBytesPerSecond) / kBackfillRateRange);
    queueless_s_ = delay_s < target_s ? queueless_s_ + elapsed_s : 0;
    // A route that carries nothing has no queue, however slow it is.
    const bool is_route_in_use = inputs.is_backfilling || saved_bytes_ > kMinBackfillBytesPerSecond;
    const double max_step = is_route_in_use ? std::min(1.0, queueless_s_ / kBackfillRampSeconds) : 0;
    rate *= std::exp(kBackfillGain * elapsed_s * std::clamp(1 - delay_s / target_s, -2.0, max_step));
  }
  rate = std::clamp(
      rate, floor,
      std::max({floor, kInitialBackfillBytesPerSecond, kMaxBackfillOverSaved * saved_bytes_ / kSavedMemorySeconds}));
  const double spare_rate = is_paused ? 0
                                      : std::min(rate * std::exp(-delay_s / kMaxBackfillDelaySeconds),
                                                 grant_.max_backfill_bytes_per_second.value_or(rate));
  // Without link retries, live video needs its spare airtime for the backlog of fades.
  unshed_s_ = allocation_.main_share < 1 || inputs.is_paced ? 0 : unshed_s_ + elapsed_s;
  paused_s_ = is_paused ? paused_s_ + elapsed_s : 0;
  const double full_floor =
      std::min(std::min(1.0, unshed_s_ / kFloorDelaySeconds) * kFullBackfillFloorShare * inputs.main_bytes_per_second,
               grant_.max_backfill_bytes_per_second.value_or(inputs.main_bytes_per_second));
  const double current_floor =
      allocation_.main_share < 1 ? (paused_s_ > kFloorDelaySeconds ? floor : 0) : std::max(floor, full_floor);
  allocation_.is_backfill_at_floor = spare_rate < current_floor;
  allocation_.backfill_bytes_per_second = std::max(spare_rate, current_floor);
}

double CameraAllocation::get_spare_share() const {
  return std::max(0.0, 1 - std::max(mean_backfill_delay_s_, latest_backfill_delay_s_ / 2) / kNoSpareDelaySeconds);
}

}  // namespace ridgeline
