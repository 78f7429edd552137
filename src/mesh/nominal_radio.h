#pragma once

#include <algorithm>
#include <optional>

#include "core/radio.h"

namespace ridgeline {

// Computes the backlog that the radio would have if it ran at its configured rate.
class NominalRadio {
 public:
  NominalRadio(Radio& radio, std::optional<DataRate> rate)
      : radio_(radio), rate_(rate.value_or(DataRate{60'000'000})) {}

  void send(MonotonicTime now, NodeId neighbor, ByteView frame) {
    add_airtime(now, frame);
    radio_.send(now, neighbor, frame);
  }
  void broadcast(MonotonicTime now, ByteView frame) {
    add_airtime(now, frame);
    radio_.broadcast(now, frame);
  }
  [[nodiscard]] DataRate get_rate() const { return rate_; }
  [[nodiscard]] Duration get_backlog(MonotonicTime now) const {
    return std::max(std::chrono::ceil<Duration>(idle_time_) - now, Duration::zero());
  }

 private:
  void add_airtime(MonotonicTime now, ByteView frame) {
    idle_time_ = std::max<decltype(idle_time_)>(idle_time_, now) +
                 compute_transmission_time(frame.size() + kFrameOverheadBytes, rate_);
  }

  Radio& radio_;
  DataRate rate_;
  std::chrono::time_point<MonotonicClock, std::chrono::nanoseconds> idle_time_;
};

}  // namespace ridgeline
