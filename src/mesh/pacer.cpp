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
// A rate is far too low if it has not fallen for this long, and this many frames in a row took half the predicted time.
// It then rises by up to half with each sample.
constexpr Duration kFastIncreaseDelay = 500ms;
constexpr int kFastIncreaseSampleCount = 4;
// Only frames give samples, so a model that lets none leave would never be corrected.
constexpr Duration kMaxBlockedTime = 250ms;
// After an overflow, batches stay as short as possible for this long.
constexpr Duration kOverflowMemory = 30s;
constexpr double kOverflowRateGain = 0.97;
// A short queue overflows before its delay stops the increase, so for this long, doubling takes as long.
constexpr Duration kOverflowIncreaseTime = 2s;

std::chrono::nanoseconds compute_exact_airtime(std::uint64_t airtime_bytes, double bytes_per_second) {
  return std::chrono::nanoseconds{
      static_cast<std::int64_t>(static_cast<double>(airtime_bytes) * 1e9 / bytes_per_second)};
}

}  // namespace

Pacer::Pacer(std::optional<DataRate> max_rate)
    : max_bytes_per_second_(max_rate ? static_cast<double>(max_rate->bits_per_second) / 8 : kUnlimitedBytesPerSecond),
      bytes_per_second_(max_rate ? max_bytes_per_second_ : kInitialBytesPerSecond) {}

Duration Pacer::compute_airtime(std::size_t airtime_bytes) const {
  return std::chrono::duration_cast<Duration>(compute_exact_airtime(airtime_bytes, bytes_per_second_));
}

Duration Pacer::compute_batch_interval() const {
  if (begin_time_ - overflow_time_ < kOverflowMemory) return 0us;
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
  discard_stale_backlog(now);
  due_time_ = kNever;
  begin_time_ = now;
}

void Pacer::discard_stale_backlog(MonotonicTime now) {
  const bool is_blocked = get_backlog(now) >= (due_time_ == kNever ? kMaxBlockedTime : max_backlog_);
  if (is_blocked && now - room_time_ < kMaxBlockedTime) return;
  room_time_ = now;
  if (is_blocked) idle_time_ = min_idle_time_;
}

MonotonicTime Pacer::defer_packets(MonotonicTime now) {
  has_deferred_since_sample_ = true;
  due_time_ =
      std::max({now, batch_time_, std::min(now + get_backlog(now) - backlog_reserve_, room_time_ + kMaxBlockedTime)});
  return due_time_;
}

Pacer::Prediction Pacer::record_frame(MonotonicTime now, std::size_t size_bytes) {
  const std::uint64_t airtime_bytes = size_bytes + kFrameOverheadBytes;
  const Nanoseconds airtime = compute_exact_airtime(airtime_bytes, bytes_per_second_);
  idle_time_ = std::max<decltype(idle_time_)>(idle_time_, now) + airtime;
  total_airtime_ += airtime;
  total_bytes_ += airtime_bytes;
  min_idle_time_ =
      std::max<decltype(idle_time_)>(min_idle_time_, now) + compute_exact_airtime(airtime_bytes, max_bytes_per_second_);
  batch_bytes_ = (std::exchange(send_time_, now) == now ? batch_bytes_ : 0) + airtime_bytes;
  // Answers to probes leave between batches. If they postponed the next one, a steady stream of them would starve it.
  if (now == begin_time_) {
    batch_time_ = now + std::max(compute_batch_interval(), std::min(get_backlog(now) - kControlBacklog, kMaxCatchUp));
  }
  return {now,
          std::chrono::ceil<Duration>(idle_time_),
          total_airtime_,
          total_bytes_,
          batch_bytes_,
          total_bytes_ - sampled_bytes_};
}

