#pragma once

#include <optional>
#include <set>

#include "core/block.h"

namespace ridgeline {

// Finds out from one stream's decoded blocks, in any order, when only a keyframe can resume the picture.
class GapDetector {
 public:
  // Returns true if two blocks wait for an earlier one. One alone has usually just overtaken it.
  bool add_block(const BlockHeader& header) {
    if (next_block_ && header.id < *next_block_) return false;
    if (header.is_keyframe) next_block_ = header.id;
    waiting_blocks_.insert(header.id);
    while (!waiting_blocks_.empty() &&
           (*waiting_blocks_.begin() <= next_block_ || waiting_blocks_.size() > kMaxWaitingCount)) {
      const BlockId block = waiting_blocks_.extract(waiting_blocks_.begin()).value();
      if (block == next_block_) next_block_ = block.get_successor();
    }
    return waiting_blocks_.size() >= 2;
  }

 private:
  static constexpr std::size_t kMaxWaitingCount = 8;

  // The block that a decoder needs next. Empty before the first keyframe.
  std::optional<BlockId> next_block_;
  std::set<BlockId> waiting_blocks_;
};

}  // namespace ridgeline
