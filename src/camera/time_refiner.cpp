#include "camera/time_refiner.h"

#include <algorithm>
#include <utility>

#include "camera/utc_anchor.h"

namespace ridgeline {

std::optional<GatewayTime> TimeRefiner::add_sample(MonotonicTime now, GatewayTime time, bool is_confirmed) {
  const bool is_new_wait = now > deadline_ + UtcAnchor::kMinOutage;
  if (is_new_wait) deadline_ = now + kTimeout;
  const Duration min_offset = time.utc.time_since_epoch() - now.time_since_epoch();
  const Duration max_offset = min_offset + time.uncertainty;
  const bool is_consistent = std::exchange(is_confirmed_, is_confirmed) == is_confirmed && !is_new_wait &&
                             min_offset <= max_offset_ && min_offset_ <= max_offset;
  min_offset_ = is_consistent ? std::max(min_offset_, min_offset) : min_offset;
  max_offset_ = is_consistent ? std::min(max_offset_, max_offset) : max_offset;
  if (max_offset_ - min_offset_ > kMaxUncertainty && now < deadline_) return std::nullopt;
  deadline_ = kDistantPast;
  return GatewayTime{UtcTime{now.time_since_epoch() + min_offset_}, max_offset_ - min_offset_};
}

}  // namespace ridgeline
