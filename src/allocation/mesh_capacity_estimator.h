#pragma once

#include <limits>
#include <vector>

#include "core/units.h"

namespace ridgeline {

// Long enough that a bottleneck stays busy between the turns of its cameras.
inline constexpr Duration kTargetQueueDelay = 200ms;

// Estimates how much live video the mesh around one gateway carries, from the queue delays that its cameras report.
// An overload measures the capacity, and a slow integrator then holds the queue at kTargetQueueDelay.
class MeshCapacityEstimator {
 public:
  // The rates are in bytes per second.
  struct Sample {
    double elapsed_s = 0;
    // One for each camera.
    std::vector<Duration> queue_delays;
    // With backfill, which yields its airtime to live video.
    double received_rate = 0;
    // The mean busy share of the gateway's neighbors.
    double last_hop_utilization = 0;
    // What the cameras send at the least and at the most.
    double min_demand = 0;
    double max_demand = 0;
  };

  void add_sample(Sample sample);
  // In bytes per second. Infinite while the mesh limits no camera.
  [[nodiscard]] double get_capacity() const { return efficiency_ * saturated_rate_; }

 private:
  // What arrived in the last overload.
  double saturated_rate_ = std::numeric_limits<double>::infinity();
  // The means of Sample::received_rate and last_hop_utilization while there is a queue.
  double busy_rate_ = 0;
  double busy_utilization_ = 0;
  // The integrator's state.
  double efficiency_ = 1;
  // The integral of the delay beyond the overload threshold, since it last exceeded that.
  double excess_s2_ = 0;
  bool is_overloaded_ = false;
  // Of the current overload.
  double peak_delay_s_ = 0;
};

}  // namespace ridgeline
