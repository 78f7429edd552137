#include "allocation/shortage_controller.h"

#include <algorithm>
#include <utility>

namespace ridgeline {
namespace {

// Per second of error, and per second of error and second of time. A decision takes effect over a GOP, so much higher
// gains oscillate.
constexpr double kProportionalGain = 0.6;
constexpr double kIntegralGain = 0.25;
// Makes cameras with nearly equal delays agree, at the cost of a delay that rises with the shortage.
constexpr double kLeakPerSecond = 0.05;
// An empty queue does not show how much capacity is spare, so the release accelerates by this much per second squared.
constexpr double kReleaseAcceleration = 0.7;
// After an overreaction, the queue stays empty for about this long.
constexpr Duration kReleaseDelay = 1500ms;
constexpr Duration kMaxIdleDelay = 25ms;
// Leaves 2% of the demand. More would only delay the recovery.
constexpr double kMaxIntegral = 4;
// One sample says nothing about a long time before it.
constexpr Duration kMaxSampleInterval = 500ms;

}  // namespace

void ShortageController::add_sample(MonotonicTime now, Duration delay, Duration target_delay) {
  const double elapsed_s = to_seconds(std::min(now - std::exchange(sample_time_, now), kMaxSampleInterval));
  if (delay > kMaxIdleDelay) queue_time_ = now;
  error_s_ = to_seconds(delay - target_delay);
  const double release = kReleaseAcceleration * to_seconds(std::max(0us, now - queue_time_ - kReleaseDelay));
  integral_ = std::clamp(integral_ + elapsed_s * (kIntegralGain * error_s_ - kLeakPerSecond * integral_ - release), 0.0,
                         kMaxIntegral);
}

double ShortageController::get_shortage() const { return std::max(0.0, integral_ + kProportionalGain * error_s_); }

}  // namespace ridgeline
