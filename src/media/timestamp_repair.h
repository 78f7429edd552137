#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <set>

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
  // Live sources only: the time since the previous frame arrived.
  std::optional<std::int64_t> arrival_interval_ticks;
};

struct FrameTimestamps {
  std::int64_t decode_ticks = 0;
  std::int64_t presentation_ticks = 0;
  // How far the source's timestamps jumped at this frame; 0 if they did not.
  std::int64_t jump_ticks = 0;
};

// Maps a source's presentation timestamps, given in decode order, to one continuous timeline that starts at 0, and
// derives the decode timestamps. decode_ticks increases strictly and never exceeds presentation_ticks.
class TimestampRepair {
 public:
  FrameTimestamps repair_frame(const SourceTiming& timing);
  // The next frame's timestamp is unrelated to the earlier ones, because of a loop or a reconnection.
  void restart() { offset_ticks_.reset(); }
  // Announces how many frames the stream may reorder, before a keyframe. Without it, the depth is learned from the
  // first reordered frame, whose presentation time is then too late.
  void reserve_reorder_depth(std::size_t depth);

  // Valid after the first frame.
  [[nodiscard]] std::int64_t get_frame_interval_ticks() const { return interval_ticks_; }
  // Counts timestamps that were absent, repeated or jumped.
  [[nodiscard]] std::uint64_t get_repair_count() const { return repair_count_; }

 private:
  std::int64_t map_presentation_ticks(const SourceTiming& timing);
  std::int64_t rebase(const SourceTiming& timing, std::int64_t step_ticks);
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
