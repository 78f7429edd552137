#pragma once

#include <algorithm>
#include <cmath>
#include <utility>

#include "core/units.h"

namespace ridgeline {

// Smooths a node's queueing delay, its wait for the CPU, and the share of time that its radio is busy.
class LoadMeter {
 public:
  // `socket_delay` is the longest wait of a frame since the last sample.
  void add_sample(MonotonicTime now, Duration socket_delay, Duration queue_delay, double utilization) {
    const double elapsed_s = to_seconds(now - std::exchange(sample_time_, now));
    const double window_s = elapsed_s + to_seconds(kSmoothingTime);
    // A sample after a long sleep says nothing about that sleep.
    const Duration delay = std::min(std::exchange(queue_delay_, queue_delay), queue_delay);
    price_s_ += (to_seconds(delay) - price_s_) * elapsed_s / window_s;
    // A wait in the socket does describe the time before it, for as long as it lasted.
    const Duration max_delay = std::clamp(kMaxSocketDelayGrowth * std::exchange(previous_socket_delay_, socket_delay),
                                          kFreeSocketDelay, kMaxSocketDelay);
    const double socket_s = to_seconds(std::clamp(socket_delay, 0us, max_delay));
    socket_delay_s_ += (socket_s * std::min(socket_s, elapsed_s) - socket_delay_s_ * elapsed_s) /
                       (elapsed_s + to_seconds(kSocketSmoothingTime));
    utilization_ = std::min(utilization, 1.0);
    mean_utilization_ = std::lerp(mean_utilization_, utilization_, elapsed_s / (elapsed_s + kUtilizationMemorySeconds));
  }

  // The node's price is its smoothed delay. The queue itself integrates any excess load, so no controller needs to, and
  // the price falls as soon as the queue drains. An idle hop adds nothing to a route's price.
  [[nodiscard]] Duration get_price() const { return from_seconds(price_s_); }
  // The smoothed wait in the socket, beyond that of a node that keeps up.
  [[nodiscard]] Duration get_cpu_delay() const {
    const Duration delay = from_seconds(socket_delay_s_);
    return std::max(0us, std::min(kExcessDelayGain * (delay - kFreeSocketDelay), delay - kMaxTickInterval));
  }
  [[nodiscard]] double get_utilization() const { return utilization_; }
  // Without the burst that drains the backlog of a fade.
  [[nodiscard]] double get_lasting_utilization() const { return std::min(utilization_, mean_utilization_); }

 private:
  // Longer than the burst of a keyframe.
  static constexpr Duration kSmoothingTime = 120ms;
  static constexpr double kUtilizationMemorySeconds = 1;
  // Cameras may send as rarely as once per block.
  static constexpr Duration kSocketSmoothingTime = 500ms;
  // A node that waits less still keeps up, in larger batches. The responses to a CPU delay cost more than such waits do
  // (journal/cpu-shortage.md).
  static constexpr Duration kFreeSocketDelay = 16ms;
  // A longer wait soon counts in full, less the runtime's tick, or cameras would shed too little for a starved relay.
  static constexpr int kExcessDelayGain = 4;
  static constexpr Duration kMaxTickInterval = 4ms;
  // A backlog grows from poll to poll. A wait that grows by a larger factor is a pause of the process, such as steal
  // time, which says nothing about its load.
  static constexpr int kMaxSocketDelayGrowth = 8;
  static constexpr Duration kMaxSocketDelay = 300ms;

  double price_s_ = 0;
  double socket_delay_s_ = 0;
  double utilization_ = 0;
  double mean_utilization_ = 0;
  Duration queue_delay_{};
  Duration previous_socket_delay_{};
  MonotonicTime sample_time_ = kDistantPast;
};

}  // namespace ridgeline
