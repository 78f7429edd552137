#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <set>

#include "core/units.h"

namespace ridgeline {

// The most frames that H.264 and H.265 allow to precede a frame in decode order and follow it in display order.
inline constexpr std::size_t kMaxReorderDepth = 16;

// What a source says about the timing of a frame. Ticks are 90 kHz.
struct SourceTiming {
  // With any origin. May be absent, repeat or jump.
  std::optional<std::int64_t> presentation_ticks;
  // The frame interval to assume until one has been measured. Positive.
  std::int64_t nominal_interval_ticks = 0;
  // How many earlier frames are displayed after this one, according to the bitstream.
  std::size_t reorder_depth = 0;
  // No frame before this one is displayed after it, or the reverse.
  bool is_idr = false;
  // Live sources only.
  std::optional<MonotonicTime> arrival_time;
  // Live sources only. The bitstream shows the same as for is_idr, in a run of such frames.
  bool is_in_order = false;
};

struct FrameTimestamps {
  std::int64_t decode_ticks = 0;
  std::int64_t presentation_ticks = 0;
  // How far the source's timestamps jumped at this frame; 0 if they did not.
  std::int64_t jump_ticks = 0;
};

// Maps a source's presentation timestamps, given in decode order, to one continuous timeline that starts at 0 and runs
// at the source's own rate, and derives the decode timestamps. A part of SourceClock.
// decode_ticks increases strictly and never exceeds presentation_ticks.
class SourceTimeline {
 public:
  // A step forward of up to `max_step_ticks` is time that has passed. Any other is a jump, and is bridged.
  FrameTimestamps append_frame(const SourceTiming& timing, std::int64_t max_step_ticks);
  // The next frame's timestamp is unrelated to the earlier ones, because of a loop or a reconnection.
  void restart() { offset_ticks_.reset(); }
  // Starts a new timeline at 0, with the same reorder depth.
  void reset();
  // How far a frame with the source's timestamp `source_ticks` is ahead of all earlier frames, beyond what reordering
  // explains.
  [[nodiscard]] std::int64_t compute_step_ticks(std::int64_t source_ticks) const;
  // Announces how many frames the stream may reorder, before a keyframe. Without it, the depth is learned from the
  // first reordered frame, whose presentation time is then too late.
  void reserve_reorder_depth(std::size_t depth);

  // The expected interval to the next frame. Valid after the first frame.
  [[nodiscard]] std::int64_t get_frame_interval_ticks() const { return interval_ticks_; }
  [[nodiscard]] std::size_t get_reorder_depth() const { return reorder_depth_; }
  // Counts timestamps that were absent, repeated or jumped.
  [[nodiscard]] std::uint64_t get_repair_count() const { return repair_count_; }

 private:
  [[nodiscard]] std::int64_t compute_max_reorder_ticks() const;
  std::int64_t map_presentation_ticks(const SourceTiming& timing, std::int64_t max_step_ticks);
  void shift_pending_ticks(std::int64_t shift_ticks);
  std::int64_t rebase(const SourceTiming& timing);
  void measure_interval(std::int64_t step_ticks);

  // Output minus source timestamps.
  std::optional<std::int64_t> offset_ticks_;
  std::int64_t max_presentation_ticks_ = 0;
  std::int64_t last_decode_ticks_ = -1;
  // The presentation times not yet used as decode times: one for each frame of reorder depth.
  std::multiset<std::int64_t> pending_ticks_;
  std::size_t reorder_depth_ = 0;
  std::deque<std::int64_t> recent_steps_;
  std::int64_t interval_ticks_ = 0;
  std::size_t frames_since_rebase_ = 0;
  std::uint64_t repair_count_ = 0;
};

}  // namespace ridgeline
