#pragma once

#include <map>

#include "gateway/block_cache.h"

namespace ridgeline {

// A block can repair a decoder for as long as the rest of its GOP is live.
inline constexpr Duration kMaxRecoveryAge = 2 * kLiveDeadline;

// What a gateway holds of one stream of a camera. The radio side and several peers can all supply the same block or
// frame, so this also removes duplicates.
class StreamBuffer {
 public:
  // Who has not been offered a block or frame yet. Peers get only what this gateway decodes itself.
  enum class Audience : std::uint8_t { kNone, kPeers, kAll };
  // The early frames of each block that has not decoded, without gaps from its first.
  using OpenBlocks = std::map<BlockId, std::vector<LiveFrame>>;

  Audience add_block(MonotonicTime now, const LiveBlock& block);
  // Ignores a frame that does not continue its block.
  Audience add_frame(const LiveFrame& frame);
  // Keeps an in-order block that is too old to be live. It is useful only once a later block is.
  void add_late_block(const LiveBlock& block);
  // Removes and returns those before `live_block`.
  std::vector<LiveBlock> take_late_blocks(BlockId live_block);
  // Keeps a block that was forwarded only as a repair, for subscribers that move here and have missed it.
  void add_recovered_block(const LiveBlock& block) { recovered_blocks_.try_emplace(block.block.header.id, block); }
  void remove_expired(MonotonicTime now);
  // Forgets the complete blocks, so that they can be added again.
  void clear_cache();

  // Where the record of frame `index` starts in the media of `block`. Empty if an earlier frame is absent.
  [[nodiscard]] std::optional<std::uint32_t> find_frame_offset(BlockId block, int index) const;
  // Prepends the first `offset` bytes of the early frames of `block` to `rest`. Empty if they are absent.
  [[nodiscard]] std::optional<SharedBytes> join_media(BlockId block, std::uint32_t offset,
                                                      const SharedBytes& rest) const;

  // Whether neither `block` nor a later one has been added.
  [[nodiscard]] bool is_in_order(BlockId block) const { return block >= cache_.get_next_block(); }
  [[nodiscard]] bool is_idle() const {
    return recent_blocks_.empty() && open_blocks_.empty() && late_blocks_.empty() && recovered_blocks_.empty();
  }
  [[nodiscard]] const BlockCache& get_cache() const { return cache_; }
  [[nodiscard]] const std::map<BlockId, LiveBlock>& get_recovered_blocks() const { return recovered_blocks_; }
  [[nodiscard]] const OpenBlocks& get_open_blocks() const { return open_blocks_; }

 private:
  struct RecentBlock {
    MonotonicTime arrival_time;
    bool is_local = false;
  };

  BlockCache cache_;
  // Outlives the cache's entries, until a second copy would be too old to recover.
  std::map<BlockId, RecentBlock> recent_blocks_;
  OpenBlocks open_blocks_;
  std::vector<LiveBlock> late_blocks_;
  std::map<BlockId, LiveBlock> recovered_blocks_;
};

}  // namespace ridgeline
