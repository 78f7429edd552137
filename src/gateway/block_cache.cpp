#include "gateway/block_cache.h"

#include <algorithm>
#include <numeric>

namespace ridgeline {
namespace {

// A subscriber takes a block as priming only if it can prove that the block predates the subscription. This covers
// the round trip, which that proof loses.
constexpr Duration kRoundTripMargin = 50ms;

BlockId get_id(const LiveBlock& block) { return block.block.header.id; }
bool is_keyframe(const LiveBlock& block) { return block.block.header.is_keyframe; }

}  // namespace

void BlockCache::add_block(MonotonicTime now, LiveBlock block) {
  const BlockId id = get_id(block);
  const auto position = std::ranges::lower_bound(blocks_, id, {}, get_id);
  if (position != blocks_.end() && get_id(*position) == id) return;
  blocks_.insert(position, std::move(block));
  const auto is_live = [&](const LiveBlock& cached) { return now - cached.earliest_capture_time <= kLiveDeadline; };
  const auto first_priming_block = blocks_.end() - std::ssize(get_blocks(now, Duration::zero()));
  blocks_.erase(blocks_.begin(), std::find_if(blocks_.begin(), first_priming_block, is_live));
  std::size_t size_bytes = std::transform_reduce(blocks_.begin(), blocks_.end(), std::size_t{0}, std::plus(),
                                                 [](const LiveBlock& cached) { return cached.block.media.size(); });
  while (blocks_.size() > 2 && (size_bytes > kMaxBytes || blocks_.size() > kMaxBlockCount)) {
    // The only keyframe stays, so that a new subscriber still gets a picture.
    const bool keeps_first = is_keyframe(blocks_[0]) && std::none_of(blocks_.begin() + 1, blocks_.end(), is_keyframe);
    const auto evicted = blocks_.begin() + (keeps_first ? 1 : 0);
    size_bytes -= evicted->block.media.size();
    blocks_.erase(evicted);
  }
}

std::span<const LiveBlock> BlockCache::get_blocks(MonotonicTime now, Duration lookback) const {
  const auto start = std::find_if(blocks_.rbegin(), blocks_.rend(), [&](const LiveBlock& block) {
    return is_keyframe(block) && now - block.decode_time >= lookback + kRoundTripMargin;
  });
  return {start == blocks_.rend() ? blocks_.begin() : std::prev(start.base()), blocks_.end()};
}

const LiveBlock* BlockCache::find_block(BlockId id) const {
  const auto position = std::ranges::find(blocks_, id, get_id);
  return position == blocks_.end() ? nullptr : &*position;
}

BlockId BlockCache::get_next_block() const {
  return blocks_.empty() ? BlockId{} : blocks_.back().block.header.id.get_successor();
}

}  // namespace ridgeline
