#include "camera/utc_anchor.h"

#include <algorithm>
#include <utility>

namespace ridgeline {
namespace {

constexpr int kInverseSlewRate = 1000;
// 200 ppm.
constexpr int kInverseMaxDrift = 5000;
// Half of the error that a date may have. The other half is the wired majority's.
constexpr Duration kStepThreshold = 500ms;
constexpr Duration kStepDelay = 60s;
// The interval of a standby gateway's feedback.
constexpr Duration kMaxSampleInterval = 5s;
// This much of a sample's uncertainty usually lies before the feedback was sent, and so is no delay.
constexpr Duration kUsualUncertainty = 700ms;

// `interval` is the time without a sample.
bool is_outage_drift(Duration error, Duration interval) {
  return interval > UtcAnchor::kMinOutage && error < kStepThreshold + interval / kInverseMaxDrift;
}

}  // namespace

Duration UtcAnchor::OffsetRange::compute_distance(const OffsetRange& other) const {
  return std::max({0us, min - other.max, other.min - max});
}

void UtcAnchor::add_sample(MonotonicTime now, GatewayId gateway, UtcTime gateway_utc, bool is_confirmed,
                           Duration uncertainty) {
  if (is_confirmed_ && !is_confirmed) return;
  const Duration offset = gateway_utc.time_since_epoch() - now.time_since_epoch();
  const OffsetRange offsets{offset, offset + uncertainty};
  const Duration interval = now - std::exchange(sample_time_, now);
  const bool may_step = std::exchange(is_step_allowed_, false) || (is_confirmed && !is_confirmed_);
  is_confirmed_ = is_confirmed;
  contact_time_ += std::min(interval, kMaxSampleInterval);

  const auto [position, is_new] = clocks_.try_emplace(gateway);
  GatewayClock& clock = position->second;
  const bool has_stepped = is_new || clock.offsets.compute_distance(offsets) >= kStepThreshold;
  const Duration slew_interval = std::min(contact_time_ - clock.sample_time, kMaxSampleInterval);
  clock = {offsets, contact_time_, has_stepped ? contact_time_ : clock.step_time};

  const Duration target = compute_target(offsets);
  const Duration error = offset_ ? compute_error(offsets) : Duration::max();
  const bool is_drift = is_confirmed && is_outage_drift(error, interval);
  if (error < kStepThreshold) {
    // The gateways share the slew rate equally, however often each answers.
    const auto gateway_count =
        std::ranges::count_if(clocks_, [&](const auto& entry) { return is_recent(entry.second); });
    const Duration max_slew = slew_interval / (kInverseSlewRate * gateway_count);
    *offset_ += std::clamp(target - *offset_, -max_slew, max_slew);
  } else if (!offset_ || may_step || is_drift) {
    offset_ = target;
    std::erase_if(clocks_, [&](const auto& entry) { return entry.first != gateway; });
  } else if (contact_time_ - clock.step_time > kStepDelay && !agrees_with_any_gateway()) {
    offset_ = target;
  }
}

bool UtcAnchor::is_explained_by_drift(MonotonicTime now, UtcTime gateway_utc, Duration uncertainty) const {
  const Duration offset = gateway_utc.time_since_epoch() - now.time_since_epoch();
  return is_outage_drift(compute_error({offset, offset + uncertainty}), now - sample_time_);
}

bool UtcAnchor::correct_drift(MonotonicTime now, UtcTime gateway_utc, Duration uncertainty) {
  if (!is_explained_by_drift(now, gateway_utc, uncertainty)) return false;
  const Duration offset = gateway_utc.time_since_epoch() - now.time_since_epoch();
  const OffsetRange offsets{offset, offset + uncertainty};
  if (compute_error(offsets) >= kStepThreshold) offset_ = compute_target(offsets);
  sample_time_ = now;
  is_step_allowed_ = true;
  return true;
}

std::optional<Duration> UtcAnchor::limit_error(MonotonicTime now, UtcTime gateway_utc, Duration uncertainty) {
  const Duration offset = gateway_utc.time_since_epoch() - now.time_since_epoch();
  const OffsetRange offsets{offset, offset + uncertainty};
  const Duration error = compute_error(offsets);
  if (error >= kStepThreshold) return std::nullopt;
  if (error > 0us && error + uncertainty > kMaxDateError) offset_ = compute_target(offsets);
  return std::max(offset_.value() - offsets.min, offsets.max - offset_.value());
}

Duration UtcAnchor::compute_target(const OffsetRange& offsets) const {
  return std::clamp(offset_.value_or(offsets.min), offsets.min, std::max(offsets.min, offsets.max - kUsualUncertainty));
}

Duration UtcAnchor::compute_error(const OffsetRange& offsets) const {
  return offsets.compute_distance({offset_.value(), offset_.value()});
}

bool UtcAnchor::is_recent(const GatewayClock& clock) const { return contact_time_ - clock.sample_time < kStepDelay; }

bool UtcAnchor::agrees_with_any_gateway() const {
  return std::ranges::any_of(clocks_, [&](const auto& entry) {
    return is_recent(entry.second) && compute_error(entry.second.offsets) < kStepThreshold;
  });
}

}  // namespace ridgeline
