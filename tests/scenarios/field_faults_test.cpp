// Common faults of cameras and recorders that involve the whole system.
#include <fmt/format.h>

#include "scenarios/scenario_run.h"

namespace ridgeline {
namespace {

TEST(FieldFaults, VideoWithRareKeyframesIsDeliveredAndSaved) {
  const ScenarioRun run(kSmallValley, {"video.gop_s=60", "video.bitrate_kbit_s=100"});
  EXPECT_GE(run.get_figure("/on_time_ratio"), 0.98);
  EXPECT_EQ(run.get_figure("/saved_ratio"), 1);
}

TEST(FieldFaults, FullArchiveDisksStopSavingButNotLiveVideo) {
  std::string text = kSmallValley;
  for (int index = 0; index < 3; ++index) {
    text += fmt::format("[[event]]\nat_s = 0\naction = 'disk_full'\ntarget = 'archive:{}'\n", index);
  }
  const ScenarioRun run(text);
  EXPECT_GE(run.get_figure("/on_time_ratio"), 0.99);
  EXPECT_EQ(run.get_figure("/saved_ratio"), 0);
}

}  // namespace
}  // namespace ridgeline
