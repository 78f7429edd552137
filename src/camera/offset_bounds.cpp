#include "camera/offset_bounds.h"

#include <algorithm>

#include "camera/clock_history.h"

namespace ridgeline {
namespace {

// Two gateways that both have a majority can differ by this much.
constexpr Duration kMaxDisagreement = 500ms;

}  // namespace

void OffsetBounds::add_sample(MonotonicTime now, GatewayTime time) {
  const Duration sample_min = time.utc.time_since_epoch() - now.time_since_epoch();
  const Duration sample_max = sample_min + time.uncertainty;
  const Duration drift = compute_drift(now);
  const Duration min_offset = std::max(min_offset_ - drift, sample_min);
  const Duration max_offset = std::min(max_offset_ + drift, sample_max);
  // After a step of the gateways' time, the earlier samples prove nothing.
  const bool has_stepped = !sample_time_ || min_offset - max_offset >= kMaxDisagreement;
  min_offset_ = has_stepped ? sample_min : std::min(min_offset, max_offset);
  max_offset_ = has_stepped ? sample_max : std::max(min_offset, max_offset);
  sample_time_ = now;
}

Duration OffsetBounds::compute_max_error(MonotonicTime now, UtcTime utc) const {
  const Duration offset = utc.time_since_epoch() - now.time_since_epoch();
  return std::max(offset - min_offset_, max_offset_ - offset) + compute_drift(now);
}

Duration OffsetBounds::compute_drift(MonotonicTime now) const {
  return from_seconds(to_seconds(now - sample_time_.value_or(now)) * kMaxClockDrift);
}

}  // namespace ridgeline
