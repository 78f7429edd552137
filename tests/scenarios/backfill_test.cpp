// Conditions under which spooled footage must still reach the archive.
#include <algorithm>
#include <set>

#include "scenarios/scenario_run.h"
#include "support/json_lines.h"
#include "support/known_bug.h"

namespace ridgeline {
namespace {

std::string make_chain(int hop_count, int duration_s, int drain_s) {
  return fmt::format(R"(
      duration_s = {}
      drain_s = {}
      topology = {{layout = "chain", hop_count = {}, camera_count = 1}}
      radio.loss = [0.05, 0.05]
      viewers.count = 0
      )",
                     duration_s, drain_s, hop_count);
}

// The source of camera 0 delivers next to nothing from `start_s` on.
std::string make_source_failure(double start_s) {
  return make_event("slow_source", "camera:0", start_s, "speed = 0.001\nbuffer_s = 600");
}

TEST(Backfill, SavesAnOutageOverARouteWithALongDelay) {
  const ScenarioRun run(make_chain(15, 20, 15) + make_event("isolate_radio", "camera:0", 2, "duration_s = 10"),
                        {"radio.hop_delay_ms=30", "video.bitrate_kbit_s=500"});
  EXPECT_EQ(run.get_figure("/saved_ratio"), 1);
}

TEST(Backfill, KeepsAsMuchOfAnOutageAsFourFifthsOfTheDiskHold) {
  const TemporaryDirectory directory;
  const std::string text = make_chain(2, 40, 60) + make_event("isolate_radio", "camera:0", 0, "duration_s = 40");
  const auto report =
      run_simulation(parse_scenario(text, "scenario.toml", {"video.spool_disk_mib=5"}), {directory.get_path(), 1});
  // The outage has 7.5 MB of video.
  EXPECT_NEAR(report.at("saved_ratio").get<double>(), 0.8 * (5 << 20) / 7.5e6, 0.06);
}

TEST(Backfill, SavesKeyframeBlocksOverARouteFarSlowerThanTheVideoWas) {
  for (const auto& [factor, drain_s] : {std::pair{0.007, 200}, {0.002, 900}}) {
    SCOPED_TRACE(factor);
    const ScenarioRun run(make_chain(3, 6, drain_s) + make_event("isolate_radio", "camera:0", 1, "duration_s = 6") +
                              make_source_failure(5) +
                              make_event("throttle", "all_relays", 6, fmt::format("factor = {}", factor)),
                          {"video.substream_ratio=0"});
    EXPECT_EQ(run.get_figure("/saved_ratio"), 1);
  }
}

TEST(Backfill, ReturnsToItsFullRateAfterALongOverload) {
  const ScenarioRun run(
      make_chain(3, 130, 170) + make_event("throttle", "all_relays", 1, "factor = 0.025\nduration_s = 128"),
      {"topology.camera_count=3"});
  EXPECT_LT(run.get_figure("/viewable_ratio"), 0.4);
  EXPECT_EQ(run.get_figure("/saved_ratio"), 1);
}

// Each camera's floor sends the bytes of at least one block in this time.
TEST(Backfill, SavesBlocksAtItsFloorInALastingOverload) {
  const ScenarioRun run(make_chain(3, 180, 0),
                        {"topology.camera_count=3", "radio.rate_mbit_s=4", "radio.loss=[0.05, 0.4]"});
  ASSERT_LT(run.get_figure("/viewable_ratio"), 0.5);
  ASSERT_GT(run.get_figure("/time_budget/airtime/groups/last_hop/shares/backfill"), 0.004);
  std::set<std::pair<CameraId, std::uint64_t>> shed_blocks;
  std::set<std::pair<CameraId, std::uint64_t>> saved_blocks;
  for (const auto& file : std::filesystem::directory_iterator(run.get_directory() / "history")) {
    for (const auto& event : read_json_lines(file.path())) {
      if (event["event"] == "sent" && event["shed"] == true) shed_blocks.emplace(event["camera"], event["block"]);
      if (event["event"] == "saved") saved_blocks.emplace(event["camera"], event["block"]);
    }
  }
  ASSERT_GT(shed_blocks.size(), 100);
  ASSERT_GT(saved_blocks.size(), 100);
  EXPECT_KNOWN_BUG(560, std::ranges::any_of(shed_blocks, [&](auto block) { return saved_blocks.contains(block); }));
}

// After a 4 s overload the route carries all live video again, and has hardly any airtime to spare.
TEST(Backfill, ContinuesOnARouteThatLiveVideoNearlyFills) {
  const TemporaryDirectory directory;
  const std::string text = kSmallValley + make_event("throttle", "all_relays", 0, "factor = 0.5\nduration_s = 4");
  const std::vector<std::string> overrides = {"topology.camera_count=24",
                                              "video.bitrate_kbit_s=500",
                                              "radio.load_factor=0.22",
                                              "viewers.count=0",
                                              "duration_s=45",
                                              "seed=2"};
  const auto report = run_simulation(parse_scenario(text, "scenario.toml", overrides), {directory.get_path(), 1});
  ASSERT_TRUE(report.at("history_error").is_null());
  ASSERT_GT(report.at("shed_ratio").get<double>(), 0.01);
  // Rules out the other cause of `never_saved`, a run that saves nothing.
  ASSERT_GT(report.at("saved_ratio").get<double>(), 0.8);
  EXPECT_EQ(report.at("violations").at("never_saved").get<int>(), 0);
}

TEST(Backfill, SavesAnOutageWithoutLinkRetries) {
  const ScenarioRun run(make_chain(3, 12, 40) + make_event("isolate_radio", "camera:0", 2, "duration_s = 8"),
                        {"protocol.link_retry_limit=0"});
  EXPECT_EQ(run.get_figure("/saved_ratio"), 1);
}

TEST(Backfill, MovesCamerasOffAGatewayThatReachesItsPeerButNoArchiveQuorum) {
  for (const char* gateway : {"gateway:0", "gateway:1"}) {
    SCOPED_TRACE(gateway);
    const ScenarioRun run(kSmallValley + make_event("partition", gateway, 1, "peer = 'archive:0'") +
                              make_event("partition", gateway, 1, "peer = 'archive:1'"),
                          {"drain_s=17"});
    EXPECT_EQ(run.get_figure("/saved_ratio"), 1);
    EXPECT_GE(run.get_figure("/on_time_ratio"), 0.99);
  }
}

}  // namespace
}  // namespace ridgeline
