#include "mesh/airtime_estimator.h"

#include <algorithm>
#include <numeric>

#include "mesh/link_model.h"

namespace ridgeline {
namespace {

// Interrupt moderation makes timestamps this coarse.
constexpr Duration kTimestampResolution = 1ms;
// A sample ends at either limit, and so spans several ticks of such timestamps.
constexpr Duration kSampleDuration = 3 * kTimestampResolution;
constexpr std::size_t kSampleBytes = 16'000;
// Waits for the channel within an aggregate only lengthen samples, so those above this multiple of the lower quartile
// do not count.
constexpr double kMaxSampleRatio = 1.4;
// Two spacings in a row that differ from the estimate by this factor show a new rate. One retry of the radio does not.
constexpr double kOutlierFactor = 2.5;
// About 1 Gbit/s. Data seems even faster where the kernel gives an aggregate one timestamp.
constexpr Airtime kMinFrameAirtime = 10us;

}  // namespace

void AirtimeEstimator::add_data_frame(const Arrival& arrival) {
  const Duration spacing = arrival.time - std::exchange(arrival_time_, arrival.time);
  // An aggregate that arrives together with its predecessor was held up behind it, which erases its spacing.
  if (!arrival.is_consecutive) is_aggregate_held_up_ = spacing == 0us;
  if (!arrival.is_consecutive || is_aggregate_held_up_) return;

  const Airtime expected = scale_airtime(frame_airtime_, arrival.size_bytes);
  const int sign = int{spacing > kOutlierFactor * expected + kTimestampResolution} -
                   int{expected > kOutlierFactor * (spacing + kTimestampResolution)};
  const bool has_rate_changed = std::exchange(outlier_sign_, sign) == sign && sign != 0;
  if (has_rate_changed) {
    samples_.clear();
    sum_ = {};
    outlier_sign_ = 0;
  }
  sum_ = {sum_.spacing + spacing, sum_.airtime_bytes + arrival.size_bytes + kFrameOverheadBytes};
  if (!has_rate_changed && sum_.spacing < kSampleDuration && sum_.airtime_bytes < kSampleBytes) return;
  add_sample(std::exchange(sum_, {}));
  frame_airtime_ = std::max(frame_airtime_, kMinFrameAirtime);
}

void AirtimeEstimator::add_train_probe(const Arrival& arrival) {
  const Duration spacing = arrival.time - std::exchange(arrival_time_, arrival.time);
  outlier_sign_ = 0;
  if (arrival.is_consecutive) {
    add_sample({spacing, arrival.size_bytes + kFrameOverheadBytes});
  } else {
    samples_.clear();
  }
}

void AirtimeEstimator::add_sample(const Sum& sum) {
  if (samples_.size() == kSampleCount) samples_.erase(samples_.begin());
  samples_.push_back(Airtime{sum.spacing} * kMaxFrameAirtimeBytes / sum.airtime_bytes);
  has_new_sample_ = true;
  auto sorted = samples_;
  std::ranges::sort(sorted);
  const auto end = std::ranges::upper_bound(sorted, kMaxSampleRatio * sorted[sorted.size() / 4], std::less{});
  frame_airtime_ = std::accumulate(sorted.begin(), end, Airtime{}) / (end - sorted.begin());
}

}  // namespace ridgeline
