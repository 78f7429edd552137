#pragma once

#include "runtime/radio_device.h"
#include "testbed/model/radio_emulator.h"
#include "testbed/node/testbed_clock.h"

namespace ridgeline {

// The radio emulator around a node's UDP socket. The sender decides each frame's fate and sends the survivors at once,
// each with its arrival time. The receiver holds a frame until that time.
//
// What one turn of the event loop sends to one neighbor shares a datagram, which the kernel fragments if it must: the
// sender's ID, and then each frame's arrival time, size and bytes.
class EmulatedRadio final : public RadioDevice, private RadioEmulator::Sink {
 public:
  // A frame that reaches the node this long after its arrival time shows that the host is overloaded.
  static constexpr Duration kLateThreshold = 20ms;

  // `transport`, `clock` and `slot` must outlive the radio.
  EmulatedRadio(UdpTransport& transport, NodeId id, RadioSpec spec, BootId boot_id, const TestbedClock& clock,
                const NodeSlot& slot);

  void send(MonotonicTime now, NodeId neighbor, ByteView frame) override { emulator_.send(now, neighbor, frame); }
  void broadcast(MonotonicTime now, ByteView frame) override { emulator_.broadcast(now, frame); }
  [[nodiscard]] DataRate get_rate() const override { return emulator_.get_rate(); }
  [[nodiscard]] Duration get_backlog(MonotonicTime now) const override { return emulator_.get_backlog(now); }

  Input deliver_frames(MonotonicTime now, Node& node) override;
  [[nodiscard]] Duration get_lookahead() const override { return emulator_.get_spec().hop_delay; }
  MonotonicTime flush(MonotonicTime now) override;

  // The emulator's and the transport's metrics, radio_frames_{received,late}_total and wakeups_total.
  void visit_metrics(const MetricVisitor& visitor) const;

 private:
  struct HeldDatagram {
    // Of the first frame that has not been delivered, whose size is at `offset`.
    Duration arrival_time;
    // Keeps frames with equal arrival times in order.
    std::uint64_t sequence;
    NodeId sender;
    std::size_t offset;
    Bytes bytes;

    bool operator>(const HeldDatagram& other) const {
      return std::pair(arrival_time, sequence) > std::pair(other.arrival_time, other.sequence);
    }
  };
  struct OutgoingDatagram {
    NodeId neighbor;
    Bytes bytes;
  };

  void deliver_frame(std::size_t link_index, Duration arrival_time, ByteView frame) override;
  void hold_datagram(Duration testbed_time, ByteView datagram);
  // Passes the first frame of `datagram` to `node`. Returns whether another follows.
  bool release_frame(MonotonicTime now, HeldDatagram& datagram, Node& node);
  Bytes take_spare_buffer();
  void recycle_buffer(Bytes bytes);

  NodeId id_;
  const TestbedClock& clock_;
  const NodeSlot& slot_;
  NodeFaults faults_;
  RadioEmulator emulator_;
  std::vector<OutgoingDatagram> outgoing_datagrams_;
  // A min-heap.
  std::vector<HeldDatagram> held_datagrams_;
  std::vector<Bytes> spare_buffers_;
  std::uint64_t read_count_ = 0;
  std::uint64_t datagram_count_ = 0;
  std::uint64_t received_count_ = 0;
  std::uint64_t late_count_ = 0;
  // As of the last visit_metrics().
  mutable Duration last_resume_time_{};
  mutable double last_drop_count_ = 0;
  mutable double paused_drop_count_ = 0;
};

}  // namespace ridgeline
