#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "core/block.h"

namespace ridgeline {

struct TimedBlock {
  struct Interval {
    UtcTime begin;
    UtcTime end;
  };

  Block block;
  // The time that its frames cover, in order. There are several only if the camera's timestamps have a hole.
  std::vector<Interval> intervals;
  // The camera node's UTC was stepped since the previous block, so the two times are unrelated. Implies a keyframe.
  bool follows_clock_step = false;
};

// Dates one camera's archived blocks for an export. Frame timestamps are precise, but drift and can omit a hole.
// capture_utc has neither fault, but camera nodes before 0.5.0 took it on arrival, which can be seconds late. So the
// timestamps decide while the two agree, and a later capture_utc decides only if the following blocks confirm it.
class FootageTimer {
 public:
  // Blocks must be in capture order, and resume at a keyframe after a gap. Throws MediaError for a malformed one.
  void add_block(Block block);
  // No more blocks follow.
  void finish() { is_finished_ = true; }
  // Empty while the next block's time depends on blocks that have not been added.
  std::optional<TimedBlock> take_block();

 private:
  struct Entry {
    // Its intervals are still on the camera's timeline, from the epoch.
    TimedBlock timed;
    // UTC minus that timeline, according to capture_utc.
    Duration offset{};
    // Shares its timeline and its UTC clock with the previous block.
    bool is_continuation = false;
  };

  [[nodiscard]] Duration measure_clock_step(const BlockHeader& header) const;
  [[nodiscard]] std::optional<Duration> choose_offset() const;

  std::deque<Entry> entries_;
  Duration offset_{};
  std::optional<BlockHeader> previous_header_;
  std::int64_t previous_ticks_ = 0;
  // A step inside a GOP is undone until the next keyframe, where a new file can start.
  Duration pending_step_{};
  bool is_finished_ = false;
};

}  // namespace ridgeline
