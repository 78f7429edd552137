#include "media/source_timeline.h"

#include <gmock/gmock.h>

namespace ridgeline {
namespace {

using testing::ElementsAre;

constexpr std::int64_t kIntervalTicks = 100;
constexpr std::int64_t kMaxStepTicks = 900'000;

std::vector<std::int64_t> repair_ticks(const std::vector<std::optional<std::int64_t>>& source_ticks) {
  SourceTimeline timeline;
  std::vector<std::int64_t> repaired_ticks;
  for (const auto& ticks : source_ticks) {
    const FrameTimestamps timestamps = timeline.append_frame({ticks, kIntervalTicks}, kMaxStepTicks);
    EXPECT_EQ(timestamps.decode_ticks, timestamps.presentation_ticks);
    repaired_ticks.push_back(timestamps.presentation_ticks);
  }
  return repaired_ticks;
}

TEST(SourceTimelineTest, KeepsAVariableFrameRate) {
  EXPECT_THAT(repair_ticks({-50, 40, 150, 90'000}), ElementsAre(0, 90, 200, 90'050));
}

TEST(SourceTimelineTest, BridgesAJumpWithTheMeasuredInterval) {
  EXPECT_THAT(repair_ticks({0, 70, 140, 9'000'000, 9'000'070, 5}), ElementsAre(0, 70, 140, 210, 280, 350));
}

TEST(SourceTimelineTest, FillsInAbsentAndStuckTimestamps) {
  EXPECT_THAT(repair_ticks({std::nullopt, 500, std::nullopt, 700}), ElementsAre(0, 100, 200, 300));
  EXPECT_THAT(repair_ticks({7, 7, 7, 7}), ElementsAre(0, 100, 200, 300));
}

TEST(SourceTimelineTest, AnIsolatedRepeatDoesNotStretchTheTimeline) {
  EXPECT_THAT(repair_ticks({0, 100, 100, 300}), ElementsAre(0, 100, 150, 300));
}

TEST(SourceTimelineTest, ALongIntervalNeedsTwoSamples) {
  SourceTimeline timeline;
  std::vector<std::int64_t> intervals;
  for (const std::int64_t ticks : {0, 360'000, 720'000}) {
    timeline.append_frame({ticks, kIntervalTicks}, kMaxStepTicks);
    intervals.push_back(timeline.get_frame_interval_ticks());
  }
  EXPECT_THAT(intervals, ElementsAre(kIntervalTicks, 90'000, 360'000));
}

TEST(SourceTimelineTest, LearnsAnUndeclaredReorderDepth) {
  SourceTimeline timeline;
  std::int64_t last_decode_ticks = -1;
  std::vector<std::int64_t> presentation_ticks;
  for (const std::int64_t display_index : {0, 2, 1, 4, 3, 6, 5}) {
    const FrameTimestamps timestamps = timeline.append_frame(
        {display_index * kIntervalTicks, kIntervalTicks, static_cast<std::size_t>(display_index % 2)}, kMaxStepTicks);
    EXPECT_GT(timestamps.decode_ticks, std::exchange(last_decode_ticks, timestamps.decode_ticks));
    EXPECT_GE(timestamps.presentation_ticks, timestamps.decode_ticks);
    presentation_ticks.push_back(timestamps.presentation_ticks);
  }
  // Only the first B-frame is misplaced.
  EXPECT_THAT(presentation_ticks, ElementsAre(0, 200, 201, 400, 300, 600, 500));
}

}  // namespace
}  // namespace ridgeline
