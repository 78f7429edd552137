#pragma once

#include <algorithm>
#include <map>

#include "core/decaying_sum.h"

namespace ridgeline::archive {

// Limits the bytes of the unanswered requests on one connection to kMinBytes plus what the node answers in kHorizon.
// That bounds the delay of heartbeats and acks, and the rest of a backlog stays where the gateway can withdraw it.
template <typename Key, std::size_t kMinBytes>
class SendWindow {
 public:
  // With `added_bytes` more in flight.
  [[nodiscard]] bool is_full(MonotonicTime now, std::size_t added_bytes = 0) const {
    return static_cast<double>(in_flight_bytes_ + added_bytes) >= get_size_bytes(now);
  }
  // Whether twice the window is in flight.
  [[nodiscard]] bool is_overfull(MonotonicTime now) const {
    return static_cast<double>(in_flight_bytes_) >= 2 * get_size_bytes(now);
  }
  [[nodiscard]] MonotonicTime get_ack_time() const { return acked_bytes_.get_update_time(); }

  // Requires that `key` is not in flight.
  void add_request(const Key& key, std::size_t size_bytes) {
    in_flight_[key] = size_bytes;
    in_flight_bytes_ += size_bytes;
  }

  void remove_request(MonotonicTime now, const Key& key, bool is_acked) {
    const auto request = in_flight_.extract(key);
    if (!request) return;
    in_flight_bytes_ -= request.mapped();
    if (is_acked) acked_bytes_.add_value(now, static_cast<double>(request.mapped()));
  }

 private:
  static constexpr Duration kHorizon = 400ms;
  static constexpr double kMaxBytes = 64 << 20;

  [[nodiscard]] double get_size_bytes(MonotonicTime now) const {
    return std::min(double{kMinBytes} + acked_bytes_.get_sum(now), kMaxBytes);
  }

  std::map<Key, std::size_t> in_flight_;
  std::size_t in_flight_bytes_ = 0;
  DecayingSum acked_bytes_{kHorizon};
};

}  // namespace ridgeline::archive
