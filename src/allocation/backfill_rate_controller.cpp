#include "allocation/backfill_rate_controller.h"

#include <algorithm>
#include <cmath>

namespace ridgeline {
namespace {

// The floor as a share of the bitrate. In a shortage, backfill displaces as much live video as it saves, so the floor
// is the second value, below which the gateway would abandon a block between two of its symbols.
constexpr double kFullFloorShare = 0.08;
constexpr double kMinBytesPerSecond = 1000;
// The floor of a shortage starts after this long, and the full one grows over it, so that neither prolongs a brief one.
constexpr double kFloorDelaySeconds = 10;
// All cameras of a route start at once after an outage, so they start at this share of their bitrate, or at the second.
constexpr double kInitialShare = 0.15;
constexpr double kMinInitialBytesPerSecond = 10'000;
// After a longer pause, the rate returns to the initial one with the second time constant.
constexpr double kMaxIdleSeconds = 1;
constexpr double kIdleMemorySeconds = 5;
// The rate may exceed the initial one only as a multiple of the rate that is being saved, so it follows a slow archive
// too.
constexpr double kMaxRateOverSaved = 2.5;
constexpr double kSavedMemorySeconds = 1.5;
// The target for backfill's own queue at the camera's bitrate. It is inversely proportional to the square root of the
// rate, so the cameras of one queue converge, and only slow backfill waits long enough to pass live video.
constexpr double kTargetSeconds = 0.25;
constexpr double kMinTargetSeconds = 0.08;
constexpr double kMaxTargetSeconds = 0.7;
// Well below the queue at which cameras shed.
constexpr double kTargetLiveDelaySeconds = 0.13;
// A route whose packets wait longer in all is failing, even if no queue stands.
constexpr double kTargetTotalDelaySeconds = 0.25;
// The rate's logarithm changes by this much per second and target of error.
constexpr double kIntegralGain = 0.2;
// Below this share of the target, it rises by the second value more, which takes the third to reach.
constexpr double kMaxQueuelessLoad = 0.25;
constexpr double kProbePerSecond = 0.35;
constexpr double kProbeRampSeconds = 2;

}  // namespace

double BackfillRateController::compute_floor(const Inputs& inputs) const {
  if (inputs.is_shedding) return shed_s_ > kFloorDelaySeconds ? kMinBytesPerSecond : 0;
  const double full_floor =
      std::min(1.0, unshed_s_ / kFloorDelaySeconds) * kFullFloorShare * inputs.main_bytes_per_second;
  return std::max(kMinBytesPerSecond, std::min(full_floor, inputs.max_bytes_per_second.value_or(full_floor)));
}

double BackfillRateController::update_rate(double elapsed_s, const Inputs& inputs) {
  saved_bytes_ *= std::exp(-elapsed_s / kSavedMemorySeconds);
  shed_s_ = inputs.is_shedding ? shed_s_ + elapsed_s : 0;
  // Without link retries, live video needs its spare airtime for the backlog of fades.
  unshed_s_ = inputs.is_shedding || inputs.is_paced ? 0 : unshed_s_ + elapsed_s;
  idle_s_ = inputs.is_backfilling ? 0 : idle_s_ + elapsed_s;

  double& rate = base_bytes_per_second_;
  const double initial_rate = std::max(kMinInitialBytesPerSecond, kInitialShare * inputs.main_bytes_per_second);
  const double target_s = std::clamp(kTargetSeconds * std::sqrt(initial_rate / kInitialShare / std::max(rate, 1.0)),
                                     kMinTargetSeconds, kMaxTargetSeconds);
  // 1 at the target.
  const double load =
      std::max({to_seconds(inputs.backfill_delay) / target_s, to_seconds(inputs.live_delay) / kTargetLiveDelaySeconds,
                to_seconds(inputs.total_delay) / kTargetTotalDelaySeconds});
  if (idle_s_ > kMaxIdleSeconds || rate == 0) {
    // A route that carries no backfill has no queue, however slow it is.
    rate = initial_rate + std::max(0.0, rate - initial_rate) * std::exp(-elapsed_s / kIdleMemorySeconds);
  } else if (!inputs.is_shedding) {
    queueless_s_ = load < kMaxQueuelessLoad ? queueless_s_ + elapsed_s : 0;
    rate *= std::exp(elapsed_s * (kIntegralGain * std::max(1 - load, -3.0) +
                                  kProbePerSecond * std::min(1.0, queueless_s_ / kProbeRampSeconds)));
  }
  const double saved_rate = saved_bytes_ / kSavedMemorySeconds;
  rate = std::clamp(rate, kMinBytesPerSecond, std::max(initial_rate, kMaxRateOverSaved * saved_rate));
  // The proportional term ends the backfill at twice the target.
  const double spare_rate = inputs.is_shedding ? 0 : rate * std::max(0.0, 1 - load / 2);
  return std::max(std::min(spare_rate, inputs.max_bytes_per_second.value_or(spare_rate)), compute_floor(inputs));
}

}  // namespace ridgeline
