#include "mesh/congestion_price.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace ridgeline {
namespace {

constexpr double kSmoothingSeconds = 0.28;
constexpr double kMaxLoad = 1.1;

constexpr double kProportionalGain = 5;
constexpr double kProportionalQueueSeconds = 0.4;

constexpr double kTargetLoad = 0.95;
constexpr double kGainPerSecond = 3;
constexpr double kIntegralQueueSeconds = 2;
constexpr double kMaxOfferedLoad = 4;
constexpr double kMaxIntegral = 80;
// Below kUnwindLoad the integral falls in proportion to its size, so that shedding ends soon after an overload does.
constexpr double kUnwindLoad = 0.45;
constexpr double kUnwindGain = 3;
// Far below the bids, a price sheds nothing, so it rises in proportion to its distance from the bids being dropped.
// The last kIgnoredBidSurplus is left to the slower gain above, which keeps the loop through the cameras stable.
constexpr double kBidSurplusGainPerSecond = 1.25;
constexpr double kIgnoredBidSurplus = 4;

}  // namespace

void CongestionPrice::add_drop(double bid_surplus) {
  bid_surplus_sum_ += bid_surplus;
  ++drop_count_;
}

void CongestionPrice::update(MonotonicTime now, Duration queue_delay) {
  const double elapsed_s = to_seconds(now - std::exchange(update_time_, now));
  const double busy_share = std::chrono::duration<double>(std::exchange(busy_time_, {})).count() / elapsed_s;
  const double smoothing = 1 - std::exp(-elapsed_s / kSmoothingSeconds);
  utilization_ += smoothing * (std::min(kMaxLoad, busy_share) - utilization_);
  queue_delay_s_ += smoothing * (to_seconds(queue_delay) - queue_delay_s_);

  const double offered_load = std::min(kMaxOfferedLoad, utilization_ + queue_delay_s_ / kIntegralQueueSeconds);
  const double gain = kGainPerSecond * (1 + kUnwindGain * integral_ * std::max(0.0, kUnwindLoad - offered_load));
  const double bid_surplus = std::exchange(bid_surplus_sum_, 0) / std::max(1, std::exchange(drop_count_, 0));
  const double change_per_second =
      gain * (offered_load - kTargetLoad) + kBidSurplusGainPerSecond * std::max(0.0, bid_surplus - kIgnoredBidSurplus);
  integral_ = std::clamp(integral_ + change_per_second * elapsed_s, 0.0, kMaxIntegral);
}

double CongestionPrice::get_price() const {
  const double load = std::min(kMaxLoad, utilization_ + queue_delay_s_ / kProportionalQueueSeconds);
  return kProportionalGain * load * load * load + integral_;
}

}  // namespace ridgeline
