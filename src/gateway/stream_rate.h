#pragma once

#include "core/block.h"

namespace ridgeline {

// A stream's mean rate over its last few GOPs.
class StreamRate {
 public:
  void add_block(MonotonicTime now, const Block& block) {
    const double duration_s = to_seconds(block.header.duration);
    const double decay = std::max(1 - duration_s / kTimeConstantS, 0.0);
    size_bytes_ = decay * size_bytes_ + static_cast<double>(block.media.size());
    duration_s_ = decay * duration_s_ + duration_s;
    end_time_ = now + block.header.duration + kTimeout;
  }

  // In bytes per second. Zero once the stream has stopped.
  [[nodiscard]] double get_rate(MonotonicTime now) const {
    return now < end_time_ && duration_s_ > 0 ? size_bytes_ / duration_s_ : 0;
  }

 private:
  static constexpr double kTimeConstantS = 6;
  static constexpr Duration kTimeout = 1s;

  double size_bytes_ = 0;
  double duration_s_ = 0;
  MonotonicTime end_time_ = kDistantPast;
};

}  // namespace ridgeline
