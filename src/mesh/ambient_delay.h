#pragma once

#include "core/units.h"

namespace ridgeline {

// Estimates the delay that a node's own frames cannot have caused: jitter, another program's queue in the radio, or a
// rise of a link's base delay. Sending less would not shorten it, so the Pacer must not take it for a queue.
class AmbientDelay {
 public:
  struct Sample {
    // Beyond the link's base delay, and the part of that which the Pacer did not predict.
    Duration excess_delay{};
    Duration prediction_error{};
    // The least and the most of the node's own bytes that can have been in the radio, including the frame.
    std::uint64_t min_queued_bytes = 0;
    std::uint64_t max_queued_bytes = 0;
    // Since boot, as far as is known.
    std::uint64_t departed_bytes = 0;
    // The Pacer's rate, and whether it was holding packets back.
    double bytes_per_second = 0;
    bool was_limited = false;
  };

  void add_sample(MonotonicTime now, const Sample& sample);
  // 0 unless the delay is longer than a radio's ordinary channel access, which does cost capacity.
  [[nodiscard]] Duration get_delay() const;

 private:
  void raise_estimate(Duration delay, Duration max_estimate);
  // Each returns 0 if `sample` is no evidence of such a delay.
  Duration measure_jitter(MonotonicTime now, const Sample& sample);
  Duration measure_short_burst_jitter(MonotonicTime now, const Sample& sample);
  Duration measure_standing_delay(MonotonicTime now, const Sample& sample);

  Duration estimate_{};
  MonotonicTime sample_time_ = kDistantPast;
  // Of the recent samples with few queued bytes, that with the largest error.
  Sample peak_;
  MonotonicTime peak_time_ = kDistantPast;
  // The same for short bursts.
  Sample short_peak_;
  MonotonicTime short_peak_time_ = kDistantPast;
  // When a short burst last showed jitter.
  MonotonicTime jitter_time_ = kDistantPast;
  // The time and the departed bytes at the start of the present window.
  MonotonicTime window_time_ = kDistantPast;
  std::uint64_t window_bytes_ = 0;
  // The best recent throughput of a window since the standing delay began.
  double standing_bytes_per_second_ = 0;
  // The least excess delay in the present window, and in the one before.
  Duration min_delay_{};
  Duration previous_min_delay_{};
};

}  // namespace ridgeline
