#pragma once

#include <algorithm>
#include <optional>
#include <set>

#include "core/block.h"

namespace ridgeline {

// Finds out from one stream's decoded blocks, in any order, when only a keyframe can resume the picture.
class GapDetector {
 public:
  // A player of MPEG-TS gets no block that would reach it after kLiveDeadline, and then none until the next keyframe.
  // This covers the largest margin of `live.ts`, and a hop between gateways.
  static constexpr Duration kMaxViewerDelay = 1s;

  // Returns true if two blocks wait for an earlier one. One alone has usually just overtaken it. Also returns true once
  // a GOP has continued for long after a late block. `capture_time` is on the clock of `now`.
  bool add_block(MonotonicTime now, const BlockHeader& header, MonotonicTime capture_time) {
    if (next_block_ && header.id < *next_block_) return false;
    const Duration age = now - capture_time;
    // A viewer that needs younger blocks than the route's keyframes gains nothing from another one.
    const bool is_late =
        age > std::clamp(keyframe_age_ + kMinHoleDuration, kLiveDeadline - kMaxViewerDelay, kMaxReleaseAge);
    if (header.is_keyframe) {
      next_block_ = header.id;
      keyframe_age_ = age;
      late_capture_time_ = kNever;
    }
    if (is_late) late_capture_time_ = std::min(late_capture_time_, capture_time);
    waiting_blocks_.insert(header.id);
    while (!waiting_blocks_.empty() &&
           (*waiting_blocks_.begin() <= next_block_ || waiting_blocks_.size() > kMaxWaitingCount)) {
      const BlockId block = waiting_blocks_.extract(waiting_blocks_.begin()).value();
      if (block == next_block_) next_block_ = block.get_successor();
    }
    return waiting_blocks_.size() >= 2 || capture_time - kMaxKeyframeWait >= late_capture_time_;
  }

 private:
  static constexpr std::size_t kMaxWaitingCount = 8;
  // After a late block, which most viewers may have got. A short GOP ends by itself within this time.
  static constexpr Duration kMaxKeyframeWait = 3s;

  // The block that a decoder needs next. Empty before the first keyframe.
  std::optional<BlockId> next_block_;
  std::set<BlockId> waiting_blocks_;
  // At its decoding.
  Duration keyframe_age_{};
  // Of the current GOP's first late block.
  MonotonicTime late_capture_time_ = kNever;
};

}  // namespace ridgeline
