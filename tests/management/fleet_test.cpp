// Whole operations through real gateways, relays and camera nodes, in virtual time.
#include <gmock/gmock.h>

#include "scenarios/scenario_run.h"
#include "support/known_bug.h"

namespace ridgeline {
namespace {

constexpr const char* kManagement = "[management]\nsoak_s = 3\nrevert_timeout_s = 10\n";

constexpr const char* kChain = R"(
    warmup_s = 5
    topology = {layout = "chain", hop_count = 12, camera_count = 1, gateway_count = 1}
    radio.loss = [0.2, 0.2]
    video.bitrate_kbit_s = 200
    viewers = {count = 1, cameras_per_viewer = 1}
    )";

std::string make_operation(std::string_view action, double start_s, std::string_view keys = "") {
  return fmt::format("[[event]]\nat_s = {}\naction = '{}'\n{}\n", start_s, action, keys);
}

ScenarioRun run_fleet(const std::string& map, int duration_s, const std::string& events) {
  return ScenarioRun(map + kManagement + events,
                     {fmt::format("duration_s={}", duration_s), "video.bitrate_kbit_s=200"});
}

// Of five runs in which `apply` gives a camera's two relays this rate. Each of its blocks starts with a keyframe.
int count_reverted_runs(double rate_mbit_s) {
  constexpr const char* kShortChain = R"(
      warmup_s = 8
      duration_s = 45
      topology = {layout = "chain", hop_count = 3, camera_count = 1, gateway_count = 1}
      radio.loss = [0.0, 0.0]
      video = {bitrate_kbit_s = 200, frame_rate = 15, gop_s = 0.5, substream_ratio = 0}
      viewers.count = 0
      management = {soak_s = 1, revert_timeout_s = 15}
      )";
  int run_count = 0;
  for (int seed = 1; seed <= 5; ++seed) {
    const TemporaryDirectory directory;
    const std::string event =
        make_operation("apply_settings", 1 + seed / 10.0, fmt::format("rate_mbit_s = {}", rate_mbit_s));
    const auto report =
        run_simulation(parse_scenario(kShortChain + event, "scenario.toml", {fmt::format("seed={}", seed)}),
                       {directory.get_path(), 1});
    run_count += report.at("management").at("reverted_node_count") > 0 ? 1 : 0;
  }
  return run_count;
}

TEST(FleetTest, ARateThatKeepsACameraLiveWithSinglePicturesReverts) {
  EXPECT_EQ(count_reverted_runs(0.16), 5);
  EXPECT_EQ(count_reverted_runs(2), 0);
}

TEST(FleetTest, ARateThatPassesVideoForAFewSecondsAtATimeReverts) {
  EXPECT_KNOWN_BUG(550, count_reverted_runs(0.21) == 5);
}

TEST(FleetTest, ARotationLosesNoVideo) {
  const ScenarioRun run = run_fleet(kSmallValley, 20, make_operation("rotate_mesh_key", 3));
  EXPECT_EQ(run.get_figure("/management/unreached_node_count"), 0);
  EXPECT_LT(run.get_figure("/management/completion_ms"), 15'000);
  EXPECT_GT(run.get_figure("/viewable_ratio_min"), 0.999);
}

// ScenarioRun checks that the video is back within the 5 s of promise 5.
TEST(FleetTest, EveryNodeBehindADarkRelayCatchesUpAfterARotation) {
  for (const char* dark_relay : {"relay:0", "relay:5", "relay:10"}) {
    const ScenarioRun run = run_fleet(
        kChain, 90, make_event("kill", dark_relay, 1, "duration_s = 60") + make_operation("rotate_mesh_key", 3));
    EXPECT_EQ(run.get_figure("/management/unreached_node_count"), 0);
    EXPECT_EQ(run.get_figure("/management/reverted_node_count"), 0);
    EXPECT_EQ(run.get_figure("/saved_ratio"), 1);
  }
}

TEST(FleetTest, ABrokenReleaseStopsAtItsCanaryAndAGoodOneFollows) {
  const ScenarioRun run = run_fleet(kSmallValley, 100,
                                    make_operation("roll_out", 3, "size_mib = 0.5\nis_broken = true") +
                                        make_operation("roll_out", 35, "size_mib = 0.5"));
  EXPECT_EQ(run.get_figure("/management/unreached_node_count"), 0);
  EXPECT_EQ(run.get_figure("/management/reverted_node_count"), 1);
  EXPECT_LT(run.get_figure("/management/operations/0/completion_ms"), 30'000);
  EXPECT_THAT(run.get_figure("/management/operations/1/max_received_ratio"),
              testing::AllOf(testing::Ge(1), testing::Le(1.3)));
  EXPECT_GT(run.get_figure("/viewable_ratio"), 0.97);
}

TEST(FleetTest, TheCheckReportsACameraThatARolloutCutsOff) {
  const TemporaryDirectory directory;
  const std::string events = make_operation("roll_out", 1, "size_mib = 0.1\nis_broken = true");
  run_simulation(parse_scenario(std::string(kChain) + kManagement + events, "scenario.toml", {"duration_s=35"}),
                 {directory.get_path(), 1});
  EXPECT_THAT(format_check_result(check_history(directory.get_path())), testing::HasSubstr("1 slow_reroute"));
}

TEST(FleetTest, AReleaseCrossesTwelveLossyHopsDespitePowerLosses) {
  std::string events = make_operation("roll_out", 1, "size_mib = 1");
  for (const double start_s : {3, 9, 17, 23})
    events += make_event("power_loss", "random_relays:2", start_s, "duration_s = 1");
  const ScenarioRun run = run_fleet(kChain, 90, events);
  EXPECT_EQ(run.get_figure("/management/unreached_node_count"), 0);
  EXPECT_EQ(run.get_figure("/management/reverted_node_count"), 0);
}

TEST(FleetTest, AnotherGatewayFinishesTheOperationsOfOneThatFails) {
  const ScenarioRun run =
      run_fleet(kSmallValley, 190,
                make_operation("apply_settings", 1) + make_operation("roll_out", 2, "size_mib = 0.2") +
                    make_event("kill", "gateway:0", 14, "duration_s = 30"));
  EXPECT_EQ(run.get_figure("/management/unreached_node_count"), 0);
  EXPECT_EQ(run.get_figure("/management/reverted_node_count"), 0);
}

}  // namespace
}  // namespace ridgeline
