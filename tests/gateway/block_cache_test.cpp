#include "gateway/block_cache.h"

#include <gtest/gtest.h>

#include "client/keyframe_filter.h"

namespace ridgeline {
namespace {

TEST(BlockCache, KeepsTheKeyframeAndTheNewestBlocksOfAnOversizedGop) {
  const SharedBytes media(Bytes(BlockCache::kMaxBytes / 8));
  BlockCache cache;
  MonotonicTime now;
  for (std::uint32_t sequence = 0; sequence < 100; ++sequence) {
    now += 100ms;
    cache.add_block(now, {{{.id = {1, sequence}, .is_keyframe = sequence == 5}, media}, now, now});
  }
  const std::span<const LiveBlock> blocks = cache.get_blocks(now, 0s);
  ASSERT_EQ(blocks.size(), 8);
  EXPECT_EQ(blocks[0].block.header.id.sequence, 5);
  EXPECT_EQ(blocks[1].block.header.id.sequence, 93);
}

TEST(BlockCache, KeepsOnlyTheLiveBlocksAndTheLastGop) {
  BlockCache cache;
  MonotonicTime now;
  const auto add_blocks_through = [&](std::uint32_t last_sequence) {
    for (std::uint32_t sequence = cache.get_next_block().sequence; sequence <= last_sequence; ++sequence) {
      now += 100ms;
      cache.add_block(now, {{{.id = {1, sequence}, .is_keyframe = sequence % 40 == 0}}, now - 200ms, now});
    }
    return cache.get_blocks(now, kLiveDeadline).front().block.header.id.sequence;
  };
  EXPECT_EQ(add_blocks_through(39), 0);
  EXPECT_EQ(add_blocks_through(45), 27);
  EXPECT_EQ(add_blocks_through(70), 40);
}

TEST(KeyframeFilter, ResumesAtTheKeyframeAfterAGap) {
  KeyframeFilter filter;
  EXPECT_FALSE(filter.admit_block({.id = {1, 0}}));
  EXPECT_TRUE(filter.admit_block({.id = {1, 1}, .is_keyframe = true}));
  EXPECT_TRUE(filter.admit_block({.id = {1, 2}}));
  EXPECT_FALSE(filter.admit_block({.id = {1, 4}}));
  EXPECT_FALSE(filter.admit_block({.id = {1, 5}}));
  EXPECT_TRUE(filter.admit_block({.id = {1, 6}, .is_keyframe = true}));
  EXPECT_FALSE(filter.admit_block({.id = {2, 7}}));
}

}  // namespace
}  // namespace ridgeline