Duration Pacer::add_delay_sample(MonotonicTime now, const Prediction& prediction, Duration excess_delay,
                                 bool is_base_settled) {
  if (const Duration lag = reordering_detector_.add_sample(prediction.send_time, excess_delay); lag > 0us) return lag;
  sampled_bytes_ = std::max(sampled_bytes_, prediction.total_bytes);

  const Duration prediction_error = prediction.send_time + excess_delay - prediction.departure_time;
  unpredicted_delay_ +=
      (std::clamp(prediction_error, 0us, kMaxBatchInterval) - unpredicted_delay_) / kUnpredictedDelaySampleCount;

  const Duration elapsed = now - std::exchange(sample_time_, now);
  const bool was_limited = std::exchange(has_deferred_since_sample_, false) || due_time_ != kNever;
  // The rate rises while it holds packets back for no queue, and whenever a frame leaves sooner than predicted.
  const Duration ambient_delay = get_ambient_delay();
  const bool is_early = excess_delay < (prediction.departure_time - prediction.send_time) / 2 + ambient_delay;
  early_count_ = is_early ? std::min(early_count_ + 1, kFastIncreaseSampleCount) : 0;
  if (prediction_error < (was_limited ? kIncreaseTolerance + ambient_delay : -kIncreaseTolerance))
    increase_rate(now, elapsed, now - prediction.send_time);
  const MonotonicTime departure_time = prediction.send_time + excess_delay - ambient_delay;
  const auto earliest_idle_time = departure_time - kDelayTolerance + (total_airtime_ - prediction.total_airtime);
  if (const Nanoseconds correction = earliest_idle_time - idle_time_; correction > 0ns) {
    idle_time_ = earliest_idle_time;
    total_correction_ += correction;
    decrease_rate(now, prediction.send_time, correction);
  }
  limit_rate(prediction, prediction.send_time + excess_delay);
  bytes_per_second_ = std::min(std::max(bytes_per_second_, kMinBytesPerSecond), max_bytes_per_second_);

  ambient_delay_.add_sample(now, {excess_delay, prediction_error, is_base_settled ? prediction.min_queued_bytes : 0,
                                  prediction.max_queued_bytes, sampled_bytes_, bytes_per_second_, was_limited});
  return 0us;
}

void Pacer::increase_rate(MonotonicTime now, Duration elapsed, Duration round_trip) {
  const bool is_fast = early_count_ == kFastIncreaseSampleCount && now - decrease_time_ > kFastIncreaseDelay;
  // A rate that rose faster than its effect is reported would overshoot many times over.
  const Duration increase_time =
      std::max({now - overflow_time_ < kOverflowIncreaseTime ? kOverflowIncreaseTime : kRateIncreaseTime,
                is_fast ? 0us : kRateIncreaseFrames * compute_airtime(kMaxFrameBytes), 2 * round_trip});
  bytes_per_second_ *=
      1 + to_seconds(std::min(elapsed, is_fast ? kRateIncreaseTime / 2 : kMaxCatchUp)) / to_seconds(increase_time);
}

void Pacer::record_overflow(MonotonicTime now) {
  overflow_time_ = decrease_time_ = now;
  bytes_per_second_ = std::min(bytes_per_second_, std::max(kOverflowRateGain * bytes_per_second_, kMinBytesPerSecond));
}

// A rate that is many times too high lengthens the round trip to seconds, so decrease_rate() alone would be too slow.
void Pacer::limit_rate(const Prediction& prediction, MonotonicTime departure_time) {
  if (departure_time <= busy_end_time_ || prediction.total_bytes <= busy_start_bytes_) return;
  const bool may_have_idled =
      prediction.send_time + kMinBusyOverlap + get_ambient_delay() > std::exchange(busy_end_time_, departure_time);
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
  decrease_time_ = now;
  if (send_time > round_time_) {
    round_time_ = now;
    round_correction_ = 0ns;
  }
  const Nanoseconds step = std::min(correction, kMaxRoundCorrection - round_correction_);
  round_correction_ += step;
  bytes_per_second_ /= 1 + std::chrono::duration<double>(step) / kRateDecreaseTime;
}

}  // namespace ridgeline
