#include "mesh/ambient_delay.h"

#include <algorithm>
#include <utility>

#include "core/radio.h"

namespace ridgeline {
namespace {

constexpr Duration kMinDelay = 16ms;
// A link whose delay is longer goes down anyway.
constexpr Duration kMaxEstimate = 500ms;
// Samples rarely reach the bound of a random delay, and the queue of a TCP sender varies by as much.
constexpr double kMarginGain = 1.5;
constexpr Duration kDecayTime = 4s;
constexpr Duration kSaturatedDecayTime = 300ms;
constexpr Duration kPeakLifetime = 600ms;
constexpr Duration kWindow = 300ms;
// Per window.
constexpr double kThroughputDecay = 0.95;
constexpr std::uint64_t kFrameBytes = kMaxFrameBytes + kFrameOverheadBytes;
// A misjudged wait behind so few bytes costs little: the Pacer then tolerates a queue of that size.
constexpr std::uint64_t kNegligibleBytes = 2 * kFrameBytes;
// A radio that stalls, as it does to retry through a fade, looks like jitter but does lose capacity. So a delay counts
// only once it has throttled the node to a low rate and a few frames in flight.
constexpr double kMaxThrottledBytesPerSecond = 10e6 / 8;
constexpr std::uint64_t kMaxThrottledBytes = 16 * kFrameBytes;
// A wrong estimate lengthens the radio's queue by at most this, at the rate at which it was made.
constexpr double kMaxToleratedBytes = 32 * kFrameBytes;
// The same once an ambient delay is known. It then grows with the load, since a link keeps its order.
constexpr double kMaxKnownToleratedBytes = 256 * kFrameBytes;
constexpr std::uint64_t kMaxShortBurstBytes = 10 * kFrameBytes;
constexpr Duration kShortPeakLifetime = 1s;
// A radio's own retries and its receptions lengthen a burst by at most this factor.
constexpr int kMaxStallGain = 4;
// The error of a link's base delay.
constexpr Duration kBaseError = 1ms;

// Of `size_bytes`, at the least rate that explains `sample`. Requires sample.min_queued_bytes > hidden_bytes.
Duration compute_max_airtime(std::uint64_t size_bytes, const AmbientDelay::Sample& sample, std::uint64_t hidden_bytes) {
  return from_seconds(to_seconds(sample.excess_delay + kBaseError) * static_cast<double>(size_bytes) /
                      static_cast<double>(sample.min_queued_bytes - hidden_bytes));
}

}  // namespace

void AmbientDelay::add_sample(MonotonicTime now, const Sample& sample) {
  const double elapsed_s = to_seconds(now - std::exchange(sample_time_, now));
  // A saturated radio's queue fills up to the estimate, and so is no evidence for it, unless jitter is proven.
  const bool is_saturated =
      sample.was_limited && sample.prediction_error > estimate_ && now - jitter_time_ > kDecayTime;
  const Duration decay_time = is_saturated ? kSaturatedDecayTime : kDecayTime;
  const Duration decayed = from_seconds(to_seconds(estimate_) / (1 + elapsed_s / to_seconds(decay_time)));
  const Duration confirmed = is_saturated ? 0us : from_seconds(kMarginGain * to_seconds(sample.prediction_error));
  estimate_ = std::clamp(confirmed, decayed, std::max(decayed, estimate_));

  if (const Duration jitter = measure_short_burst_jitter(now, sample); jitter > 0us) {
    jitter_time_ = now;
    raise_estimate(jitter, kMaxEstimate);
  }
  const Duration delay = std::max(measure_jitter(now, sample), measure_standing_delay(now, sample));
  if (get_delay() > 0us) {
    raise_estimate(delay, from_seconds(kMaxKnownToleratedBytes / sample.bytes_per_second));
  } else if (sample.bytes_per_second <= kMaxThrottledBytesPerSecond) {
    raise_estimate(delay, from_seconds(kMaxToleratedBytes / sample.bytes_per_second));
  }
}

void AmbientDelay::raise_estimate(Duration delay, Duration max_estimate) {
  estimate_ =
      std::clamp(std::min(from_seconds(kMarginGain * to_seconds(delay)), max_estimate), estimate_, kMaxEstimate);
}

// A stall delays a frame by a multiple of the airtime ahead of it. A few frames that take far longer show jitter,
// however busy the node is.
Duration AmbientDelay::measure_short_burst_jitter(MonotonicTime now, const Sample& sample) {
  if (now - short_peak_time_ > kShortPeakLifetime) short_peak_ = {};
  if (sample.max_queued_bytes <= kMaxShortBurstBytes && sample.prediction_error > short_peak_.prediction_error) {
    short_peak_ = sample;
    short_peak_time_ = now;
  }
  if (sample.min_queued_bytes <= kFrameBytes) return 0us;
  const Duration max_airtime = compute_max_airtime(short_peak_.max_queued_bytes, sample, kFrameBytes);
  return short_peak_.excess_delay - kMaxStallGain * max_airtime > kMinDelay ? short_peak_.excess_delay : 0us;
}

// A later frame shows that the radio is too fast to explain the peak's delay. An earlier one would not, because the
// radio may have slowed since.
Duration AmbientDelay::measure_jitter(MonotonicTime now, const Sample& sample) {
  if (now - peak_time_ > kPeakLifetime) peak_ = {};
  if (sample.max_queued_bytes <= kMaxThrottledBytes && sample.prediction_error > peak_.prediction_error) {
    peak_ = sample;
    peak_time_ = now;
  }
  // The base delay may include the airtime of one frame.
  const std::uint64_t hidden_bytes = peak_.max_queued_bytes <= kNegligibleBytes ? 0 : kFrameBytes;
  if (sample.min_queued_bytes <= hidden_bytes) return 0us;
  return peak_.excess_delay - compute_max_airtime(peak_.max_queued_bytes, sample, hidden_bytes);
}

// No frame is faster, although the radio has carried more during the same delay than the node now has in flight.
Duration AmbientDelay::measure_standing_delay(MonotonicTime now, const Sample& sample) {
  min_delay_ = std::min(min_delay_, sample.excess_delay);
  if (now - window_time_ > kWindow) {
    const double bytes_per_second =
        static_cast<double>(sample.departed_bytes - window_bytes_) / to_seconds(now - window_time_);
    standing_bytes_per_second_ = std::max(kThroughputDecay * standing_bytes_per_second_, bytes_per_second);
    previous_min_delay_ = std::exchange(min_delay_, sample.excess_delay);
    window_time_ = now;
    window_bytes_ = sample.departed_bytes;
  }
  const Duration standing_delay = std::min(previous_min_delay_, min_delay_);
  if (standing_delay < kMinDelay) standing_bytes_per_second_ = 0;
  if (standing_bytes_per_second_ < 1 || sample.max_queued_bytes > kMaxThrottledBytes) return 0us;
  const Duration own_delay = from_seconds(static_cast<double>(sample.max_queued_bytes) / standing_bytes_per_second_);
  // That throughput is only a lower bound of the rate, so a delay that it does not explain is mostly ambient.
  return own_delay * 3 / 2 < standing_delay ? standing_delay : 0us;
}

Duration AmbientDelay::get_delay() const { return estimate_ > kMarginGain * kMinDelay ? estimate_ : 0us; }

}  // namespace ridgeline
