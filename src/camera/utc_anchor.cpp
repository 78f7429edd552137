#include "camera/utc_anchor.h"

#include <algorithm>
#include <utility>

namespace ridgeline {
namespace {

constexpr int kInverseSlewRate = 1000;
constexpr Duration kStepThreshold = 2s;
constexpr Duration kStepDelay = 60s;
// The interval of a standby gateway's feedback.
constexpr Duration kMaxSampleInterval = 5s;

bool are_offsets_close(Duration first, Duration second) { return std::chrono::abs(first - second) < kStepThreshold; }

}  // namespace

void UtcAnchor::add_sample(MonotonicTime now, GatewayId gateway, UtcTime gateway_utc, bool is_confirmed) {
  const Duration offset = gateway_utc.time_since_epoch() - now.time_since_epoch();
  if (is_confirmed && offset_ && !is_confirmed_ && !are_offsets_close(*offset_, offset)) *this = {};
  if (is_confirmed_ && !is_confirmed) return;
  is_confirmed_ = is_confirmed;
  contact_time_ += std::min(now - std::exchange(sample_time_, now), kMaxSampleInterval);
  const auto [position, is_new] = clocks_.try_emplace(gateway);
  GatewayClock& clock = position->second;
  const bool has_stepped = is_new || !are_offsets_close(clock.offset, offset);
  const Duration max_slew = std::min(contact_time_ - clock.sample_time, kMaxSampleInterval) / kInverseSlewRate;
  clock = {offset, contact_time_, has_stepped ? contact_time_ : clock.step_time};

  if (!offset_ || (contact_time_ - clock.step_time > kStepDelay && !agrees_with_any_gateway())) {
    offset_ = offset;
  } else if (are_offsets_close(*offset_, offset)) {
    *offset_ += std::clamp(offset - *offset_, -max_slew, max_slew);
  }
}

bool UtcAnchor::agrees_with_any_gateway() const {
  return std::ranges::any_of(clocks_, [&](const auto& entry) {
    return contact_time_ - entry.second.sample_time < kStepDelay && are_offsets_close(entry.second.offset, *offset_);
  });
}

}  // namespace ridgeline
