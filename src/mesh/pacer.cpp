#include "mesh/pacer.h"

#include <algorithm>
#include <utility>

#include "core/radio.h"

namespace ridgeline {
namespace {

// Without a configured limit, the rate starts at that of a common outdoor radio. Any start converges within a second.
constexpr double kInitialBytesPerSecond = 50e6 / 8;
constexpr double kMinBytesPerSecond = 50e3 / 8;
constexpr double kUnlimitedBytesPerSecond = 10e9 / 8;
// The jitter of a scheduled radio, which must not pass for a queue.
constexpr Duration kDelayTolerance = 4ms;
constexpr Duration kIncreaseTolerance = 3ms;
// A correction of the first duration halves the rate, and sending for the second without room doubles it. Their ratio
// leaves the rate about a third too high at saturation, so that the radio never idles and the corrections do the rest.
constexpr Duration kRateDecreaseTime = 100ms;
constexpr Duration kRateIncreaseTime = 150ms;
// On a slow radio the acks take longer than that, so doubling takes at least the airtime of this many frames.
constexpr int kRateIncreaseFrames = 60;
// Per round trip. More is a stall, such as a fade that the radio retries through, and says no more about the rate.
constexpr Duration kMaxRoundCorrection = 50ms;
// The least that the radio still holds when the next batch is due, and the least that a full batch adds.
constexpr Duration kMinBacklogReserve = 2ms;
// The reserve covers the latest recent wake-up, and shrinks by this fraction of the elapsed time.
constexpr int kInverseReserveDecay = 100;
// The rate is at most this multiple of what the radio has delivered during kMinBusyTime without idling.
constexpr double kMaxDeliveryRateGain = 2;
constexpr Duration kMinBusyTime = 100ms;
// A frame that was sent this long before an earlier one departed has queued behind it, whatever the jitter.
constexpr Duration kMinBusyOverlap = 20ms;
// Longer batches add more delay than the airtime that they save removes.
constexpr Duration kMaxBatchInterval = 16ms;
// The interval is this multiple of the unpredicted delay beyond the jitter, which batches would not reduce.
constexpr int kBatchGain = 5;
constexpr Duration kMeanJitter = 2500us;
// Beyond this backlog, acks and probes wait too, and so merge. Otherwise they alone can saturate a gateway's radio.
constexpr Duration kControlBacklog = 10ms;
constexpr int kUnpredictedDelaySampleCount = 16;
// Bounds the part of a stall that is made up for in one step.
constexpr Duration kMaxCatchUp = 25ms;

}  // namespace

Pacer::Pacer(std::optional<DataRate> max_rate)
    : max_bytes_per_second_(max_rate ? static_cast<double>(max_rate->bits_per_second) / 8 : kUnlimitedBytesPerSecond),
      bytes_per_second_(max_rate ? max_bytes_per_second_ : kInitialBytesPerSecond) {}

Pacer::Nanoseconds Pacer::compute_exact_airtime(std::uint64_t airtime_bytes) const {
  return Nanoseconds{static_cast<std::int64_t>(static_cast<double>(airtime_bytes) * 1e9 / bytes_per_second_)};
}

Duration Pacer::compute_airtime(std::size_t airtime_bytes) const {
  return std::chrono::duration_cast<Duration>(compute_exact_airtime(airtime_bytes));
}

Duration Pacer::compute_batch_interval() const {
  return std::clamp(kBatchGain * (unpredicted_delay_ - kMeanJitter), 0us, kMaxBatchInterval);
}

Duration Pacer::get_backlog(MonotonicTime now) const {
  return std::max(0us, std::chrono::ceil<Duration>(idle_time_) - now);
}

void Pacer::begin_batch(MonotonicTime now) {
  // A node that is short of CPU time wakes late, and its radio must not idle meanwhile.
  const Duration lateness = due_time_ < now ? std::min(now - due_time_, kMaxCatchUp) : 0us;
  backlog_reserve_ =
      std::max({kMinBacklogReserve, lateness, backlog_reserve_ - (now - begin_time_) / kInverseReserveDecay});
  max_backlog_ = backlog_reserve_ + std::max(compute_batch_interval(), kMinBacklogReserve);
  due_time_ = kNever;
  begin_time_ = now;
}

MonotonicTime Pacer::defer_packets(MonotonicTime now) {
  has_deferred_since_sample_ = true;
  due_time_ = std::max({now, batch_time_, now + get_backlog(now) - backlog_reserve_});
  return due_time_;
}

Pacer::Prediction Pacer::record_frame(MonotonicTime now, std::size_t size_bytes) {
  const Nanoseconds airtime = compute_exact_airtime(size_bytes + kFrameOverheadBytes);
  idle_time_ = std::max<decltype(idle_time_)>(idle_time_, now) + airtime;
  total_airtime_ += airtime;
  total_bytes_ += size_bytes + kFrameOverheadBytes;
  // Answers to probes leave between batches. If they postponed the next one, a steady stream of them would starve it.
  if (now == begin_time_) {
    batch_time_ = now + std::max(compute_batch_interval(), std::min(get_backlog(now) - kControlBacklog, kMaxCatchUp));
  }
  return {now, std::chrono::ceil<Duration>(idle_time_), total_airtime_, total_bytes_};
}

void Pacer::add_delay_sample(MonotonicTime now, const Prediction& prediction, Duration excess_delay) {
  const Duration prediction_error = prediction.send_time + excess_delay - prediction.departure_time;
  unpredicted_delay_ +=
      (std::clamp(prediction_error, 0us, kMaxBatchInterval) - unpredicted_delay_) / kUnpredictedDelaySampleCount;

  const Duration elapsed = std::min(now - std::exchange(sample_time_, now), kMaxCatchUp);
  const bool was_limited = std::exchange(has_deferred_since_sample_, false) || due_time_ != kNever;
  // The rate rises while it holds packets back for no queue, and whenever a frame leaves sooner than predicted.
  if (prediction_error < (was_limited ? kIncreaseTolerance : -kIncreaseTolerance)) {
    const Duration increase_time = std::max(kRateIncreaseTime, kRateIncreaseFrames * compute_airtime(kMaxFrameBytes));
    bytes_per_second_ *= 1 + to_seconds(elapsed) / to_seconds(increase_time);
  }
  const auto earliest_idle_time =
      prediction.send_time + excess_delay - kDelayTolerance + (total_airtime_ - prediction.total_airtime);
  if (const Nanoseconds correction = earliest_idle_time - idle_time_; correction > 0ns) {
    idle_time_ = earliest_idle_time;
    total_correction_ += correction;
    decrease_rate(now, prediction.send_time, correction);
  }
  limit_rate(prediction, prediction.send_time + excess_delay);
  bytes_per_second_ = std::min(std::max(bytes_per_second_, kMinBytesPerSecond), max_bytes_per_second_);
}

// A rate that is many times too high lengthens the round trip to seconds, so decrease_rate() alone would be too slow.
void Pacer::limit_rate(const Prediction& prediction, MonotonicTime departure_time) {
  if (departure_time <= busy_end_time_ || prediction.total_bytes <= busy_start_bytes_) return;
  const bool may_have_idled = prediction.send_time + kMinBusyOverlap > std::exchange(busy_end_time_, departure_time);
  if (!may_have_idled) {
    const Duration busy_time = departure_time - busy_start_time_;
    if (busy_time < kMinBusyTime) return;
    const auto busy_bytes = static_cast<double>(prediction.total_bytes - busy_start_bytes_);
    bytes_per_second_ = std::min(bytes_per_second_, kMaxDeliveryRateGain * busy_bytes / to_seconds(busy_time));
  }
  busy_start_time_ = departure_time;
  busy_start_bytes_ = prediction.total_bytes;
}

void Pacer::decrease_rate(MonotonicTime now, MonotonicTime send_time, Nanoseconds correction) {
  if (send_time > round_time_) {
    round_time_ = now;
    round_correction_ = 0ns;
  }
  const Nanoseconds step = std::min(correction, kMaxRoundCorrection - round_correction_);
  round_correction_ += step;
  bytes_per_second_ /= 1 + std::chrono::duration<double>(step) / kRateDecreaseTime;
}

}  // namespace ridgeline
