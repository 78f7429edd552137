#pragma once

#include <deque>

#include "runtime/radio_device.h"

namespace ridgeline {

// Sends each frame as one UDP datagram over an IP radio. It paces the frames at the radio's rate, so that the queue
// forms here, where the node sees it, and not inside the radio. A broadcast is one frame to each neighbor.
class UdpRadio final : public RadioDevice {
 public:
  // Frames go to the kernel this far ahead of their transmit time, which covers a late wake-up.
  static constexpr Duration kSendAhead = 4ms;
  // A frame that would wait longer is dropped.
  static constexpr Duration kMaxBacklog = 2s;

  UdpRadio(UdpTransport& transport, DataRate rate) : RadioDevice(transport), rate_(rate) {}

  void send(MonotonicTime now, NodeId neighbor, ByteView frame) override;
  void broadcast(MonotonicTime now, ByteView frame) override;
  [[nodiscard]] DataRate get_rate() const override { return rate_; }
  [[nodiscard]] Duration get_backlog(MonotonicTime now) const override;

  Input deliver_frames(MonotonicTime now, Node& node) override;
  MonotonicTime flush(MonotonicTime now) override;

 private:
  struct QueuedFrame {
    MonotonicTime transmit_time;
    NodeId neighbor;
    Bytes bytes;
  };

  DataRate rate_;
  std::chrono::time_point<MonotonicClock, std::chrono::nanoseconds> idle_time_;
  std::deque<QueuedFrame> queue_;
};

}  // namespace ridgeline
