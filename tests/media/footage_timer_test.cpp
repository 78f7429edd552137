#include "media/footage_timer.h"

#include <gmock/gmock.h>

#include "media/frame_record.h"
#include "media/time_lapse.h"

namespace ridgeline {
namespace {

using testing::ElementsAre;

constexpr UtcTime kStart{1'000'000s};

struct BlockTimes {
  // The frames' timestamps, the camera node's monotonic clock, and how far its UTC has been stepped.
  int timestamp_ms = 0;
  int capture_ms = 0;
  int step_ms = 0;
  bool is_keyframe = true;
  BootId boot_id{1};
};

// Two frames of 100 ms.
Block make_block(const BlockTimes& times, Duration second_frame_offset = 100ms) {
  Bytes media;
  for (const Duration offset : {0us, second_frame_offset}) {
    const std::int64_t ticks = to_ticks(times.timestamp_ms * 1ms + offset);
    append_frame_record({.decode_ticks = ticks, .presentation_ticks = ticks}, media);
  }
  return {{.boot_id = times.boot_id,
           .capture_time = MonotonicTime{times.capture_ms * 1ms},
           .capture_utc = kStart + (times.capture_ms + times.step_ms) * 1ms,
           .duration = 200ms,
           .is_keyframe = times.is_keyframe},
          SharedBytes(std::move(media))};
}

// Returns each block's start in milliseconds, and marks a clock step with "!".
std::vector<std::string> time_blocks(const std::vector<BlockTimes>& blocks) {
  FootageTimer timer;
  std::vector<std::string> starts;
  const auto take_blocks = [&] {
    while (const std::optional<TimedBlock> timed = timer.take_block()) {
      const auto start = std::chrono::round<std::chrono::milliseconds>(timed->intervals.front().begin - kStart);
      starts.push_back((timed->follows_clock_step ? "!" : "") + std::to_string(start.count()));
    }
  };
  for (const BlockTimes& times : blocks) {
    timer.add_block(make_block(times));
    take_blocks();
  }
  timer.finish();
  take_blocks();
  return starts;
}

TEST(FootageTimerTest, ReopensAHoleThatTheTimestampsOmit) {
  EXPECT_THAT(time_blocks({{0, 0}, {200, 3250}, {400, 3400}, {600, 3610}}), ElementsAre("0", "3200", "3400", "3600"));
}

TEST(FootageTimerTest, IgnoresLateArrivalsThatCatchUp) {
  EXPECT_THAT(time_blocks({{0, 0}, {200, 1000}, {400, 1010}, {600, 1020}, {800, 1030}, {1000, 1035}}),
              ElementsAre("0", "200", "400", "600", "800", "1000"));
}

TEST(FootageTimerTest, FollowsUtcWhenTheTimestampsDrift) {
  for (const int capture_step_ms : {198, 202}) {
    std::vector<BlockTimes> blocks(1000);
    for (int index = 0; index < std::ssize(blocks); ++index) blocks[index] = {200 * index, capture_step_ms * index};
    const std::vector<std::string> starts = time_blocks(blocks);
    ASSERT_EQ(starts.size(), blocks.size());
    for (std::size_t index = 0; index < blocks.size(); ++index) {
      ASSERT_NEAR(std::stoi(starts[index]), blocks[index].capture_ms, 41);
    }
  }
}

TEST(FootageTimerTest, BoundsItsLookahead) {
  FootageTimer timer;
  timer.add_block(make_block({0, 0}));
  EXPECT_TRUE(timer.take_block());
  int time_ms = 0;
  while (!timer.take_block()) {
    time_ms += 200;
    ASSERT_LT(time_ms, 31'000);
    timer.add_block(make_block({time_ms, time_ms + 3000}));
  }
}

TEST(FootageTimerTest, FindsAHoleInsideABlock) {
  FootageTimer timer;
  timer.add_block(make_block({0, 0}, /*second_frame_offset=*/700ms));
  const std::vector<TimedBlock::Interval> intervals = timer.take_block().value().intervals;
  ASSERT_EQ(intervals.size(), 2);
  EXPECT_EQ(intervals[1].begin - intervals[0].end, 600ms);
}

TEST(FootageTimerTest, ReportsAClockStepAtTheNextKeyframe) {
  EXPECT_THAT(time_blocks({{0, 0}, {200, 200, -40'000, false}, {400, 400, -40'000}}),
              ElementsAre("0", "200", "!-39600"));
  EXPECT_THAT(time_blocks({{0, 0}, {200, 200, 7'200'000}}), ElementsAre("0", "!7200200"));
  // The dates alone would suggest a gap of 2 s.
  EXPECT_THAT(time_blocks({{0, 0}, {42'000, 42'000, -40'000}}), ElementsAre("0", "!2000"));
  EXPECT_THAT(time_blocks({{0, 9000}, {0, 0, 0, true, BootId{2}}}), ElementsAre("9000", "!0"));
}

TEST(FootageTimerTest, ReportsTheSmallestStepOfACameraNode) {
  EXPECT_THAT(time_blocks({{0, 0}, {200, 200, 500}}), ElementsAre("0", "!700"));
  EXPECT_THAT(time_blocks({{0, 0}, {200, 200, -500}}), ElementsAre("0", "!-300"));
}

TEST(TimeLapseSamplerTest, KeepsOnePicturePerIntervalWhateverTheGop) {
  for (const Duration interval : {2s, 60s}) {
    for (const Duration gop : {33ms, 1000ms, 1500ms, 2000ms}) {
      TimeLapseSampler sampler(interval);
      UtcTime next_listed_time;
      int picture_count = 0;
      for (int index = 0; index * gop < 120 * interval - 300ms; ++index) {
        const UtcTime time = kStart + index * gop + (index * 7 % 5 - 2) * 5ms;
        if (time < next_listed_time) continue;
        next_listed_time = time + sampler.get_keyframe_spacing();
        picture_count += sampler.admit_keyframe(time) ? 1 : 0;
      }
      EXPECT_EQ(picture_count, 120) << gop.count();
    }
  }
}

}  // namespace
}  // namespace ridgeline
