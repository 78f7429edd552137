#pragma once

#include <cstdint>
#include <vector>

namespace ridgeline {

// Tells whether the `rtptime` values of a source are readings of a running clock. Many sources instead state a packet's
// timestamp, or one plus a constant, which says nothing about that packet's age.
class RunningClockDetector {
 public:
  // Both take timestamps in the order of their arrival. A probe is added after the frame that follows it.
  void add_frame(std::int64_t ticks) { frame_ticks_.push_back(ticks); }
  void add_probe(std::int64_t ticks) { probes_.push_back({ticks, frame_ticks_.size()}); }

  // Whether two probes lie between the frames' timestamps, at different distances from them.
  [[nodiscard]] bool is_running() const;
  [[nodiscard]] std::size_t get_probe_count() const { return probes_.size(); }

 private:
  struct Probe {
    std::int64_t ticks = 0;
    // Of the frames that were added before it.
    std::size_t frame_count = 0;
  };

  [[nodiscard]] bool lies_between_frames(const Probe& probe) const;
  [[nodiscard]] bool have_common_offset(const Probe& first, const Probe& second) const;

  std::vector<std::int64_t> frame_ticks_;
  std::vector<Probe> probes_;
};

}  // namespace ridgeline
