#pragma once

#include <algorithm>

#include "wire/radio_frame.h"

namespace ridgeline {

// The receiving half of a link: which of the neighbor's recent frames arrived.
class ReceiveWindow {
 public:
  // Records a probe, or the data frame numbered request.sequence.
  void record(AckRequest request, bool is_data) {
    const auto advance = static_cast<std::int16_t>(request.sequence - range_.sequence);
    if (advance < 0 && advance >= -kMaxReordering) {
      received_[-advance] = received_[-advance] || is_data;
    } else {
      // A longer step back means that the sender restarted. It shifts everything out.
      received_ <<= static_cast<std::uint16_t>(advance);
      received_[0] = received_[0] || is_data;
      range_ = request;
    }
    is_ack_pending_ = true;
  }

  [[nodiscard]] bool is_ack_pending() const { return is_ack_pending_; }

  AckFrame take_ack(const Advertisement& advertisement) {
    is_ack_pending_ = false;
    return {range_, received_, advertisement};
  }

 private:
  static constexpr int kMaxReordering = 8;

  AckRequest range_;
  std::bitset<kAckWindowSize> received_;
  bool is_ack_pending_ = false;
};

}  // namespace ridgeline
