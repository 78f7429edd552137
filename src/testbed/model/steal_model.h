#pragma once

#include <array>
#include <cmath>

#include "core/units.h"
#include "testbed/model/seeds.h"

namespace ridgeline {

// The time that a hypervisor gives to other guests.
struct StealSettings {
  // In [0, 1).
  double share = 0;
  // A stall's length is log-uniform between these.
  std::array<Duration, 2> burst{50ms, 1s};
};

// When one node's host stalls. The intervals between stalls are exponential.
class StealModel {
 public:
  StealModel(std::uint64_t scenario_seed, NodeId id)
      : random_(derive_seed(derive_seed(scenario_seed, SeedStream::kSteal), id)) {}

  // Returns the end of the stall at `now`, which must not decrease, or an earlier time if the host runs.
  Duration find_stall_end(Duration now, const StealSettings& settings) {
    if (settings.share == 0) return end_time_ = kInactive;
    if (end_time_ == kInactive) end_time_ = now;
    const double min_s = to_seconds(settings.burst[0]);
    const double max_s = to_seconds(settings.burst[1]);
    const double mean_s = max_s > min_s ? (max_s - min_s) / std::log(max_s / min_s) : min_s;
    while (end_time_ <= now) {
      start_time_ = end_time_ - from_seconds(mean_s * (1 / settings.share - 1) * std::log1p(-random_.draw_unit()));
      end_time_ = start_time_ + from_seconds(min_s * std::pow(max_s / min_s, random_.draw_unit()));
    }
    return now >= start_time_ ? end_time_ : kInactive;
  }

 private:
  static constexpr Duration kInactive = Duration::min();

  Random random_;
  // Of the current or the next stall.
  Duration start_time_{};
  Duration end_time_ = kInactive;
};

}  // namespace ridgeline
