#include "camera/block_builder.h"

#include <gtest/gtest.h>

#include "media/frame_record.h"
#include "wire/byte_mutations.h"

namespace ridgeline {
namespace {

constexpr Duration kFrameDuration = 40ms;
constexpr int kGopFrameCount = 21;

CapturedFrame make_frame(int index, std::size_t size_bytes = 100) {
  return {{.is_keyframe = index % kGopFrameCount == 0, .data = SharedBytes(make_random_bytes(size_bytes, index))},
          MonotonicTime{100s} + index * kFrameDuration,
          kFrameDuration};
}

TEST(BlockBuilderTest, BlockHoldsItsFramesAndClosesOnTheLastOne) {
  BlockBuilder builder;
  Bytes streamed;
  for (int index = 0; index < 5; ++index) {
    EXPECT_FALSE(builder.is_open() && builder.is_full());
    std::ranges::copy(builder.add_frame(make_frame(index).capture_time, make_frame(index), 200ms),
                      std::back_inserter(streamed));
  }
  EXPECT_TRUE(builder.is_full());
  const Block block = builder.close();
  EXPECT_EQ(block.header,
            (BlockHeader{
                .capture_time = make_frame(0).capture_time, .duration = 200ms, .frame_count = 5, .is_keyframe = true}));
  EXPECT_EQ(copy_bytes(block.media.view()), streamed);
  EXPECT_EQ(copy_bytes(parse_frame_records(block.media).value().at(4).data.view()), make_random_bytes(100, 4));
}

TEST(BlockBuilderTest, DividesAKnownGopEvenly) {
  BlockBuilder builder;
  std::vector<int> frame_counts;
  for (int index = 0; index < 2 * kGopFrameCount; ++index) {
    if (builder.must_close_before(make_frame(index))) builder.close();
    if (index == kGopFrameCount) frame_counts.clear();
    builder.add_frame(make_frame(index).capture_time, make_frame(index), 200ms);
    if (builder.is_full()) frame_counts.push_back(builder.close().header.frame_count);
  }
  EXPECT_FALSE(builder.is_open());
  EXPECT_EQ(builder.get_gop_duration(), kGopFrameCount * kFrameDuration);
  std::ranges::sort(frame_counts);
  EXPECT_EQ(frame_counts, (std::vector<int>{5, 5, 5, 6}));
}

TEST(BlockBuilderTest, ClosesBeforeAKeyframeOrALargeFrameOrOnTimeout) {
  BlockBuilder builder;
  EXPECT_EQ(builder.get_timeout(), kNever);
  builder.add_frame(make_frame(0).capture_time, make_frame(0), 200ms);
  EXPECT_FALSE(builder.must_close_before(make_frame(1)));
  EXPECT_TRUE(builder.must_close_before(make_frame(kGopFrameCount)));
  EXPECT_TRUE(builder.must_close_before(make_frame(4))) << "a hole of 120 ms";
  EXPECT_TRUE(builder.must_close_before(make_frame(1, kMaxVideoFrameBytes)));
  EXPECT_GT(builder.get_timeout(), make_frame(4).capture_time);
  EXPECT_LT(builder.get_timeout(), make_frame(10).capture_time);
}

TEST(BlockBuilderTest, DurationFollowsTheCaptureTimes) {
  BlockBuilder builder;
  for (const int index : {0, 1, 3}) builder.add_frame(make_frame(index).capture_time, make_frame(index), 200ms);
  EXPECT_EQ(builder.close().header.duration, 4 * kFrameDuration);
}

TEST(BlockBuilderTest, TimeoutCountsFromTheArrivalOfABackdatedFrame) {
  BlockBuilder builder;
  const MonotonicTime now = make_frame(0).capture_time + 3s;
  builder.add_frame(now, make_frame(0), 200ms);
  EXPECT_EQ(builder.get_planned_close_time(), now);
  EXPECT_GT(builder.get_timeout(), now + 4 * kFrameDuration);
}

}  // namespace
}  // namespace ridgeline
