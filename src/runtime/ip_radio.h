#pragma once

#include <optional>
#include <span>

#include "core/node.h"

namespace ridgeline {

// Valid until the next read from the same source.
struct ReceivedFrame {
  MonotonicTime arrival_time;
  ByteView bytes;
};

// The network interface behind which the radio hardware, or its emulator, sits.
class RadioDevice {
 public:
  virtual ~RadioDevice() = default;

  [[nodiscard]] virtual std::span<const NodeId> get_neighbors() const = 0;
  // Queues a copy of `frame` for each of `receivers`.
  virtual void write_frame(MonotonicTime now, std::span<const NodeId> receivers, ByteView frame) = 0;
  // Returns a frame that has arrived by `now`, if there is one.
  virtual std::optional<ReceivedFrame> read_frame(MonotonicTime now) = 0;
  // See Radio::get_radio_index().
  [[nodiscard]] virtual RadioIndex get_radio_index(NodeId /*neighbor*/) const { return 0; }
  // See Radio::set_link_state().
  virtual void set_link_state(NodeId /*neighbor*/, bool /*is_up*/) {}
};

// The Radio of every node: in an installation, in `up` and in the simulator.
class IpRadio final : public Radio {
 public:
  // Lets the caller poll the node during a flood, which would otherwise starve its acks and timers.
  static constexpr int kMaxBatchFrameCount = 64;

  // `device` must outlive the radio.
  explicit IpRadio(RadioDevice& device) : device_(device) {}

  void send(MonotonicTime now, NodeId neighbor, ByteView frame) override {
    device_.write_frame(now, {&neighbor, 1}, frame);
  }
  // IP radios send true broadcasts at their lowest rate or not at all, so each neighbor gets a copy.
  void broadcast(MonotonicTime now, ByteView frame) override {
    device_.write_frame(now, device_.get_neighbors(), frame);
  }
  [[nodiscard]] RadioIndex get_radio_index(NodeId neighbor) const override { return device_.get_radio_index(neighbor); }
  void set_link_state(NodeId neighbor, bool is_up) override { device_.set_link_state(neighbor, is_up); }

  // Passes one frame to `node`. Returns false instead at the end of a batch. `get_now` returns a MonotonicTime.
  bool deliver_frame(const auto& get_now, Node& node) {
    is_backlogged_ = batch_frame_count_ == kMaxBatchFrameCount;
    const std::optional<ReceivedFrame> frame = is_backlogged_ ? std::nullopt : device_.read_frame(get_now());
    batch_frame_count_ = frame ? batch_frame_count_ + 1 : 0;
    // The process may have been descheduled before the read, and a ClockBound needs a time after the frame's send.
    if (frame) node.handle_frame(get_now(), frame->arrival_time, frame->bytes);
    return frame.has_value();
  }
  // Whether the last batch was full, so that more frames may be waiting.
  [[nodiscard]] bool is_backlogged() const { return is_backlogged_; }

 private:
  RadioDevice& device_;
  int batch_frame_count_ = 0;
  bool is_backlogged_ = false;
};

}  // namespace ridgeline
