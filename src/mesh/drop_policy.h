#pragma once

#include "wire/radio_frame.h"

namespace ridgeline {

// Bounds a relay's queue by dropping arriving video, lowest priority first, so that what matters most stays on time.
class DropPolicy {
 public:
  bool must_drop(MonotonicTime now, const PacketHeader& header, Duration queue_delay) {
    if (header.kind > PacketKind::kBackfill || header.priority == Priority::kEssential) return false;
    const Duration excess = queue_delay - (header.priority == Priority::kWatched ? kMaxWatchedDelay : kMaxNormalDelay);
    if (excess <= 0ms) return false;
    if (now - last_excess_time_ > kTransientDuration) excess_since_ = now;
    last_excess_time_ = now;
    return excess > kTransientTolerance || now - excess_since_ > kTransientDuration;
  }

 private:
  static constexpr Duration kMaxNormalDelay = 200ms;
  static constexpr Duration kMaxWatchedDelay = 300ms;
  // A queue that has just become long probably follows a fade or a failure, and will drain.
  static constexpr Duration kTransientDuration = 500ms;
  static constexpr Duration kTransientTolerance = 120ms;

  MonotonicTime excess_since_ = kDistantPast;
  MonotonicTime last_excess_time_ = kDistantPast;
};

}  // namespace ridgeline
