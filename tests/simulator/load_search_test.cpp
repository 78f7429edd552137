#include "testbed/simulator/load_search.h"

#include <gtest/gtest.h>

#include <fstream>

#include "support/temporary_directory.h"

namespace ridgeline {
namespace {

constexpr const char* kChain = R"(
  warmup_s = 4
  duration_s = 6
  drain_s = 3
  topology = {layout = "chain", camera_count = 4, hop_count = 3}
  radio = {load_factor = 0.2, loss = [0.02, 0.02]}
  video.bitrate_kbit_s = 300
  viewers.count = 0
)";

TEST(LoadSearch, ScalesTheBitrateAgainstOneLimitAndReturnsTheHighestPass) {
  const TemporaryDirectory directory;
  std::vector<LoadTrial> trials;
  const LoadSearchResult result =
      find_highest_load(parse_scenario(kChain), {.simulation = {directory.get_path()},
                                                 .resolution = 0.25,
                                                 .on_trial = [&](const LoadTrial& trial) { trials.push_back(trial); }});
  ASSERT_EQ(trials.size(), 2);
  EXPECT_TRUE(trials[0].has_passed);
  EXPECT_EQ(result.highest_load_share, trials[1].has_passed ? 0.75 : 0.5);
  const auto report = nlohmann::json::parse(std::ifstream(directory.get_path() / "load-0.7500/report.json"));
  EXPECT_DOUBLE_EQ(report["capacity_limit_mbit_s"], result.capacity_limit_mbit_s);
  EXPECT_NEAR(report["captured_mbit_s"].get<double>() / result.capacity_limit_mbit_s, 0.75, 0.04);
}

TEST(LoadSearch, FindsNoLoadIfTheRouteIsCut) {
  const TemporaryDirectory directory;
  const Scenario scenario =
      parse_scenario(std::string("event = [{at_s = 1, action = 'kill', target = 'relay:0'}]") + kChain);
  EXPECT_EQ(find_highest_load(scenario, {.simulation = {directory.get_path()}, .resolution = 0.25}).highest_load_share,
            0);
}

}  // namespace
}  // namespace ridgeline
