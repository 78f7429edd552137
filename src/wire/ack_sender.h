#pragma once

#include "wire/viewer_messages.h"

namespace ridgeline {

// The subscriber's half of flow control, for one connection.
class AckSender {
 public:
  void count_message(const Message& message) { received_bytes_ += message.body.size(); }
  [[nodiscard]] bool is_ack_due() const { return received_bytes_ - acked_bytes_ >= kAckIntervalBytes; }
  void send_heartbeat(MonotonicTime now, WiredNetwork& network, NodeId gateway) {
    acked_bytes_ = received_bytes_;
    network.send(gateway, encode_viewer_message(ClientHeartbeat{now, received_bytes_}));
  }

 private:
  std::uint64_t received_bytes_ = 0;
  std::uint64_t acked_bytes_ = 0;
};

}  // namespace ridgeline
