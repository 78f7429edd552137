#pragma once

#include <algorithm>
#include <utility>

#include "wire/radio_frame.h"

namespace ridgeline {

// The receiving half of a link: which of the neighbor's recent frames arrived.
class ReceiveWindow {
 public:
  // Records a probe, or the data frame numbered request.sequence.
  void record(MonotonicTime now, AckRequest request, bool is_data) {
    const auto base = static_cast<std::uint16_t>(request.sequence - request.span);
    if (std::exchange(base_, base) != base) base_time_ = now;
    const Duration stall = now - base_time_;
    is_ack_lost_ = stall > (is_data ? kMinDataStall : kMinProbeStall) && stall < kMaxStall;

    const auto advance = static_cast<std::int16_t>(request.sequence - range_.sequence);
    if (advance < 0 && advance >= -kMaxReordering) {
      received_[-advance] = received_[-advance] || is_data;
      // A sender that starts just behind this window accepts only an ack of its own number, and sends no data before.
      if (!is_data) {
        received_ >>= -advance;
        range_ = request;
      }
    } else {
      // A longer step back means that the sender restarted. It shifts everything out.
      received_ <<= static_cast<std::uint16_t>(advance);
      received_[0] = received_[0] || is_data;
      range_ = request;
    }
    is_ack_pending_ = true;
  }

  [[nodiscard]] bool is_ack_pending() const { return is_ack_pending_; }

  // Whether to send copies of the pending ack, because the neighbor still asks about frames that were acked long ago.
  bool take_copy_request(MonotonicTime now) {
    if (!is_ack_lost_ || now - copy_time_ < kMinCopyInterval) return false;
    copy_time_ = now;
    return true;
  }

  AckFrame take_ack(const Advertisement& advertisement) {
    is_ack_pending_ = false;
    return {range_, received_, advertisement};
  }

 private:
  static constexpr int kMaxReordering = 8;
  // Data frames keep their base for a round trip even when no ack is lost.
  static constexpr Duration kMinDataStall = 9ms;
  static constexpr Duration kMinProbeStall = 4ms;
  // A one-way link is not worth more copies.
  static constexpr Duration kMaxStall = 1s;
  static constexpr Duration kMinCopyInterval = 3ms;

  AckRequest range_;
  std::bitset<kAckWindowSize> received_;
  bool is_ack_pending_ = false;
  // The newest frame whose ack the neighbor has received, and since when that has been so.
  std::uint16_t base_ = 0;
  MonotonicTime base_time_ = kDistantPast;
  bool is_ack_lost_ = false;
  MonotonicTime copy_time_ = kDistantPast;
};

}  // namespace ridgeline
