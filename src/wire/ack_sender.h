#pragma once

#include "core/decaying_sum.h"
#include "wire/viewer_messages.h"

namespace ridgeline {

// The subscriber's half of flow control, for one connection.
class AckSender {
 public:
  void count_message(MonotonicTime now, const Message& message) {
    if (message.body.empty()) return;
    received_bytes_ += message.body.size();
    recent_bytes_.add_value(now, static_cast<double>(message.body.size()));
    // A sixteenth of the sender's window, which is what was acked in 400 ms.
    const double interval_bytes = std::max<double>(kAckIntervalBytes, recent_bytes_.get_sum(now) / 8);
    is_ack_due_ = is_ack_due_ || static_cast<double>(received_bytes_ - acked_bytes_) >= interval_bytes;
  }
  [[nodiscard]] bool is_ack_due() const { return is_ack_due_; }
  void send_heartbeat(MonotonicTime now, WiredNetwork& network, NodeId gateway) {
    acked_bytes_ = received_bytes_;
    is_ack_due_ = false;
    network.send(gateway, encode_viewer_message(ClientHeartbeat{now, received_bytes_}));
  }

 private:
  std::uint64_t received_bytes_ = 0;
  std::uint64_t acked_bytes_ = 0;
  DecayingSum recent_bytes_{200ms};
  bool is_ack_due_ = false;
};

}  // namespace ridgeline
