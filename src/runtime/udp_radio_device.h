#pragma once

#include "runtime/process_clock.h"
#include "runtime/udp_transport.h"

namespace ridgeline {

// Sends each frame as one UDP datagram. The test bed derives from it to put the emulator around the socket.
class UdpRadioDevice : public RadioDevice {
 public:
  struct Batch {
    bool has_read_socket = false;
    bool has_delivered_frame = false;
  };

  // `transport` must outlive the device.
  explicit UdpRadioDevice(UdpTransport& transport) : transport_(transport) {}
  UdpRadioDevice(const UdpRadioDevice&) = delete;
  UdpRadioDevice& operator=(const UdpRadioDevice&) = delete;

  [[nodiscard]] std::span<const NodeId> get_neighbors() const override { return transport_.get_neighbors(); }
  void write_frame(MonotonicTime now, std::span<const NodeId> receivers, ByteView frame) override {
    for (const NodeId receiver : receivers) transport_.queue_datagram(now, receiver, frame);
  }
  std::optional<ReceivedFrame> read_frame(MonotonicTime now) override { return transport_.read_datagram(now); }
  [[nodiscard]] RadioIndex get_radio_index(NodeId neighbor) const override {
    return transport_.get_radio_index(neighbor);
  }
  void set_link_state(NodeId neighbor, bool is_up) override { transport_.set_confirmed(neighbor, is_up); }

  // Passes one batch of frames through get_radio() to `node`.
  Batch deliver_batch(const ProcessClock& clock, Node& node) {
    const std::uint64_t packet_count = transport_.get_received_packet_count();
    bool has_delivered_frame = false;
    while (radio_.deliver_frame([&] { return clock.get_now(); }, node)) has_delivered_frame = true;
    return {transport_.get_received_packet_count() != packet_count, has_delivered_frame};
  }
  // Hands the queued frames to the kernel. Returns when a frame that has left the socket arrives, or kNever.
  virtual MonotonicTime flush() {
    transport_.flush();
    return kNever;
  }
  // The least time between a datagram's reaching the socket and its frame's arrival.
  [[nodiscard]] virtual Duration get_lookahead() const { return Duration::zero(); }
  virtual void visit_metrics(const MetricVisitor& visitor) const { transport_.visit_metrics(visitor); }

  IpRadio& get_radio() { return radio_; }
  [[nodiscard]] UdpTransport& get_transport() const { return transport_; }

 private:
  UdpTransport& transport_;
  IpRadio radio_{*this};
};

}  // namespace ridgeline
