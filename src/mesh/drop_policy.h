#pragma once

#include "mesh/packet_queue.h"

namespace ridgeline {

// Bounds a relay's queue by dropping the video with the lowest bid. The losses then fall on the few blocks that cameras
// would shed first, instead of spoiling every block.
class DropPolicy {
 public:
  // Removes and returns the packet to drop, or returns null.
  PacketPointer take_excess_packet(MonotonicTime now, PacketQueue& queue, Duration queue_delay) {
    const Packet* const packet = queue_delay > kMaxNormalDelay ? queue.find_lowest_bid() : nullptr;
    return packet && must_drop(now, packet->header.priority, queue_delay) ? queue.remove(*packet) : nullptr;
  }

 private:
  static constexpr Duration kMaxNormalDelay = 200ms;
  static constexpr Duration kMaxWatchedDelay = 300ms;
  // A queue that has just become long probably follows a fade or a failure, and will drain.
  static constexpr Duration kTransientDuration = 500ms;
  static constexpr Duration kTransientTolerance = 120ms;

  bool must_drop(MonotonicTime now, Priority priority, Duration queue_delay) {
    const Duration excess = queue_delay - (priority == Priority::kWatched ? kMaxWatchedDelay : kMaxNormalDelay);
    if (excess <= 0ms) return false;
    if (now - last_excess_time_ > kTransientDuration) excess_since_ = now;
    last_excess_time_ = now;
    return excess > kTransientTolerance || now - excess_since_ > kTransientDuration;
  }

  MonotonicTime excess_since_ = kDistantPast;
  MonotonicTime last_excess_time_ = kDistantPast;
};

}  // namespace ridgeline
