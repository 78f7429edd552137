// The whole product on small maps. ScenarioRun checks all five promises in every test; the expectations here add that
// the promises were not kept by delivering nothing.
#include <fmt/format.h>

#include "runtime/text_file.h"
#include "scenarios/scenario_run.h"

namespace ridgeline {
namespace {

std::map<std::string, std::string> read_outputs(const ScenarioRun& run) {
  std::map<std::string, std::string> files;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(run.get_directory())) {
    if (entry.is_regular_file()) files[entry.path().filename()] = read_text_file(entry.path());
  }
  return files;
}

TEST(Determinism, TheOutputsDependOnTheSeedAndNotOnTheThreadCount) {
  const std::string text = kSmallValley + make_event("kill", "busiest_relays:3", 1, "duration_s = 1") +
                           make_event("power_loss", "archive:0", 1, "duration_s = 1") +
                           make_event("kill", "gateway:1", 2, "duration_s = 1");
  const auto expected = read_outputs(ScenarioRun(text, {"duration_s=4"}, 1));
  ASSERT_GT(expected.size(), 15);
  EXPECT_TRUE(read_outputs(ScenarioRun(text, {"duration_s=4"}, 3)) == expected);
  EXPECT_FALSE(read_outputs(ScenarioRun(text, {"duration_s=4", "seed=2"}, 1)) == expected);
}

TEST(Delivery, CarriesAndSavesAllVideoOverLossyLinks) {
  const ScenarioRun run(kSmallValley);
  EXPECT_NEAR(run.get_figure("/captured_mbit_s"), 6 * 0.4, 0.15);
  EXPECT_GE(run.get_figure("/link_loss/realized"), run.get_figure("/link_loss/mean") - 0.08);
  EXPECT_GE(run.get_figure("/hop_count/min"), 3);
  EXPECT_GE(run.get_figure("/on_time_ratio"), 0.99);
  EXPECT_GE(run.get_figure("/watched_viewable_ratio"), 0.97);
  EXPECT_EQ(run.get_figure("/saved_ratio"), 1);
}

TEST(Delivery, BlocksAreNotOvertakenOnAPathThatFades) {
  const ScenarioRun run(R"(
      duration_s = 60
      topology = {layout = "chain", hop_count = 12, camera_count = 1}
      radio = {loss = [0.2, 0.2], burst_ms = [25, 25]}
      video.bitrate_kbit_s = 500
      viewers.count = 0
      )");
  EXPECT_EQ(run.get_figure("/blocks_captured"), 120);
  EXPECT_EQ(run.get_figure("/on_time_ratio"), 1);
}

TEST(Delivery, KeepsThePromisesWithALongHopDelay) {
  EXPECT_GE(ScenarioRun(kSmallValley, {"radio.hop_delay_ms=40"}).get_figure("/on_time_ratio"), 0.99);
}

// Several links of each relay are in a fade at any time, which must not be taken for dead neighbors.
TEST(Delivery, KeepsTheThroughputOfLoadedRoutesInHeavyRain) {
  const ScenarioRun run(R"(
      warmup_s = 5
      duration_s = 12
      radio.rate_mbit_s = 20
      video.bitrate_spread = 0.3
      viewers = {count = 2, cameras_per_viewer = 2}
      event = [{at_s = 0, action = "weather", center_km = [6, 5], radius_km = 7, extra_loss = 0.45, ramp_s = 1}]
      [topology]
      width_km = 12
      height_km = 10
      relay_count = 80
      camera_count = 24
      camera_hops = [2, 4]
      gateway_positions_km = [[6, 5]]
      )");
  EXPECT_GE(run.get_figure("/viewable_ratio"), 0.9);
}

// Other seeds can still miss the limit, as bug 35 says.
class SlowedRadios : public testing::TestWithParam<int> {};

TEST_P(SlowedRadios, DoNotDelayReroutingAroundDeadRelays) {
  const ScenarioRun run(R"(
      warmup_s = 5
      duration_s = 13
      video = {bitrate_kbit_s = 400, bitrate_spread = 0.3, frame_rate = 10, substream_ratio = 0}
      viewers.count = 3
      event = [{at_s = 4, action = "kill", target = "busiest_relays:10"},
               {at_s = 4, action = "throttle", target = "all_relays", factor = 0.012}]
      [topology]
      width_km = 15
      height_km = 8
      relay_count = 80
      camera_count = 10
      camera_hops = [3, 6]
      gateway_positions_km = [[2, 2], [2, 6]]
      )",
                        {"seed=" + std::to_string(GetParam())});
  EXPECT_EQ(run.get_figure("/violations/slow_reroute"), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, SlowedRadios, testing::Range(1, 13));

// Nodes send ack copies and probes into fades, so realized loss matches the mean only if fades are too short to detect.
TEST(Delivery, RealizedLossMatchesTheMeanWithoutLongFades) {
  const ScenarioRun run(kSmallValley, {"radio.burst_ms=[0.1,0.1]"});
  EXPECT_NEAR(run.get_figure("/link_loss/realized"), run.get_figure("/link_loss/mean"), 0.08);
}

TEST(BitExactness, HoldsWhenManyFramesAreCorruptedOrDuplicated) {
  const ScenarioRun run(kSmallValley, {"radio.corruption_rate=0.05", "radio.duplication_rate=0.05"});
  EXPECT_GT(run.get_figure("/node_counters/frames_malformed_total"), 1000);
  EXPECT_GE(run.get_figure("/on_time_ratio"), 0.98);
}

TEST(BitExactness, ReportsAnOutageAndBackfillsIt) {
  const ScenarioRun run(kSmallValley + make_event("isolate", "all_cameras", 2, "duration_s = 6"), {"drain_s=10"});
  EXPECT_NEAR(run.get_figure("/on_time_ratio"), 0.5, 0.15);
  EXPECT_EQ(run.get_figure("/saved_ratio"), 1);
}

TEST(Ordering, HoldsWhilePausedRelaysReleaseOldFrames) {
  const ScenarioRun run(kSmallValley + make_event("pause", "busiest_relays:5", 2, "duration_s = 1") +
                        make_event("pause", "gateway_neighbors:0:3", 5, "duration_s = 4"));
  EXPECT_GE(run.get_figure("/on_time_ratio"), 0.9);
}

TEST(Ordering, HoldsAcrossRebootsWithWrongClocksAndOldDisks) {
  const ScenarioRun run(kSmallValley + make_event("clock_step", "all_cameras", 1, "offset_s = -86400") +
                        make_event("clock_step", "gateway:0", 1, "offset_s = -86400") +
                        make_event("wipe", "all_cameras", 2, "duration_s = 0.2") +
                        make_event("rollback", "all_cameras", 7, "duration_s = 0.2\nsnapshot_at_s = 1"));
  EXPECT_GE(run.get_figure("/on_time_ratio"), 0.7);
}

TEST(Ordering, HoldsAcrossGatewayFailover) {
  for (const char* action : {"kill", "pause", "isolate_wired", "isolate_radio"}) {
    SCOPED_TRACE(action);
    const ScenarioRun run(kSmallValley + make_event(action, "gateway:0", 2, "duration_s = 7"));
    EXPECT_GE(run.get_figure("/on_time_ratio"), 0.7);
    EXPECT_EQ(run.get_figure("/saved_ratio"), 1);
  }
}

TEST(Ordering, CamerasPreferAGatewayInTheMinorityToAnOfflineOne) {
  const ScenarioRun run(kSmallValley + make_event("kill", "archive:0", 0, "duration_s = 9") +
                        make_event("kill", "archive:1", 0, "duration_s = 9") +
                        make_event("isolate_wired", "gateway:0", 1, "duration_s = 8"));
  EXPECT_GE(run.get_figure("/on_time_ratio"), 0.8);
}

TEST(Ordering, ASlowViewerDelaysNoOneElse) {
  const ScenarioRun run(kSmallValley,
                        {"viewers.slow_count=1", "viewers.cameras_per_viewer=6", "video.bitrate_kbit_s=1500"});
  EXPECT_GE(run.get_figure("/on_time_ratio"), 0.99);
  EXPECT_LE(run.get_figure("/latency_ms/p99"), 800);
}

TEST(Durability, SavedBlocksSurviveEachFaultOfOneArchiveNode) {
  const std::map<std::string, std::string> faults{
      {"power_loss", ""}, {"wipe", ""},          {"rollback", "snapshot_at_s = 0"},
      {"disk_full", ""},  {"fsync_failure", ""}, {"bit_rot", "bit_count = 50"}};
  for (const auto& [action, keys] : faults) {
    SCOPED_TRACE(action);
    // Node 2 misses the first blocks and node 1 is down for the read-back, so the repaired copies are needed.
    const ScenarioRun run(kSmallValley + make_event("kill", "archive:2", 0, "duration_s = 2") +
                              make_event(action, "archive:0", 2, "duration_s = 1\n" + keys) +
                              make_event("kill", "archive:1", 10),
                          {"duration_s=6"});
    EXPECT_EQ(run.get_figure("/saved_ratio"), 1);
  }
}

TEST(Durability, WithTwoArchiveNodesDownVideoIsLiveAndNotSaved) {
  const ScenarioRun run(kSmallValley + make_event("kill", "archive:0", 0) + make_event("kill", "archive:1", 0));
  EXPECT_GE(run.get_figure("/on_time_ratio"), 0.99);
  EXPECT_EQ(run.get_figure("/saved_ratio"), 0);
}

TEST(Rerouting, AvoidsFailedRelaysWithoutLoops) {
  for (const char* action : {"kill", "isolate", "one_way_links"}) {
    SCOPED_TRACE(action);
    const ScenarioRun run(kSmallValley + make_event(action, "busiest_relays:6", 2));
    EXPECT_LE(run.get_figure("/longest_gap_ms"), 2000);
    EXPECT_EQ(run.get_figure("/frame_drops/hop_limit"), 0);
  }
}

TEST(Rerouting, FindsTheWayAroundANewVoid) {
  const ScenarioRun run(kSmallValley + make_event("kill", "area:6:2:3.5", 2));
  EXPECT_GE(run.get_figure("/on_time_ratio"), 0.8);
  EXPECT_EQ(run.get_figure("/frame_drops/hop_limit"), 0);
}

TEST(Workload, SurgeAndFocusChangeTheLoad) {
  const ScenarioRun run(kSmallValley + make_event("surge", "all_cameras", 0, "factor = 3\nduration_s = 6") +
                        make_event("focus", "all_cameras", 1, "duration_s = 1"));
  EXPECT_NEAR(run.get_figure("/captured_mbit_s"), 2 * 6 * 0.4, 0.4);
  const std::string history = read_text_file(run.get_directory() / "history" / "viewer-0.jsonl");
  for (int camera = 0; camera < 6; ++camera)
    EXPECT_NE(history.find(fmt::format("\"camera\":{}", camera)), std::string::npos);
}

}  // namespace
}  // namespace ridgeline
