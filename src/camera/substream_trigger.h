#pragma once

#include <utility>

#include "camera/coding_plan.h"

namespace ridgeline {

// Decides when the substream must stand in for the main stream.
class SubstreamTrigger {
 public:
  struct Conditions {
    // MainStream::find_break_time() has a value.
    bool has_break = false;
    // A block of the main stream has not been confirmed in time.
    bool has_overdue_block = false;
    // A viewer wants the substream even while the main stream arrives.
    bool is_requested = false;
    Duration gop_duration{};
    MonotonicTime gop_start_time;
  };

  // Returns whether to send the substream.
  bool update(MonotonicTime now, const Conditions& conditions) {
    const bool had_break = std::exchange(has_break_, conditions.has_break);
    if (conditions.has_overdue_block || (has_break_ && !had_break)) interruption_time_ = now;
    // A player repeats no time, so it returns only at a main keyframe that was captured after its change.
    const bool is_keyframe_awaited =
        conditions.gop_duration > kMaxFreeze && conditions.gop_start_time < interruption_time_ + kMaxStreamChangeDelay;
    return has_break_ || is_keyframe_awaited || conditions.is_requested;
  }

 private:
  // A player changes to the substream within this time of an interruption, at one of the substream's keyframes.
  static constexpr Duration kMaxStreamChangeDelay = 3s;

  bool has_break_ = false;
  // When the main stream last broke or had an overdue block, after which players may change to the substream.
  MonotonicTime interruption_time_ = kDistantPast;
};

}  // namespace ridgeline
