#pragma once

#include <deque>
#include <vector>

#include "media/rtsp/rtp_depacketizer.h"

namespace ridgeline {

// Identifies a picture in every session that shares its encoder, whatever the origin of their timestamps.
struct FrameFingerprint {
  std::size_t hash = 0;
  std::int64_t presentation_ticks = 0;
  MonotonicTime arrival_time;
};

// Empty if `unit` is damaged, or so small that another picture could have the same data.
std::optional<FrameFingerprint> compute_fingerprint(const AccessUnit& unit);

// Finds the frames of a session that a parallel session has delivered sooner.
class FrameMatcher {
 public:
  // `frames` are in the order of their arrival.
  void set_parallel_frames(std::vector<FrameFingerprint> frames) { parallel_frames_ = std::move(frames); }
  // Ends the matching. If video repeats, a frame that this session has missed would match its next occurrence.
  void record_loss() { has_loss_ = true; }
  // Takes every frame of the session. Returns each newly matched frame that is late, with its timestamp in this session
  // and its arrival time in the parallel one.
  std::vector<FrameFingerprint> add_frame(const AccessUnit& unit);
  // Whether the parallel session's last frame may still arrive.
  [[nodiscard]] bool is_pending() const { return !has_loss_ && !parallel_frames_.empty(); }

 private:
  std::deque<FrameFingerprint> recent_frames_;
  std::vector<FrameFingerprint> parallel_frames_;
  bool has_loss_ = false;
};

}  // namespace ridgeline
