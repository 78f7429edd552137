// The whole system behind narrow wired links.
#include <fstream>
#include <set>

#include "scenarios/scenario_run.h"
#include "support/known_bug.h"
#include "testbed/simulator/campaign.h"

namespace ridgeline {
namespace {

// The small valley's cameras send 2.4 Mbit/s.
std::string make_narrow_uplinks(const char* rate) {
  return kSmallValley + make_event("throttle_wired", "gateway:0", 0, rate) +
         make_event("throttle_wired", "gateway:1", 0, rate);
}

TEST(NarrowUplinks, OneCarriesAllCamerasToTheViewerGatewaysAndTheArchive) {
  const ScenarioRun run(make_narrow_uplinks("rate_mbit_s = 4.5") + make_event("kill", "gateway:1", 4),
                        {"topology.viewer_gateway_count=2"});
  EXPECT_GE(run.get_figure("/viewable_ratio"), 0.9);
  EXPECT_EQ(run.get_figure("/saved_ratio"), 1);
}

// A gateway's link collapses for 2 s, and the archive loses power just before it recovers.
TEST(NarrowUplinks, LimitOfTheViewersEndsWithABriefCollapse) {
  const TemporaryDirectory directory;
  EXPECT_EQ(run_campaign_scenario(generate_campaign_scenario(710105), directory.get_path()), std::nullopt);
}

TEST(NarrowUplinks, BacklogOfAWiredOutageDoesNotFreezeLiveVideo) {
  const std::string text = kSmallValley + make_event("throttle_wired", "gateway:0", 0, "rate_mbit_s = 4.5") +
                           make_event("kill", "gateway:1", 0) +
                           make_event("isolate_wired", "gateway:0", 1, "duration_s = 8");
  for (const int seed : {1, 3, 11, 14}) {
    const TemporaryDirectory directory;
    const auto report = run_simulation(parse_scenario(text, "scenario.toml",
                                                      {"topology.viewer_gateway_count=2", "topology.archive_count=5",
                                                       "duration_s=25", "drain_s=60", fmt::format("seed={}", seed)}),
                                       {directory.get_path(), 1});
    EXPECT_EQ(report.at("saved_ratio"), 1) << seed;
    EXPECT_EQ(report.at("violations").at("slow_reroute"), 0) << seed;
  }
}

// These froze pictures for 8 and 5 s.
TEST(NarrowUplinks, SuddenShortageWithoutViewerGatewaysKeepsEveryPromise) {
  for (const std::uint64_t seed : {50210, 12000439})
    const ScenarioRun run(generate_shortage_scenario(seed), {"drain_s=10"});
}

TEST(NarrowUplinks, ViewerGatewayThatSlowsAfterFaultsOfBothRadioGatewaysFreezesPictures) {
  const std::string text = R"(
seed = 910068
duration_s = 30
warmup_s = 4
video = {bitrate_kbit_s = 300, frame_rate = 10}
viewers = {count = 2, cameras_per_viewer = 2}
wired.delay_ms = 0
archive = {disk_count = 2, segment_mib = 0.05}
[topology]
width_km = 8
height_km = 2
relay_count = 8
camera_count = 4
archive_count = 5
viewer_gateway_count = 1
gateway_positions_km = [[1, 1], [7, 1]]
camera_hops = [1, 4]
)" + make_event("kill", "gateway:1", 13.978, "duration_s = 4") +
                           make_event("throttle_wired", "gateway:0", 14.021, "duration_s = 4\nrate_mbit_s = 1") +
                           make_event("throttle_wired", "gateway:2", 17.814, "duration_s = 4\nrate_mbit_s = 3");
  const TemporaryDirectory directory;
  const auto report = run_simulation(parse_scenario(text, "scenario.toml", {}), {directory.get_path(), 1});
  ASSERT_GT(report.at("viewable_ratio"), 0.7);
  EXPECT_KNOWN_BUG(384, report.at("violations").at("slow_reroute") == 0);
}

// All 24 cameras are nearest to gateway 0, whose link falls to two thirds of their 12 Mbit/s.
TEST(NarrowUplinks, SuddenShortageBehindViewerGatewaysMovesOnlySomeCameras) {
  const ScenarioRun run(kSmallValley + make_event("throttle_wired", "gateway:0", 2, "rate_mbit_s = 8.5"),
                        {"topology.viewer_gateway_count=2", "topology.camera_count=24", "video.bitrate_kbit_s=500",
                         "topology.gateway_positions_km=[[3, 4], [0, 4]]", "duration_s=15"});
  std::map<int, std::set<int>> cameras_by_gateway;
  for (const auto& file : std::filesystem::directory_iterator(run.get_directory() / "history")) {
    std::ifstream stream(file.path());
    for (std::string line; std::getline(stream, line);) {
      if (line.find("\"decoded\"") == std::string::npos) continue;
      const auto event = nlohmann::json::parse(line);
      if (event.at("time_us") > 18'000'000)
        cameras_by_gateway[event.at("gateway")].insert(event.at("camera").get<int>());
    }
  }
  EXPECT_GE(cameras_by_gateway[0].size(), 7);
  EXPECT_GE(cameras_by_gateway[1].size(), 7);
  // Twelve maps gave 0.90 to 0.97, and 0.62 to 0.81 while such a shortage moved all cameras.
  EXPECT_GE(run.get_figure("/viewable_ratio"), 0.85);
  EXPECT_GE(run.get_figure("/live_ratio_p1"), 0.85);
  EXPECT_EQ(run.get_figure("/saved_ratio"), 1);
}

}  // namespace
}  // namespace ridgeline
