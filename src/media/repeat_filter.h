#pragma once

#include <deque>

#include "media/video_source.h"

namespace ridgeline {

// Drops the frames at the start of a session that an earlier session or process may have delivered, such as a server's
// cached GOP. If the session repeats the delivered frames up to the last, it continues without a keyframe.
class RepeatFilter {
 public:
  struct Arrival {
    MonotonicTime capture_time;
    // The frame was captured before its session was requested.
    bool is_cached = false;
    // As the source stamped it.
    std::optional<std::int64_t> source_ticks;
  };

  // Drops frames that were captured before `time`.
  void set_start_time(MonotonicTime time);
  // The next frame is the first keyframe of a new session.
  void restart() { state_ = State::kStarting; }
  // Returns false if `frame` must be dropped.
  [[nodiscard]] bool filter_frame(const VideoFrame& frame, const Arrival& arrival);
  // Whether the last frame was dropped because it had been delivered, and so had no frame after it.
  [[nodiscard]] bool has_rejoined() const { return state_ == State::kRepeating && next_index_ == delivered_.size(); }

 private:
  enum class State : std::uint8_t { kStarting, kRepeating, kPassing };

  struct Identity {
    std::size_t content_hash = 0;
    MonotonicTime capture_time;
    std::optional<std::int64_t> source_ticks;
  };

  void follow_repeat(const Identity& identity);
  void check_keyframe(const Identity& identity, const Arrival& arrival);

  State state_ = State::kStarting;
  std::deque<Identity> delivered_;
  // In delivered_, behind the last repeated frame.
  std::size_t next_index_ = 0;
  MonotonicTime last_capture_time_ = kDistantPast;
};

}  // namespace ridgeline
