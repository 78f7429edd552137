#pragma once

#include <optional>

#include "core/block.h"

namespace ridgeline {

// Selects the blocks of one camera that decode to correct pictures. After a gap, a decoder produces wrong pictures
// without any error until the next keyframe, so every output passes its blocks through this filter.
class KeyframeFilter {
 public:
  // Returns whether the block is a keyframe block, or directly follows an admitted one.
  [[nodiscard]] bool admit_block(const BlockHeader& header) {
    if (!header.is_keyframe && header.id != next_block_) return false;
    next_block_ = header.id.get_successor();
    return true;
  }

 private:
  std::optional<BlockId> next_block_;
};

}  // namespace ridgeline
