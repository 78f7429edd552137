#include "runtime/wakeup_policy.h"

#include <algorithm>
#include <utility>

namespace ridgeline {
namespace {

// The long tick is a multiple of the short one, so that nodes with either share the host's timer interrupts.
constexpr Duration kShortTickInterval = 1ms;
constexpr Duration kLongTickInterval = 2 * kShortTickInterval;
// Reached when about half of a shared host is busy. The short tick takes a fifth more CPU time.
constexpr Duration kMaxPunctualLateness = 500us;
constexpr int kLatenessSampleCount = 32;
// A longer wait is a pause of the process, or far beyond kMaxPunctualLateness anyway.
constexpr Duration kMaxLatenessSample = 4ms;

constexpr int kInverseTercileStep = 24;
// Even with CPU time to spare, a process waits for the others that wake on the same tick.
constexpr Duration kFreeLateness = 1ms;
// Sleeping delays only the frames of busy nodes, but the run queue delays all, so most of the wait should be sleep.
constexpr int kSleepPerLateness = 4;
// Limits the sleep to 8 ms. A longer one saves few wake-ups, and would itself count as the route's CPU delay.
constexpr Duration kMaxStandingLateness = 3ms;
// The route's delay includes these sleeps. The gain is low enough that they end with the shortage.
constexpr Duration kFreeRouteDelay = 20ms;
constexpr int kRouteDelayPerSleep = 5;
// With retries, a block needs about 60 wake-ups in sequence. Longer sleeps would make it late.
constexpr Duration kMaxSleep = 16ms;

constexpr double kInputSampleCount = 8;
// A poll that finds nothing wastes a wake-up, and one that finds input may save several.
constexpr double kMinHitRatio = 0.5;

}  // namespace

void WakeupPolicy::add_lateness(Duration lateness) {
  mean_lateness_ += (std::clamp(lateness, 0us, kMaxLatenessSample) - mean_lateness_) / kLatenessSampleCount;
  const Duration step = (standing_lateness_ + kFreeLateness) / kInverseTercileStep;
  standing_lateness_ += lateness > standing_lateness_ ? step : -2 * step;
  standing_lateness_ = std::clamp(standing_lateness_, 0us, kMaxStandingLateness);
}

bool WakeupPolicy::record_input(MonotonicTime now, Duration poll_interval) {
  // The margin covers the lateness of a poll.
  const bool is_hit = now - std::exchange(input_time_, now) <= poll_interval + get_tick_interval() / 2;
  hit_ratio_ += ((is_hit ? 1 : 0) - hit_ratio_) / kInputSampleCount;
  return hit_ratio_ > kMinHitRatio;
}

Duration WakeupPolicy::get_tick_interval() const {
  return fixed_tick_interval_.value_or(mean_lateness_ < kMaxPunctualLateness ? kShortTickInterval : kLongTickInterval);
}

Duration WakeupPolicy::get_min_sleep(Duration route_cpu_delay) const {
  const Duration host_sleep = kSleepPerLateness * (standing_lateness_ - kFreeLateness);
  const Duration route_sleep = (route_cpu_delay - kFreeRouteDelay) / kRouteDelayPerSleep;
  return std::clamp(std::max(host_sleep, route_sleep), 0us, kMaxSleep);
}

}  // namespace ridgeline
