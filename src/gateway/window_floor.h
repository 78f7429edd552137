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
    const double rate = compute_probe_rate(now);
    if (rate > rate_ || is_probe_queued(now)) rate_ = rate;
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
  // In bytes per second. Only a queue shows the line's rate, so until there has been one, this is a lower bound.
  [[nodiscard]] double get_rate(MonotonicTime now) const {
    return probe_ && is_probe_queued(now) ? std::min(rate_, compute_probe_rate(now)) : rate_;
  }
  [[nodiscard]] bool is_line_slow() const { return size_bytes_ < kDefaultBytes; }
  [[nodiscard]] std::uint64_t get_size_bytes() const { return size_bytes_; }

 private:
  static constexpr std::uint64_t kDefaultBytes = 2 * kAckIntervalBytes;
  static constexpr std::uint64_t kMinBytes = 8 << 10;
  // Beyond the round trip.
  static constexpr Duration kTargetDelay = 400ms;
  static constexpr Duration kMaxDelay = 600ms;
  // Three times the delay of an ack.
  static constexpr Duration kMinQueueDelay = 300ms;

  struct Probe {
    MonotonicTime send_time;
    std::uint64_t end_offset = 0;
    std::uint64_t unacked_bytes = 0;
  };

  // These require a probe.
  [[nodiscard]] bool is_probe_queued(MonotonicTime now) const {
    return now - probe_.value().send_time >= round_trip_ + kMinQueueDelay;
  }
  [[nodiscard]] double compute_probe_rate(MonotonicTime now) const {
    const Probe& probe = probe_.value();
    const Duration delay = now - probe.send_time - (is_probe_queued(now) ? round_trip_ : 0us);
    return static_cast<double>(probe.unacked_bytes) / to_seconds(std::max<Duration>(delay, 1ms));
  }

  bool can_shrink_;
  double rate_ = 0;
  std::uint64_t size_bytes_ = kDefaultBytes;
  Duration round_trip_ = kLiveDeadline;
  std::optional<Probe> probe_;
  PathEstimator path_;
};

}  // namespace ridgeline
