#include "testbed/model/capacity_limit.h"

#include <gtest/gtest.h>

namespace ridgeline {
namespace {

// What one lossless link of the chain below delivers: a frame takes 1 ms.
constexpr double kLinkMbitS = 10.88;

double compute_limit_mbit_s(const std::string& text) {
  const Scenario scenario = parse_scenario(text);
  return compute_capacity_limit(scenario, build_topology(scenario)).total_mbit_s;
}

double compute_chain_limit_mbit_s(const std::string& radio_keys) {
  return compute_limit_mbit_s(
      "topology = {layout = 'chain', camera_count = 2, hop_count = 6}\n"
      "[radio]\nloss = [0, 0]\nrate_mbit_s = 11.416\n" +
      radio_keys);
}

TEST(CapacityLimit, FollowsDuplexAndSectorsOnAChain) {
  EXPECT_NEAR(compute_chain_limit_mbit_s(""), kLinkMbitS, 1e-5);
  EXPECT_NEAR(compute_chain_limit_mbit_s("half_duplex = true"), kLinkMbitS / 2, 1e-5);
  EXPECT_NEAR(compute_chain_limit_mbit_s("half_duplex = true\nrelay_sectors = 4"), kLinkMbitS, 1e-5);
}

TEST(CapacityLimit, ASharedChannelCarriesOneOfThreeAdjacentLinks) {
  EXPECT_NEAR(compute_chain_limit_mbit_s("half_duplex = true\nmac_scheduler = true\nchannels = 1"), kLinkMbitS / 3,
              1e-5);
}

TEST(CapacityLimit, AppliesTheFaultsInForceAndNamesTheBottleneck) {
  const Scenario scenario = parse_scenario(
      "warmup_s = 0\n"
      "topology = {layout = 'chain', camera_count = 2, hop_count = 6}\n"
      "radio = {loss = [0, 0], rate_mbit_s = 11.416}\n"
      "video = {bitrate_kbit_s = 1000}\n"
      "event = [{at_s = 1, action = 'throttle', target = 'relay:2', factor = 0.5},\n"
      "         {at_s = 2, action = 'surge', target = 'camera:0', factor = 3},\n"
      "         {at_s = 3, action = 'kill', target = 'relay:4'}]\n");
  const Topology topology = build_topology(scenario);
  FaultSchedule schedule(scenario, topology);
  const auto compute_limit_at = [&](Duration time) {
    EXPECT_TRUE(schedule.take_due_step(time, {}));
    return compute_capacity_limit(scenario, topology, &schedule);
  };
  const CapacityLimit throttled = compute_limit_at(1s);
  EXPECT_NEAR(throttled.bitrate_multiple, kLinkMbitS / 2 / 2, 1e-5);
  EXPECT_EQ(throttled.limiting_nodes, (std::vector<NodeId>{{Role::kRelay, 2}}));
  EXPECT_EQ(throttled.limited_camera_count, 2U);
  EXPECT_NEAR(compute_limit_at(2s).bitrate_multiple, kLinkMbitS / 2 / 4, 1e-5);
  EXPECT_EQ(compute_limit_at(3s).total_mbit_s, 0);
}

// The figures are from two other implementations of the linear program, solved by HiGHS. The one for link rates charges
// the mean loss instead of headers; see journal/capacity-limit.md.
TEST(CapacityLimit, AgreesWithIndependentPrograms) {
  const auto compute_scenario_limit_mbit_s = [](const std::string& name) {
    const Scenario scenario = load_scenario(RIDGELINE_SOURCE_DIRECTORY "/scenarios/" + name + ".toml", {});
    return compute_capacity_limit(scenario, build_topology(scenario)).total_mbit_s;
  };
  EXPECT_NEAR(compute_scenario_limit_mbit_s("sparse_mesh"), 260, 0.5);
  EXPECT_NEAR(compute_scenario_limit_mbit_s("half_duplex_overload"), 376, 0.5);
  EXPECT_NEAR(compute_scenario_limit_mbit_s("link_rates") / 429.8, 1, 0.03);
  EXPECT_NEAR(compute_scenario_limit_mbit_s("shared_channels") / 126.8, 1, 0.03);
}

}  // namespace
}  // namespace ridgeline
