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
constexpr double kRateSmoothingSeconds = 0.6;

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

std::vector<Duration> RateAllocator::list_queue_delays() const {
  std::vector<Duration> delays;
  delays.reserve(cameras_.size());
  for (const auto& [id, entry] : cameras_) delays.push_back(entry.camera.demand.queue_delay);
  return delays;
}

double RateAllocator::RateMeter::update_rate(double elapsed_s) {
  bytes_per_second_ += (static_cast<double>(std::exchange(size_bytes_, 0)) - bytes_per_second_ * elapsed_s) /
                       (elapsed_s + kRateSmoothingSeconds);
  return bytes_per_second_;
}

void RateAllocator::update_grant(MonotonicTime now, double last_hop_utilization) {
  std::erase_if(cameras_, [&](const auto& entry) { return now - entry.second.status_time > kDemandLifetime; });
  const double elapsed_s = to_seconds(now - std::exchange(update_time_, now));
  const double live_rate = live_rate_.update_rate(elapsed_s);
  const double demand = sum_live_rates(0);
  if (controls_mesh_) {
    mesh_.add_sample({.elapsed_s = std::min(elapsed_s, 1.0),
                      .queue_delays = list_queue_delays(),
                      .received_rate = live_rate + backfill_rate_.update_rate(elapsed_s),
                      .last_hop_utilization = last_hop_utilization,
                      .min_demand = sum_live_rates(RateGrant::kMaxShortage),
                      .max_demand = demand});
  }
  double capacity = mesh_.get_capacity();
  grant_ = {};
  if (wired_capacity_) {
    const double wired_capacity = static_cast<double>(wired_capacity_->bits_per_second) / 8;
    capacity = std::min(capacity, wired_capacity);
    const auto backlog_count =
        std::ranges::count_if(cameras_, [](const auto& entry) { return entry.second.camera.has_backlog; });
    grant_.max_backfill_bytes_per_second =
        std::max(0.0, wired_capacity - std::max(demand, live_rate)) / std::max(1.0, static_cast<double>(backlog_count));
  }
  grant_.shortage = find_shortage(capacity);
}

}  // namespace ridgeline
