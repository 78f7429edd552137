// The substream and repair after a failure, each by itself.
#include "scenarios/scenario_run.h"

namespace ridgeline {
namespace {

TEST(Substream, IsNotSentWhileTheMainStreamArrives) {
  const ScenarioRun run(kSmallValley);
  EXPECT_EQ(run.get_figure("/viewable_ratio"), 1);
  EXPECT_LE(run.get_figure("/camera_send_ratio"), 1.05);
}

TEST(Remedies, EachShortensTheFreezeAfterAGatewayFails) {
  const std::string text = kSmallValley + make_event("kill", "gateway:0", 3.3, "duration_s = 2") +
                           make_event("kill", "gateway:1", 8.1, "duration_s = 2");
  const ScenarioRun neither(text, {"protocol.substream=off", "protocol.repair=off"});
  const ScenarioRun substream(text, {"protocol.repair=off"});
  const ScenarioRun repair(text, {"protocol.substream=off"});
  EXPECT_LT(neither.get_figure("/viewable_ratio"), 0.98);
  EXPECT_GT(substream.get_figure("/live_ratio"), neither.get_figure("/live_ratio") + 0.01);
  EXPECT_GT(repair.get_figure("/viewable_ratio"), neither.get_figure("/viewable_ratio") + 0.01);
  EXPECT_LE(ScenarioRun(text).get_figure("/longest_freeze_ms"), 1000);
}

// A quarter of each GOP's 5 MB is its keyframe.
TEST(LargeKeyframes, AreNotOvertakenOverTwelveHops) {
  const ScenarioRun run(R"(
      duration_s = 48
      topology = {layout = "chain", hop_count = 12, camera_count = 1}
      video = {bitrate_kbit_s = 5000, bitrate_spread = 0, gop_s = 8}
      viewers = {count = 1, cameras_per_viewer = 1}
      )");
  EXPECT_GE(run.get_figure("/viewable_ratio"), 0.95);
}

TEST(Shedding, DoesNotIncludeTheOutageAfterTheOnlyRelayFails) {
  const std::string chain = R"(
      duration_s = 30
      topology = {layout = "chain", hop_count = 2, camera_count = 1}
      radio = {loss = [0.05, 0.05], rate_mbit_s = 1}
      viewers.count = 0
      )";
  EXPECT_GT(ScenarioRun(chain).get_figure("/shed_ratio"), 0.3);
  EXPECT_LT(ScenarioRun(chain + make_event("kill", "all_relays", 0)).get_figure("/shed_ratio"), 0.1);
}

}  // namespace
}  // namespace ridgeline
