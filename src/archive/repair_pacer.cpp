#include "archive/repair_pacer.h"

#include <algorithm>
#include <utility>

namespace ridgeline::archive {
namespace {

// The interval of the pings that measure the lag.
constexpr Duration kUpdateInterval = 100ms;
// The first exceeds the jitter of a link that live blocks nearly fill: with 20 ms, repair used half of what they left.
// A node with footage disks has a fast link and repairs for days, during which blocks should be saved within 50 ms.
constexpr Duration kTargetLag = 60ms;
constexpr Duration kFootageDiskTargetLag = 24ms;
// One stall of the disk must not undo the integral.
constexpr Duration kMaxLag = 250ms;
// The gains are per second, and per second squared, in units of the node's whole input rate. They give a damping
// ratio of 0.67.
constexpr double kProportionalGain = 3;
constexpr double kIntegralGain = 5;
constexpr double kMinScaleBytesPerSecond = 16e6;
// Repair always progresses.
constexpr double kMinShare = 0.02;
constexpr double kAverageWeight = 0.3;
constexpr Duration kMaxBurst = 50ms;

}  // namespace

RepairPacer::RepairPacer(MonotonicTime now, bool has_footage_disks)
    : target_lag_(has_footage_disks ? kFootageDiskTargetLag : kTargetLag), refill_time_(now), update_time_(now) {}

void RepairPacer::update_rate(MonotonicTime now, Duration lag) {
  has_lacked_tokens_ = has_lacked_tokens_ || token_bytes_ < 0;
  token_bytes_ = std::min(token_bytes_ + rate_ * to_seconds(now - std::exchange(refill_time_, now)),
                          rate_ * to_seconds(kMaxBurst));
  if (now < update_time_ + kUpdateInterval) return;
  const double elapsed_s = to_seconds(now - std::exchange(update_time_, now));
  live_rate_ += kAverageWeight * (std::exchange(live_bytes_, 0) / elapsed_s - live_rate_);
  repaired_rate_ += kAverageWeight * (std::exchange(repaired_bytes_, 0) / elapsed_s - repaired_rate_);

  // At a low rate, a refill's fetches are seconds apart, and the average would fall to zero between them.
  const double used_rate = std::exchange(has_lacked_tokens_, false) ? std::max(repaired_rate_, rate_) : repaired_rate_;
  const double scale = std::max(live_rate_ + used_rate, kMinScaleBytesPerSecond);
  const double error = scale * to_seconds(target_lag_ - std::min(lag, kMaxLag));
  // The upper bound keeps the integral from growing while there is nothing to repair.
  integral_rate_ = std::clamp(integral_rate_ + kIntegralGain * to_seconds(kUpdateInterval) * error, 0.0,
                              2 * used_rate + 0.1 * scale);
  rate_ = integral_rate_ + kProportionalGain * error;
  is_at_minimum_ = rate_ <= kMinShare * scale;
  if (is_at_minimum_) rate_ = kMinShare * scale;
}

MonotonicTime RepairPacer::get_ready_time() const {
  return token_bytes_ >= 0 ? refill_time_ : refill_time_ + from_seconds(-token_bytes_ / rate_) + 1us;
}

}  // namespace ridgeline::archive
