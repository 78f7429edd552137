#pragma once

#include <deque>
#include <nlohmann/json.hpp>
#include <unordered_map>

#include "media/synthetic_source.h"
#include "testbed/model/scenario.h"

namespace ridgeline {

// Splits the video of a scenario's camera 0 into datagrams, and records when each frame has come back bit-exact.
class VideoProbe {
 public:
  explicit VideoProbe(const Scenario& scenario);

  // Returns the next datagram that is due. They leave at the radio's rate, so a keyframe overflows no socket.
  std::optional<Bytes> take_datagram(Duration time);
  void handle_datagram(Duration time, ByteView datagram);

  // For the measured interval: "video_bytes", and "frame_latencies_ms" with null for a frame that stayed incomplete.
  [[nodiscard]] nlohmann::json make_report() const;

 private:
  struct Frame {
    Duration capture_time{};
    std::size_t size_bytes = 0;
    std::size_t missing_datagram_count = 0;
    Duration arrival_time{};
  };

  void add_frame(const CapturedFrame& captured);

  const Scenario& scenario_;
  SyntheticSource source_;
  std::vector<Frame> frames_;
  std::deque<Bytes> unsent_datagrams_;
  Duration next_send_time_{};
  // The frame index of each datagram that has not arrived, by the hash of its incompressible contents.
  std::unordered_map<std::size_t, std::size_t> frame_indexes_;
};

}  // namespace ridgeline
