#pragma once

#include <algorithm>
#include <deque>
#include <optional>

#include "core/node.h"

namespace ridgeline {

// A transmitter that holds each frame until its airtime has elapsed, and loses only what overflows its queue.
class FakeRadio final : public Radio {
 public:
  struct Transmission {
    MonotonicTime end_time;
    // Empty for a broadcast.
    std::optional<NodeId> receiver;
    Bytes frame;
  };

  void send(MonotonicTime now, NodeId neighbor, ByteView frame) override { enqueue_frame(now, neighbor, frame); }
  void broadcast(MonotonicTime now, ByteView frame) override { enqueue_frame(now, std::nullopt, frame); }

  void set_rate(DataRate rate) { rate_ = rate; }
  void set_capacity(std::size_t frame_count) { capacity_ = frame_count; }
  [[nodiscard]] Duration compute_backlog(MonotonicTime now) const { return std::max(0us, idle_time_ - now); }

  std::optional<Transmission> take_transmission(MonotonicTime now) {
    if (queue_.empty() || queue_.front().end_time > now) return std::nullopt;
    Transmission transmission = std::move(queue_.front());
    queue_.pop_front();
    return transmission;
  }

  // Sees each frame that the node sends.
  std::function<void(ByteView frame)> frame_observer;

 private:
  void enqueue_frame(MonotonicTime now, std::optional<NodeId> receiver, ByteView frame) {
    if (frame_observer) frame_observer(frame);
    if (queue_.size() >= capacity_) return;
    idle_time_ = std::max(idle_time_, now) +
                 std::chrono::ceil<Duration>(compute_transmission_time(frame.size() + kFrameOverheadBytes, rate_));
    queue_.push_back({idle_time_, receiver, Bytes(frame.begin(), frame.end())});
  }

  std::deque<Transmission> queue_;
  std::size_t capacity_ = SIZE_MAX;
  DataRate rate_{60'000'000};
  MonotonicTime idle_time_;
};

// Throws std::bad_optional_access if `node` does not report `name`.
inline double get_metric(const Node& node, std::string_view name) {
  std::optional<double> result;
  node.visit_metrics([&](std::string_view metric_name, double value) {
    if (metric_name == name) result = value;
  });
  return result.value();
}

}  // namespace ridgeline
