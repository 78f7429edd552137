#pragma once

#include "runtime/udp_radio_device.h"
#include "testbed/model/radio_emulator.h"
#include "testbed/node/testbed_clock.h"

namespace ridgeline {

// The radio emulator around a node's UDP socket. The sender decides each frame's fate and sends the survivors at once,
// each with its arrival time. The receiver holds a frame until that time.
//
// Consecutive frames to one neighbor, up to a flush(), share a datagram, which the kernel fragments if it must:
// kDeferredAckMarker if all frames start with it and otherwise 0, the sender's ID, and then each frame's arrival time,
// airtime, size and bytes.
class EmulatedRadio final : public UdpRadioDevice, private RadioEmulator::Sink {
 public:
  // A frame that reaches the node this long after its arrival time shows that the host is overloaded.
  static constexpr Duration kLateThreshold = 20ms;

  // `transport`, `clock` and `slot` must outlive the radio.
  EmulatedRadio(UdpTransport& transport, NodeId id, RadioSpec spec, BootId boot_id, const TestbedClock& clock,
                const NodeSlot& slot);

  [[nodiscard]] std::span<const NodeId> get_neighbors() const override { return emulator_.get_neighbors(); }
  [[nodiscard]] RadioIndex get_radio_index(NodeId neighbor) const override {
    return emulator_.get_radio_index(neighbor);
  }
  void write_frame(MonotonicTime now, std::span<const NodeId> receivers, ByteView frame) override;
  std::optional<ReceivedFrame> read_frame(MonotonicTime now) override;
  [[nodiscard]] Duration get_lookahead() const override { return emulator_.get_spec().settings.hop_delay[0]; }
  MonotonicTime flush() override;

  RadioEmulator& get_emulator() { return emulator_; }
  // The longest that a frame has waited after its arrival, since the last call.
  Duration take_max_frame_delay() { return std::exchange(max_frame_delay_, {}); }
  // The emulator's and the transport's metrics, radio_frames_{received,late}_total and wakeups_total.
  void visit_metrics(const MetricVisitor& visitor) const override;

 private:
  // The frames of a datagram that have yet to arrive.
  struct HeldDatagram {
    // Of the frame at `offset`.
    Duration arrival_time;
    // Keeps frames with equal arrival times in order.
    std::uint64_t sequence;
    NodeId sender;
    // When the datagram reached the socket, which is after its frames' arrival times if the sender ran late.
    MonotonicTime socket_time;
    // Its arrival wakes nobody.
    bool is_deferred;
    std::size_t offset;
    Bytes bytes;

    bool operator>(const HeldDatagram& other) const {
      return std::pair(arrival_time, sequence) > std::pair(other.arrival_time, other.sequence);
    }
  };

  void deliver_frame(const RadioEmulator::Delivery& delivery) override;
  void send_open_datagram();
  void hold_datagram(const ReceivedFrame& datagram);
  // Removes the first frame of the first held datagram. Returns nothing if a fault blocks it.
  std::optional<ReceivedFrame> release_frame(Duration time);
  Bytes take_spare_buffer();
  void recycle_buffer(Bytes bytes);

  NodeId id_;
  const TestbedClock& clock_;
  const NodeSlot& slot_;
  RadioEmulator emulator_;
  Duration max_frame_delay_{};
  // The datagram that is being filled, if not empty, and its receiver.
  Bytes open_datagram_;
  NodeId open_neighbor_;
  // A min-heap.
  std::vector<HeldDatagram> held_datagrams_;
  // The last datagram that was used up, to which read_frame()'s result may refer.
  Bytes released_datagram_;
  std::vector<Bytes> spare_buffers_;
  std::uint64_t flush_count_ = 0;
  std::uint64_t datagram_count_ = 0;
  std::uint64_t received_count_ = 0;
  std::uint64_t late_count_ = 0;
  // As of the last visit_metrics().
  mutable Duration last_resume_time_{};
  mutable double last_drop_count_ = 0;
  mutable double paused_drop_count_ = 0;
};

}  // namespace ridgeline
