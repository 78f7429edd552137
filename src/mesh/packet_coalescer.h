#pragma once

#include <algorithm>
#include <utility>

#include "mesh/packet.h"

namespace ridgeline {

// Lets a few packets that nobody is waiting for join a busy relay's next aggregate. One of their own would cost
// wake-ups and an ack at every later hop.
class PacketCoalescer {
 public:
  void add_packet(MonotonicTime now, const Packet& packet) {
    const bool may_wait = !packet.is_urgent() && now - packet.origin_time < kMaxPacketAge &&
                          ++packet_count_ <= kMaxPacketCount && mean_interval_ < kMaxMeanInterval;
    deadline_ = std::min(deadline_, may_wait ? now + kMaxWait : now);
  }
  // Call when the queue has been sent.
  void record_empty_queue(MonotonicTime now) {
    if (std::exchange(deadline_, kNever) == kNever) return;
    packet_count_ = 0;
    mean_interval_ += (std::min(now - std::exchange(send_time_, now), kMaxInterval) - mean_interval_) / kSampleCount;
  }

  // When the queued packets must leave. kNever without any.
  [[nodiscard]] MonotonicTime get_deadline() const { return deadline_; }

 private:
  static constexpr Duration kMaxWait = 12ms;
  // On a quieter relay, the wait would mostly end with a wake-up of its own.
  static constexpr Duration kMaxMeanInterval = 10ms;
  static constexpr int kMaxPacketCount = 5;
  // Bounds the sum of the waits on a long route.
  static constexpr Duration kMaxPacketAge = 100ms;
  static constexpr Duration kMaxInterval = 100ms;
  static constexpr int kSampleCount = 16;

  MonotonicTime deadline_ = kNever;
  MonotonicTime send_time_;
  Duration mean_interval_ = kMaxInterval;
  int packet_count_ = 0;
};

}  // namespace ridgeline
