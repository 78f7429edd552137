#pragma once

#include <algorithm>
#include <optional>

#include "core/block.h"

namespace ridgeline {

// A subscription's first gap starts at block 0. This removes from it what earlier subscriptions delivered or reported.
class GapFilter {
 public:
  void record_block(BlockId block) { next_block_ = std::max(next_block_, block.get_successor()); }

  // Returns the first block of the missing range [first, last] that is still to be reported, if there is one.
  std::optional<BlockId> admit_gap(BlockId first, BlockId last) {
    if (first == BlockId{}) first = next_block_;
    record_block(last);
    return first <= last ? std::optional(first) : std::nullopt;
  }

 private:
  BlockId next_block_;
};

}  // namespace ridgeline
