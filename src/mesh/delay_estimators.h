#pragma once

#include <algorithm>
#include <utility>

#include "core/units.h"

namespace ridgeline {

// Separates a link's queueing delay from its propagation delay and the offset between the two clocks, by subtracting
// the least recent sample, as in LEDBAT (RFC 6817).
class BaseDelayFilter {
 public:
  // `one_way_delay` may include any constant offset. Returns its excess over the base.
  Duration add_sample(MonotonicTime now, Duration one_way_delay) {
    if (sample_count_ == 0) {
      window_time_ = now;
      previous_min_ = current_min_ = one_way_delay;
    } else {
      // Only whole microseconds are added, so the rest of the time is kept for the next sample.
      const Duration elapsed = now - drift_time_;
      const Duration drift =
          elapsed / kInverseTypicalDrift + std::max(0us, elapsed - kMaxBusyInterval) / kInverseMaxDrift;
      run_length_ = elapsed > kMaxRunInterval ? 0 : std::min(run_length_ + 1, kMinSampleCount);
      previous_min_ += drift;
      current_min_ = std::min(current_min_ + drift, one_way_delay);
    }
    drift_time_ = sample_count_ == 0 ? now : now - (now - drift_time_) % kInverseTypicalDrift;
    if (++sample_count_ > kMinSampleCount && now - window_time_ > kWindow) {
      previous_min_ = std::exchange(current_min_, one_way_delay);
      window_time_ = now;
      sample_count_ = 1;
    }
    return one_way_delay - std::min(previous_min_, current_min_);
  }

  [[nodiscard]] Duration get_base() const { return std::min(previous_min_, current_min_); }
  // With few recent samples, the base may include a queue, and every excess is then too low.
  [[nodiscard]] bool is_settled() const { return run_length_ == kMinSampleCount; }

 private:
  // The base of a busy link follows 100 ppm, since more would hide a standing queue, and its windows make up the rest.
  static constexpr int kInverseTypicalDrift = 10'000;
  // An idle link has too few samples for that. Its clocks may each be off by 200 ppm, and NTP slews by 500 ppm.
  static constexpr int kInverseMaxDrift = 1000;
  static constexpr Duration kMaxBusyInterval = 200ms;
  // A rise of the base delay, as after a change of modulation, passes for a queue for one to two windows.
  static constexpr Duration kWindow = 5s;
  static constexpr int kMinSampleCount = 16;
  static constexpr Duration kMaxRunInterval = 1s;

  Duration previous_min_{};
  Duration current_min_{};
  MonotonicTime window_time_;
  MonotonicTime drift_time_;
  int sample_count_ = 0;
  // The samples since the link was last idle for kMaxRunInterval.
  int run_length_ = 0;
};

// The part of a link's round trip that is spent in lasting queues: those of both radios, and the neighbor's socket.
class StandingDelayFilter {
 public:
  // `excess_delay` is beyond the least round trip. The lesser of two samples counts, since one may be a stall.
  void add_sample(MonotonicTime now, Duration excess_delay) {
    const Duration delay = std::min({excess_delay, std::exchange(previous_delay_, excess_delay), kMaxDelay});
    delay_ += (delay - delay_) / 4;
    sample_time_ = now;
  }
  void expire_samples(MonotonicTime now) {
    if (now - sample_time_ > kLifetime) *this = {};
  }

  [[nodiscard]] Duration get_delay() const { return delay_; }

 private:
  static constexpr Duration kMaxDelay = 1s;
  static constexpr Duration kLifetime = 5s;

  Duration delay_{};
  Duration previous_delay_{};
  MonotonicTime sample_time_ = kDistantPast;
};

// The smoothed round-trip time and probe timeout of RFC 9002, sections 5.3 and 6.2.
class RoundTripEstimator {
 public:
  void add_sample(Duration round_trip) {
    if (!std::exchange(has_sample_, true)) {
      smoothed_ = round_trip;
      variation_ = round_trip / 2;
    }
    variation_ += (std::chrono::abs(smoothed_ - round_trip) - variation_) / 4;
    smoothed_ += (round_trip - smoothed_) / 8;
  }

  [[nodiscard]] Duration get_timeout() const {
    return smoothed_ + std::max(kVariationGain * variation_, kTimerGranularity);
  }

 private:
  static constexpr int kVariationGain = 4;
  // The grid on which relays wake.
  static constexpr Duration kTimerGranularity = 2ms;

  bool has_sample_ = false;
  Duration smoothed_ = 30ms;
  Duration variation_{};
};

}  // namespace ridgeline
