#include "allocation/mesh_capacity_estimator.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "core/block.h"

namespace ridgeline {
namespace {

// The longest delays decide which blocks are late, so this quantile is controlled.
constexpr double kDelayQuantile = 0.85;
// A queue is the gateway's to control if all but this share of its cameras have a part of its delay. They control the
// other queues themselves.
constexpr double kMaxBypassShare = 0.4;
constexpr double kMaxDelayOverShared = 8;
// The turns of a few cameras make the queue fluctuate: by this much for one camera, and at most by the second value.
constexpr double kBurstSeconds = 2;
constexpr double kMaxBurstDelaySeconds = 0.17;
// An overload begins when the delay's excess over this threshold integrates to the second value. The backlog of a fade
// or of a paused host drains sooner.
constexpr double kOverloadMarginSeconds = 0.13;
constexpr double kMinExcessSecondsSquared = 0.1;
// The capacity over the received rate, which includes headers, duplicates and substreams beside main video. An overload
// replaces an estimate above the last value.
constexpr double kInitialEfficiency = 0.92;
constexpr double kMinEfficiency = 0.7;
constexpr double kMaxEfficiency = 1.1;
// Each overload also lowers the estimate's logarithm by this much per second of its longest delay.
constexpr double kDecreasePerPeakSecond = 0.05;
// The capacity's logarithm changes by at most this much per second. A grant takes 2.5 s to show in the statuses, and
// 5% more load doubles the delay, so a higher gain oscillates.
constexpr double kIntegralGain = 0.02;
// A queue's delay is inversely proportional to its spare capacity. So below half of the target, the logarithm also
// rises by this much per second and multiple by which the target exceeds the delay, up to the second value.
constexpr double kProbeGain = 0.02;
constexpr double kMaxProbePerSecond = 0.6;
// An empty queue alone proves little, so the rise exceeds this only by the second value times the share by which the
// received rate exceeds its mean behind a queue.
constexpr double kMaxBlindProbePerSecond = 0.02;
constexpr double kProbePerGrowth = 6;
constexpr double kMinGrowth = 1;
constexpr double kBusyRateMemorySeconds = 2;
// If the last hops were this busy behind the queue, the capacity is at least the second value times the rate at which
// they would be as busy again. That follows returning airtime at once. Half-duplex radios collapse at a lower rate than
// their utilization suggests, and the margin keeps them out of this rule.
constexpr double kMinBottleneckUtilization = 0.5;
constexpr double kExtrapolationShare = 0.75;
// Beyond this, the estimate has no effect and grows stale.
constexpr double kMaxCapacityOverDemand = 1.5;

double select_quantile_s(std::vector<Duration>& delays, double share) {
  if (delays.empty()) return 0;
  const auto quantile = delays.begin() + static_cast<int>(share * static_cast<double>(delays.size()));
  std::ranges::nth_element(delays, quantile);
  return to_seconds(std::min(*quantile, kLiveDeadline));
}

}  // namespace

void MeshCapacityEstimator::add_sample(Sample sample) {
  const double elapsed_s = sample.elapsed_s;
  const double rate = sample.received_rate;
  const double utilization = sample.last_hop_utilization;
  const double high_delay_s = select_quantile_s(sample.queue_delays, kDelayQuantile);
  const double delay_s =
      std::min(high_delay_s, kMaxDelayOverShared * select_quantile_s(sample.queue_delays, kMaxBypassShare));
  const double burst_s = kBurstSeconds / std::max(1.0, static_cast<double>(sample.queue_delays.size()));
  const double target_s = to_seconds(kTargetQueueDelay) + std::min(burst_s, kMaxBurstDelaySeconds);

  const double excess_s = delay_s - target_s - kOverloadMarginSeconds;
  excess_s2_ = excess_s > 0 && rate > 0 ? excess_s2_ + excess_s * elapsed_s : 0;
  const bool was_overloaded = std::exchange(is_overloaded_, excess_s2_ > kMinExcessSecondsSquared + burst_s * burst_s);
  if (is_overloaded_ && !was_overloaded) {
    const double efficiency = get_capacity() / rate;
    efficiency_ = efficiency > kMaxEfficiency ? kInitialEfficiency : efficiency;
    saturated_rate_ = busy_rate_ = rate;
    busy_utilization_ = utilization;
  } else if (is_overloaded_) {
    // Once the queue drains, the cameras have overreacted, and the received rate soon falls below the capacity.
    saturated_rate_ = delay_s > peak_delay_s_ ? rate : std::max(rate, saturated_rate_);
  }
  if (is_overloaded_) efficiency_ *= std::exp(-kDecreasePerPeakSecond * std::max(0.0, delay_s - peak_delay_s_));
  peak_delay_s_ = is_overloaded_ ? std::max(peak_delay_s_, delay_s) : 0;
  if (std::isinf(saturated_rate_)) return;
  if (delay_s > target_s / 2) {
    const double decay = std::exp(-elapsed_s / kBusyRateMemorySeconds);
    busy_rate_ = std::lerp(rate, busy_rate_, decay);
    busy_utilization_ = std::lerp(utilization, busy_utilization_, decay);
  } else if (busy_utilization_ > kMinBottleneckUtilization && utilization > 0) {
    efficiency_ = std::max(efficiency_, kExtrapolationShare * rate * busy_utilization_ / utilization / saturated_rate_);
  }

  // The received rate also grows after an overreaction, and a queue shows an excess only seconds later. So the rise
  // slows as the last hops fill.
  const double idle_share = std::max(0.0, 1 - utilization);
  const double max_probe =
      std::min(kMaxBlindProbePerSecond + kProbePerGrowth * std::max(0.0, rate / busy_rate_ - kMinGrowth),
               kMaxProbePerSecond * idle_share * idle_share);
  const double probe = std::clamp(kProbeGain * (target_s / (high_delay_s + 1e-3) - 2), 0.0, max_probe);
  efficiency_ *= std::exp(elapsed_s * (probe + kIntegralGain * (target_s - delay_s) / (target_s + delay_s)));
  // Against windup, where shedding does not shorten the queue.
  const double min_capacity = std::max(sample.min_demand, delay_s > target_s ? kMinEfficiency * rate : 0);
  efficiency_ = std::max(efficiency_, min_capacity / saturated_rate_);
  if (!is_overloaded_ && get_capacity() >= kMaxCapacityOverDemand * sample.max_demand) *this = {};
}

}  // namespace ridgeline
