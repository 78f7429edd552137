#include "allocation/rate_allocator.h"

#include <algorithm>
#include <cmath>
#include <utility>
#include <vector>

namespace ridgeline {
namespace {

// A camera with one watcher is whole up to the logarithm of this shortage, where the unwatched ones have only floors.
constexpr double kWatchedWeight = 10;
constexpr int kBisectionCount = 14;
// A camera whose last status is older has fallen silent.
constexpr Duration kDemandLifetime = 2s;
// A queue is the gateway's to control if all but this share of its cameras cross it. They control the others
// themselves.
constexpr double kMaxBypassShare = 0.4;
// Queues that come and go raise the mean before that quantile.
constexpr int kMaxMeanOverLowDelay = 4;
// The estimate grows only while this share of the cameras are below the target delay.
constexpr double kHighDelayQuantile = 0.85;
constexpr Duration kMinSaturatedDelay = 100ms;
// Shorter or briefer queues drain by themselves, and do not lower the estimate at once.
constexpr Duration kMinOverloadDelay = 260ms;
constexpr double kMinOverloadSeconds = 0.35;
// A few cameras make the queue and the received rate fluctuate by themselves: by these amounts for one camera.
constexpr double kBurstSeconds = 2;
constexpr double kRateNoisePerCamera = 0.25;
// The time constants of the received rate, and of the rate in saturation.
constexpr double kRateSmoothingSeconds = 0.4;
constexpr double kSaturatedRateSmoothingSeconds = 1;
// Slower, so that a queue which drains faster than ever counts as growth.
constexpr double kSaturatedRateRiseSeconds = 3;
// Headers, duplicates and substreams beside main video take at most the rest.
constexpr double kMinCapacityOverSaturatedRate = 0.75;
// The capacity's logarithm changes by this much per second and second of error. A decision takes 2 s to show in the
// statuses, so a much higher gain oscillates.
constexpr double kIntegralGain = 0.1;
constexpr Duration kMaxError = 300ms;
// And it rises by this much per second and share by which the mesh exceeds its saturated rate, up to the second.
constexpr double kProbeGain = 6;
constexpr double kMaxProbePerSecond = 1;
// While hardly any camera has a queue, it rises by this much more per second, and so soon reaches the saturated rate.
constexpr double kIdleGain = 0.15;
constexpr Duration kMaxIdleDelay = 30ms;
// Beyond this, the estimate has no effect and grows stale.
constexpr double kMaxCapacityOverDemand = 1.5;
// A queue delays the confirmations that cancel paced repair symbols, so a slight overload amplifies itself. After one,
// the shortage stays above this share of its peak. That bound's decrease accelerates by the second value, in 1/s^2.
constexpr double kPacedShortageOverPeak = 0.6;
constexpr double kPacedReleaseAcceleration = 0.0005;
// With so few cameras, the backlog of a fade resembles an overload, so the bound applies only to more.
constexpr double kMaxUnboundedCameraCount = 10;

}  // namespace

double compute_main_share(double shortage, int watcher_count) {
  const double watched_share = kWatchedWeight * std::exp(-shortage);
  if (watcher_count > 0) return std::min(1.0, std::sqrt(watcher_count) * watched_share);
  return std::clamp((watched_share - 1) / (kWatchedWeight - 1), 0.0, 1.0);
}

double RateAllocator::sum_live_rates(double shortage) const {
  double sum = 0;
  for (const auto& [id, entry] : cameras_) {
    const RateDemand& demand = entry.camera.demand;
    sum += std::lerp(std::min(demand.floor_bytes_per_second, demand.main_bytes_per_second),
                     demand.main_bytes_per_second, compute_main_share(shortage, entry.camera.watcher_count));
  }
  return sum;
}

double RateAllocator::find_shortage(double capacity) const {
  if (sum_live_rates(0) <= capacity) return 0;
  double low = 0;
  double high = RateGrant::kMaxShortage;
  for (int count = 0; count < kBisectionCount; ++count) {
    const double middle = (low + high) / 2;
    (sum_live_rates(middle) > capacity ? low : high) = middle;
  }
  return high;
}

RateAllocator::Delays RateAllocator::summarize_delays() const {
  if (cameras_.empty()) return {};
  std::vector<Duration> delays;
  delays.reserve(cameras_.size());
  Duration sum{};
  for (const auto& [id, entry] : cameras_)
    sum += delays.emplace_back(std::min(entry.camera.demand.queue_delay, kLiveDeadline));
  const auto select_quantile = [&](double share) {
    const auto quantile = delays.begin() + static_cast<int>(share * static_cast<double>(delays.size()));
    std::ranges::nth_element(delays, quantile);
    return *quantile;
  };
  const Duration low = select_quantile(kMaxBypassShare);
  return {std::clamp(sum / std::ssize(delays), low, kMaxMeanOverLowDelay * low), select_quantile(kHighDelayQuantile)};
}

void RateAllocator::measure_saturated_rate(double elapsed_s, double latest_rate, Duration delay) {
  const bool is_draining = delay < std::exchange(previous_delay_, delay);
  saturation_s_ = delay > kMinSaturatedDelay && live_bytes_per_second_ > 0 ? saturation_s_ + elapsed_s : 0;
  // The statuses still report a queue that has just drained.
  if (saturation_s_ == 0 || (is_draining && latest_rate < saturated_rate_)) return;
  const double memory_s = std::isinf(mesh_capacity_) ? std::min(saturation_s_, kSaturatedRateSmoothingSeconds)
                                                     : (latest_rate > saturated_rate_ ? kSaturatedRateRiseSeconds
                                                                                      : kSaturatedRateSmoothingSeconds);
  saturated_rate_ = std::lerp(saturated_rate_, latest_rate, std::min(1.0, elapsed_s / memory_s));
}

// Behind a standing queue, the received rate is the capacity. A slow integrator corrects for what the demands omit.
void RateAllocator::update_mesh_capacity(double elapsed_s, Delays delays, double demand) {
  double& capacity = mesh_capacity_;
  const double camera_count = std::max(1.0, static_cast<double>(cameras_.size()));
  const Duration burst_delay = std::min(from_seconds(kBurstSeconds / camera_count), kTargetQueueDelay);
  const Duration delay = delays.shared - burst_delay;
  if (delay > kMinOverloadDelay && saturation_s_ >= kMinOverloadSeconds + kBurstSeconds / camera_count)
    capacity = std::min(capacity, saturated_rate_);
  if (saturation_s_ > 0) capacity = std::max(capacity, kMinCapacityOverSaturatedRate * saturated_rate_);
  // An empty queue alone proves little growth, since the cameras may have overreacted.
  const double excess = delays.high - burst_delay < kTargetQueueDelay && saturated_rate_ > 0
                            ? live_bytes_per_second_ / saturated_rate_ - 1
                            : 0;
  const double idle_gain = delays.high < kMaxIdleDelay ? kIdleGain : 0;
  capacity *= std::exp(elapsed_s * (idle_gain +
                                    std::clamp(kProbeGain * (excess - kRateNoisePerCamera / std::sqrt(camera_count)),
                                               0.0, kMaxProbePerSecond) -
                                    kIntegralGain * to_seconds(std::min(delay - kTargetQueueDelay, kMaxError))));
  capacity = std::max(capacity, sum_live_rates(RateGrant::kMaxShortage));
  if (capacity >= kMaxCapacityOverDemand * demand) capacity = std::numeric_limits<double>::infinity();
}

void RateAllocator::update_min_shortage(double elapsed_s) {
  min_shortage_age_s_ += elapsed_s;
  min_shortage_ = std::max(0.0, min_shortage_ - kPacedReleaseAcceleration * min_shortage_age_s_ * elapsed_s);
  const double camera_count = std::max(kMaxUnboundedCameraCount, static_cast<double>(cameras_.size()));
  const double bound =
      kPacedShortageOverPeak * (1 - kMaxUnboundedCameraCount / camera_count) * find_shortage(mesh_capacity_);
  if (bound <= min_shortage_) return;
  min_shortage_ = bound;
  min_shortage_age_s_ = 0;
}

void RateAllocator::update_grant(MonotonicTime now) {
  std::erase_if(cameras_, [&](const auto& entry) { return now - entry.second.status_time > kDemandLifetime; });
  const double elapsed_s = to_seconds(now - std::exchange(update_time_, now));
  const double latest_rate = static_cast<double>(live_bytes_) / elapsed_s;
  live_bytes_per_second_ += (static_cast<double>(std::exchange(live_bytes_, 0)) - live_bytes_per_second_ * elapsed_s) /
                            (elapsed_s + kRateSmoothingSeconds);
  const double demand = sum_live_rates(0);
  if (controls_mesh_) {
    const Delays delays = summarize_delays();
    measure_saturated_rate(elapsed_s, latest_rate, delays.shared);
    update_mesh_capacity(std::min(elapsed_s, 1.0), delays, demand);
    if (is_paced_) update_min_shortage(std::min(elapsed_s, 1.0));
  }
  double capacity = mesh_capacity_;
  grant_ = {};
  if (wired_capacity_) {
    const double wired_capacity = static_cast<double>(wired_capacity_->bits_per_second) / 8;
    capacity = std::min(capacity, wired_capacity);
    const auto backlog_count =
        std::ranges::count_if(cameras_, [](const auto& entry) { return entry.second.camera.has_backlog; });
    grant_.max_backfill_bytes_per_second = std::max(0.0, wired_capacity - std::max(demand, live_bytes_per_second_)) /
                                           std::max(1.0, static_cast<double>(backlog_count));
  }
  grant_.shortage = std::max(find_shortage(capacity), min_shortage_);
}

}  // namespace ridgeline
