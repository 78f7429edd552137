#pragma once

#include <span>
#include <vector>

#include "core/block.h"

namespace ridgeline {

// A block that has been released to subscribers. Times are on this gateway's clock.
struct LiveBlock {
  Block block;
  // The first frame was captured between these two times.
  MonotonicTime earliest_capture_time;
  MonotonicTime decode_time;
  // Why the blocks directly before this one, if any are absent, were lost.
  GapCause gap_cause = GapCause::kRadioLoss;
  // Decoded by this gateway, not by a peer.
  bool is_local = false;
};

// An early frame: `live.block` has its header and its record.
struct LiveFrame {
  LiveBlock live;
  // Of the record in the block's media.
  std::uint32_t offset = 0;
  Duration capture_offset{};

  [[nodiscard]] std::uint32_t get_end() const { return offset + static_cast<std::uint32_t>(live.block.media.size()); }
  // Until when this frame, arriving at `now`, shows that its stream is not stalled.
  [[nodiscard]] MonotonicTime compute_timeout_time(MonotonicTime now) const {
    constexpr Duration kFrameTimeout = 1s;
    // The notice about an incomplete block must arrive before the viewer gives up on that block.
    constexpr Duration kMaxOpenBlockAge = kLiveDeadline - 300ms;
    return std::min(now + kFrameTimeout, live.earliest_capture_time + kMaxOpenBlockAge);
  }
};

// One stream's recent blocks in capture order: enough to prime a new subscriber's decoder, and to replay to a
// subscriber that fails over all that is still within kLiveDeadline.
class BlockCache {
 public:
  static constexpr std::size_t kMaxBytes = std::size_t{8} << 20;
  static constexpr std::size_t kMaxBlockCount = 256;

  // Ignores a block that the cache holds.
  void add_block(MonotonicTime now, LiveBlock block);

  // The blocks from the last keyframe block that is certainly older than `lookback`; all if there is none.
  [[nodiscard]] std::span<const LiveBlock> get_blocks(MonotonicTime now, Duration lookback) const;
  // Null if it is absent.
  [[nodiscard]] const LiveBlock* find_block(BlockId id) const;
  // The successor of the newest block; {0, 0} if the cache is empty.
  [[nodiscard]] BlockId get_next_block() const;

 private:
  std::vector<LiveBlock> blocks_;
};

}  // namespace ridgeline
