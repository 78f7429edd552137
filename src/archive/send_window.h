#pragma once

#include <cmath>
#include <map>

#include "wire/archive_messages.h"

namespace ridgeline::archive {

// Limits the unanswered blocks on one connection to what the node acks in kHorizon. Whatever the link's rate, a
// heartbeat then waits for less than the ack lease, and the rest of a backlog stays where the gateway can withdraw it.
class SendWindow {
 public:
  [[nodiscard]] bool is_full(MonotonicTime now) const {
    return static_cast<double>(in_flight_bytes_) >= std::min(kMinBytes + get_acked_bytes(now), kMaxBytes);
  }
  [[nodiscard]] bool has_block(const BlockKey& key) const { return in_flight_.contains(key); }

  // Requires !has_block(key).
  void add_block(const BlockKey& key, std::size_t size_bytes) {
    in_flight_[key] = size_bytes;
    in_flight_bytes_ += size_bytes;
  }

  void remove_block(MonotonicTime now, const BlockKey& key, bool is_acked) {
    const auto block = in_flight_.extract(key);
    if (!block) return;
    in_flight_bytes_ -= block.mapped();
    if (!is_acked) return;
    acked_bytes_ = get_acked_bytes(now) + static_cast<double>(block.mapped());
    ack_time_ = now;
  }

 private:
  static constexpr Duration kHorizon = 400ms;
  static constexpr double kMinBytes = 1 << 20;
  static constexpr double kMaxBytes = 64 << 20;

  [[nodiscard]] double get_acked_bytes(MonotonicTime now) const {
    return acked_bytes_ * std::exp(to_seconds(ack_time_ - now) / to_seconds(kHorizon));
  }

  std::map<BlockKey, std::size_t> in_flight_;
  std::size_t in_flight_bytes_ = 0;
  // Decays with the time constant kHorizon since `ack_time_`.
  double acked_bytes_ = 0;
  MonotonicTime ack_time_ = kDistantPast;
};

}  // namespace ridgeline::archive
