#pragma once

#include <algorithm>
#include <deque>
#include <optional>

#include "core/units.h"

namespace ridgeline {

// The unacked bytes that fill a connection with a long round trip. What was lately acked cannot show that, since it is
// limited by the window itself. So this times each message, and grows while they meet no queue, as TCP Vegas does.
class RoundTripWindow {
 public:
  // `sent_bytes` and `acked_bytes` are the connection's totals. `round_trip` is its least.
  void record_send(MonotonicTime now, std::uint64_t sent_bytes, std::uint64_t acked_bytes, Duration round_trip) {
    if (round_trip > kMinRoundTrip) sends_.push_back({now, sent_bytes, sent_bytes - acked_bytes});
  }

  void record_ack(MonotonicTime now, std::uint64_t acked_bytes, Duration round_trip) {
    std::optional<Send> newest;
    for (; !sends_.empty() && sends_.front().end_offset <= acked_bytes; sends_.pop_front()) newest = sends_.front();
    if (round_trip <= kMinRoundTrip) size_bytes_ = 0;
    if (!newest || round_trip <= kMinRoundTrip) return;
    const Duration delay = now - newest->time;
    const Duration target_delay = round_trip + kTargetQueueDelay;
    const std::uint64_t carried_bytes = delay < round_trip + kMaxAckDelay
                                            ? 2 * newest->unacked_bytes
                                            : newest->unacked_bytes * target_delay.count() / delay.count();
    size_bytes_ = delay > target_delay ? std::min(size_bytes_, carried_bytes) : std::max(size_bytes_, carried_bytes);
  }

  [[nodiscard]] std::uint64_t get_size_bytes() const { return size_bytes_; }

 private:
  // Up to this, a window of what was acked in 400 ms doubles in each round trip by itself.
  static constexpr Duration kMinRoundTrip = 200ms;
  // The interval of a viewer's heartbeats. A shorter wait is no sign of a queue.
  static constexpr Duration kMaxAckDelay = 100ms;
  // The round trip has already taken much of the live deadline.
  static constexpr Duration kTargetQueueDelay = 150ms;

  struct Send {
    MonotonicTime time;
    std::uint64_t end_offset = 0;
    std::uint64_t unacked_bytes = 0;
  };

  // Those that are unacked, oldest first.
  std::deque<Send> sends_;
  std::uint64_t size_bytes_ = 0;
};

}  // namespace ridgeline
