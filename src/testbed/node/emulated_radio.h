#pragma once

#include "runtime/radio_device.h"
#include "testbed/model/radio_emulator.h"
#include "testbed/node/testbed_clock.h"

namespace ridgeline {

// The radio emulator around a node's UDP socket. The sender decides each frame's fate and sends the survivors at once,
// each with its arrival time. The receiver holds a frame until that time.
//
// Consecutive frames to one neighbor, up to a flush(), share a datagram, which the kernel fragments if it must: the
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
  void list_working_set(WorkingSet& set) const override;

  // The longest that a frame of the last deliver_frames() had waited since its arrival.
  [[nodiscard]] Duration get_max_frame_delay() const { return max_frame_delay_; }
  // The emulator's and the transport's metrics, radio_frames_{received,late}_total and wakeups_total.
  void visit_metrics(const MetricVisitor& visitor) const;

 private:
  // The frames of a datagram that have yet to arrive.
  struct HeldDatagram {
    // Of the frame at `offset`.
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

  void deliver_frame(std::size_t link_index, Duration arrival_time, ByteView frame) override;
  void send_open_datagram();
  // Passes the frames that have arrived to `node`, and removes them from `frames`. Returns the next one's arrival time,
  // or nothing if there is none.
  std::optional<Duration> release_frames(MonotonicTime now, NodeId sender, ByteView& frames, Node& node);
  void release_held_frames(MonotonicTime now, Node& node);
  void receive_datagram(MonotonicTime now, ByteView datagram, Node& node);
  Bytes take_spare_buffer();
  void recycle_buffer(Bytes bytes);

  NodeId id_;
  const TestbedClock& clock_;
  const NodeSlot& slot_;
  NodeFaults faults_;
  RadioEmulator emulator_;
  // The test bed's time at the last deliver_frames().
  Duration read_time_{};
  Duration max_frame_delay_{};
  // The datagram that is being filled, if not empty, and its receiver.
  Bytes open_datagram_;
  NodeId open_neighbor_;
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
