#pragma once

#include <set>

#include "core/block.h"

namespace ridgeline {

// How far a viewer can decode one stream of a camera, given the whole blocks that have arrived in any order.
class DecodableChain {
 public:
  // `picture_time` is when the block gave a live picture, or kDistantPast if it gave none or that time is unknown.
  void add_block(MonotonicTime picture_time, BlockId id, bool is_keyframe) {
    if (id <= last_block_) return;
    if (is_keyframe && id != last_block_.get_successor()) run_start_block_ = id;
    if (is_keyframe) last_block_ = id;
    later_blocks_.insert(id);
    if (later_blocks_.size() > kMaxLaterBlockCount) later_blocks_.erase(std::prev(later_blocks_.end()));
    while (!later_blocks_.empty() && *later_blocks_.begin() <= last_block_.get_successor()) {
      last_block_ = std::max(last_block_, later_blocks_.extract(later_blocks_.begin()).value());
      advance_time_ = std::max(advance_time_, picture_time);
      if (picture_time != kDistantPast) last_live_block_ = last_block_;
    }
  }

  [[nodiscard]] BlockId get_last_block() const { return last_block_; }
  // No block is missing from this one to get_last_block().
  [[nodiscard]] BlockId get_run_start_block() const { return run_start_block_; }
  // The last decodable block that gave a live picture, and when it did.
  [[nodiscard]] BlockId get_last_live_block() const { return last_live_block_; }
  [[nodiscard]] MonotonicTime get_advance_time() const { return advance_time_; }
  [[nodiscard]] bool has_gap() const { return !later_blocks_.empty(); }
  // The time since the last decodable block, if undecodable ones have followed it.
  [[nodiscard]] Duration get_break_duration(MonotonicTime now) const {
    return later_blocks_.empty() ? Duration::zero() : now - advance_time_;
  }

 private:
  // More than arrive while a missing block can still be recovered.
  static constexpr std::size_t kMaxLaterBlockCount = 64;

  BlockId last_block_;
  BlockId run_start_block_;
  BlockId last_live_block_;
  std::set<BlockId> later_blocks_;
  MonotonicTime advance_time_ = kDistantPast;
};

}  // namespace ridgeline
