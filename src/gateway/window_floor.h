#pragma once

#include <algorithm>
#include <optional>

#include "core/path_estimator.h"
#include "wire/viewer_messages.h"

namespace ridgeline {

// The unacked bytes that a connection may always have. On a slow line the default would take seconds to send, and video
// that has left the gateway cannot expire. So this times one message at a time, and shrinks to what the line carries.
class WindowFloor {
 public:
  // Unless `can_shrink`, this only measures.
  explicit WindowFloor(bool can_shrink) : can_shrink_(can_shrink) {}

  // `sent_bytes` and `acked_bytes` are the connection's totals.
  void record_send(MonotonicTime now, std::uint64_t sent_bytes, std::uint64_t acked_bytes) {
    if (probe_ || sent_bytes == acked_bytes) return;
    probe_ = {now, sent_bytes, sent_bytes - acked_bytes};
    path_.record_probe(now);
  }

  void record_ack(MonotonicTime now, std::uint64_t acked_bytes) {
    if (!probe_ || acked_bytes < probe_->end_offset) return;
    const Duration delay = std::max<Duration>(now - probe_->send_time, 1ms);
    path_.add_sample(now, delay);
    if (!can_shrink_) return probe_.reset();
    record_round_trip(delay);
    const std::uint64_t carried_bytes = probe_->unacked_bytes * (round_trip_ + kTargetDelay).count() / delay.count();
    if (delay > round_trip_ + kMaxDelay || carried_bytes > size_bytes_)
      size_bytes_ = std::clamp(carried_bytes, kMinBytes, kDefaultBytes);
    probe_.reset();
  }

  void record_round_trip(Duration round_trip) { round_trip_ = std::min(round_trip_, round_trip); }
  // The least so far.
  [[nodiscard]] Duration get_round_trip() const { return round_trip_; }
  [[nodiscard]] Duration get_queue_delay(MonotonicTime now) const { return path_.get_queue_delay(now); }
  [[nodiscard]] bool is_line_slow() const { return size_bytes_ < kDefaultBytes; }
  [[nodiscard]] std::uint64_t get_size_bytes() const { return size_bytes_; }

 private:
  static constexpr std::uint64_t kDefaultBytes = 2 * kAckIntervalBytes;
  static constexpr std::uint64_t kMinBytes = 8 << 10;
  // Beyond the round trip.
  static constexpr Duration kTargetDelay = 400ms;
  static constexpr Duration kMaxDelay = 600ms;

  struct Probe {
    MonotonicTime send_time;
    std::uint64_t end_offset = 0;
    std::uint64_t unacked_bytes = 0;
  };

  bool can_shrink_;
  std::uint64_t size_bytes_ = kDefaultBytes;
  Duration round_trip_ = kLiveDeadline;
  std::optional<Probe> probe_;
  PathEstimator path_;
};

}  // namespace ridgeline
