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

// The brief's feedback loop: more symbols would lengthen the delay that has caused them.
TEST(Redundancy, DoesNotRiseWithDelaysThatLoadCauses) {
  const std::string chain = R"(
      duration_s = 40
      topology = {layout = "chain", hop_count = 8, camera_count = 2, gateway_count = 1}
      radio.loss = [0.05, 0.1]
      video = {bitrate_kbit_s = 400, substream_ratio = 0}
      viewers.count = 0
      )";
  const auto measure_live_send_ratio = [](const std::string& text) {
    const ScenarioRun run(text);
    return run.get_figure("/node_counters/symbol_bytes_sent_total") /
           run.get_figure("/node_counters/video_bytes_captured_total");
  };
  const double idle_ratio = measure_live_send_ratio(chain);
  for (const std::string& event : {make_event("slow_cpu", "all_relays", 0, "wakeup_us = 6000\nframe_us = 100"),
                                   make_event("slow_cpu", "all_relays", 0, "wakeup_us = 8000\nframe_us = 100"),
                                   make_event("throttle", "all_relays", 0, "factor = 0.04")}) {
    // The margin is for the repairs that the gateway requests.
    EXPECT_LE(measure_live_send_ratio(chain + event), idle_ratio + 0.05) << event;
  }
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
