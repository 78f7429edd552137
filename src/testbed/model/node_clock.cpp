#include "testbed/model/node_clock.h"

#include "core/random.h"

namespace ridgeline {
namespace {

constexpr double kMaxDrift = 50e-6;
constexpr Duration kMinOrigin = 1h;
constexpr Duration kOriginSpan = 24h * 365;

Duration scale_duration(Duration duration, double factor) {
  return Duration{static_cast<std::int64_t>(static_cast<double>(duration.count()) * factor)};
}

}  // namespace

NodeClock::NodeClock(BootId boot_id, UtcTime start_utc) : start_utc_(start_utc) {
  Random random(mix_seed(static_cast<std::uint64_t>(boot_id), 0xC10C));
  origin_ = MonotonicTime{kMinOrigin + scale_duration(kOriginSpan, random.draw_unit())};
  drift_ = random.draw_uniform(-kMaxDrift, kMaxDrift);
}

MonotonicTime NodeClock::to_monotonic(Duration testbed_time) const {
  return origin_ + testbed_time + scale_duration(testbed_time, drift_);
}

Duration NodeClock::to_testbed(MonotonicTime time) const {
  if (time > origin_ + 100 * kOriginSpan) return Duration::max();
  const Duration elapsed = std::max(time, MonotonicTime{}) - origin_;
  // The estimate is within 1 us, so the search from below takes at most three steps.
  Duration result = scale_duration(elapsed, 1 / (1 + drift_)) - 2us;
  while (to_monotonic(result) < origin_ + elapsed) result += 1us;
  return result;
}

UtcTime NodeClock::get_utc(MonotonicTime now) const { return start_utc_ + to_testbed(now) + wall_clock_offset_; }

}  // namespace ridgeline
