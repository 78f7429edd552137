#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "core/units.h"

namespace ridgeline {

// Tells whether a path carries a target rate, by timing replies of padding. A slow path ends the measurement at its
// first small reply, so that it costs the video that shares the bottleneck little.
class RateProber {
 public:
  static constexpr std::uint32_t kMaxSizeBytes = 2 << 20;

  // Returns the size of the first reply to request.
  std::uint32_t start_probing(MonotonicTime now, DataRate target) {
    target_ = target;
    reply_count_ = 0;
    other_bytes_ = 0;
    send_time_ = now;
    return size_bytes_ = std::max(get_full_size() / 4, kMinSizeBytes);
  }

  // What else the connection delivers meanwhile is part of its rate.
  void count_other_bytes(std::size_t size_bytes) { other_bytes_ += size_bytes; }

  // Returns the size of the next reply to request, or nothing once get_rate() is final. `round_trip` is the path's
  // least. A reply that lacks bytes is a refusal.
  std::optional<std::uint32_t> handle_reply(MonotonicTime now, std::size_t size_bytes, Duration round_trip) {
    const Duration elapsed = now - std::exchange(send_time_, kNever);
    const double size_bits = 8.0 * static_cast<double>(size_bytes);
    const double other_bits = 8.0 * static_cast<double>(std::exchange(other_bytes_, 0));
    const double rate = size_bits / to_seconds(std::max<Duration>(elapsed - round_trip, 1ms)) +
                        other_bits / to_seconds(std::max<Duration>(elapsed, 1ms));
    rate_ = {size_bytes == get_full_size() ? static_cast<std::int64_t>(rate) : 0};
    const Duration excess =
        elapsed - round_trip - from_seconds((size_bits + other_bits) / static_cast<double>(target_.bits_per_second));
    const bool may_be_slow_start = elapsed >= 2 * round_trip - kTimerTolerance &&
                                   excess <= kSlowStartRoundTripCount * round_trip + kTimerTolerance;
    const bool may_pass = size_bytes == size_bytes_ && (excess <= kTimerTolerance || may_be_slow_start);
    if (rate_ >= target_ || !may_pass || ++reply_count_ == kMaxReplyCount) return std::nullopt;
    send_time_ = now;
    return size_bytes_ = get_full_size();
  }

  [[nodiscard]] bool is_probing() const { return send_time_ != kNever; }
  [[nodiscard]] DataRate get_target() const { return target_; }
  // Zero unless a reply of the full size has arrived.
  [[nodiscard]] DataRate get_rate() const { return rate_; }

 private:
  static constexpr std::uint32_t kMinSizeBytes = 8 << 10;
  static constexpr Duration kFullDuration = 100ms;
  // An idle connection's congestion window needs a reply of the full size to open.
  static constexpr int kMaxReplyCount = 3;
  static constexpr int kSlowStartRoundTripCount = 5;
  static constexpr Duration kTimerTolerance = 50ms;

  [[nodiscard]] std::uint32_t get_full_size() const {
    return static_cast<std::uint32_t>(
        std::clamp<std::int64_t>(target_.bits_per_second / 8 / (1s / kFullDuration), kMinSizeBytes, kMaxSizeBytes));
  }

  DataRate target_;
  DataRate rate_;
  std::uint32_t size_bytes_ = 0;
  std::size_t other_bytes_ = 0;
  int reply_count_ = 0;
  MonotonicTime send_time_ = kNever;
};

}  // namespace ridgeline
