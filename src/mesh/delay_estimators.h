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

 private:
  // The base of a busy link follows 100 ppm, since more would hide a standing queue, and its windows make up the rest.
  static constexpr int kInverseTypicalDrift = 10'000;
  // An idle link has too few samples for that. Its clocks may each be off by 200 ppm, and NTP slews by 500 ppm.
  static constexpr int kInverseMaxDrift = 1000;
  static constexpr Duration kMaxBusyInterval = 200ms;
  // A rise of the base delay, as after a change of modulation, passes for a queue for one to two windows.
  static constexpr Duration kWindow = 5s;
  static constexpr int kMinSampleCount = 16;

  Duration previous_min_{};
  Duration current_min_{};
  MonotonicTime window_time_;
  MonotonicTime drift_time_;
  int sample_count_ = 0;
};

// The ambient delay: the wait in a radio that sending less would not shorten, such as jitter or another program's
// queue.
class UnloadedWaitFilter {
 public:
  // A frame is unloaded if none of the node's own was in flight before it.
  void add_sample(Duration wait, bool is_unloaded) {
    peak_ = std::max(wait, peak_ - peak_ / kPeakSampleCount);
    if (!is_unloaded) return;
    const Duration difference = std::min(wait, kMaxWait) - mean_;
    deviation_ += (std::chrono::abs(difference) - deviation_) / 4;
    mean_ += difference / 8;
  }

  // Covers most unloaded frames, and is at most the longest recent wait of any frame.
  [[nodiscard]] Duration get_delay() const { return std::min(mean_ + 2 * deviation_, peak_); }

 private:
  static constexpr Duration kMaxWait = 500ms;
  static constexpr int kPeakSampleCount = 16;

  Duration mean_{};
  Duration deviation_{};
  Duration peak_{};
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

  [[nodiscard]] Duration get_variation() const { return variation_; }
  [[nodiscard]] Duration get_timeout(int variation_gain) const {
    return smoothed_ + std::max(variation_gain * variation_, kTimerGranularity);
  }

 private:
  // The grid on which relays wake.
  static constexpr Duration kTimerGranularity = 2ms;

  bool has_sample_ = false;
  Duration smoothed_ = 30ms;
  Duration variation_{};
};

}  // namespace ridgeline
