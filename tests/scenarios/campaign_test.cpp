#include "testbed/simulator/campaign.h"

#include <gtest/gtest.h>

#include <set>

#include "runtime/text_file.h"
#include "scenarios/scenario_run.h"
#include "support/known_bug.h"
#include "support/temporary_directory.h"
#include "testbed/model/fault_schedule.h"

namespace ridgeline {
namespace {

TEST(CampaignScenario, IsValidForEverySeedAndCoversEveryAction) {
  std::set<Action> actions;
  for (std::uint64_t seed = 1; seed <= 2000; ++seed) {
    for (const std::string& text :
         {generate_campaign_scenario(seed), generate_sparse_scenario(seed), generate_membership_scenario(seed),
          generate_radio_scenario(seed), generate_disk_scenario(seed)}) {
      const Scenario scenario = parse_scenario(text);
      const Topology topology = build_topology(scenario);
      const FaultSchedule schedule(scenario, topology);
      for (const Event& event : scenario.events) actions.insert(event.action);
    }
  }
  EXPECT_EQ(actions.size(), static_cast<std::size_t>(Action::kDiskFailure) + 1);
}

class Campaign : public testing::TestWithParam<std::uint64_t> {};

TEST_P(Campaign, KeepsThePromises) {
  const TemporaryDirectory directory;
  const std::optional<std::string> failure = run_campaign_seed(GetParam(), directory.get_path());
  EXPECT_FALSE(failure) << failure.value_or("") << read_text_file(directory.get_path() / "scenario.toml");
}

INSTANTIATE_TEST_SUITE_P(FirstSeeds, Campaign, testing::Range<std::uint64_t>(1, 25), testing::PrintToStringParamName());
// 783 saves pending blocks whose lookup the archive cannot answer.
// 2313 loses power while the camera node holds a block that a stalled source has delivered 4 s after its capture.
// 5307 and 12310 reroute cameras without a substream over radios of 0.5 Mbit/s.
// 810395 backfills a block after more than a quota of newer footage.
// 1300493 ends before the backfill of a pending block that viewers have got.
// 1301073 loses power while the camera node is paused with blocks in memory.
// 1801067 pauses a camera node before it has corrected the time of two wrong gateways.
INSTANTIATE_TEST_SUITE_P(Regressions, Campaign,
                         testing::Values<std::uint64_t>(783, 2313, 5307, 12310, 810395, 1300493, 1301073, 1801067),
                         testing::PrintToStringParamName());

// Link retries on hops of up to 30 ms make a block late, let its successor overtake it, or cause shedding.
INSTANTIATE_TEST_SUITE_P(LongLinks, Campaign,
                         testing::Values<std::uint64_t>(930268, 1200009, 1200587, 1201619, 1201622),
                         testing::PrintToStringParamName());

// Earlier pending blocks are archived under a higher epoch than a later block has had. That one's epoch is provisional
// in 1700043, and lost with a restored disk in 1801373.
INSTANTIATE_TEST_SUITE_P(LateEpochs, Campaign, testing::Values<std::uint64_t>(1700043, 1801373),
                         testing::PrintToStringParamName());

// One of three viewer gateways gets a slow link after the hosts of others have stalled.
TEST(CampaignScenario, RelievesASlowLinkBeforeAHostThatHasStalled) {
  for (const std::uint64_t seed : {12000041, 12000045}) {
    EXPECT_LT(ScenarioRun(generate_steal_scenario(seed), {"drain_s=6"}).get_figure("/longest_freeze_ms"), 5000) << seed;
  }
}

// The video needs about half of the capacity limit, and no fault occurs.
TEST(CampaignScenario, SavesEverythingOnLoadedRadiosOf5Mbit) {
  const ScenarioRun run(generate_shortage_scenario(9330023), {"event=[]", "duration_s=10", "drain_s=20"});
  ASSERT_LT(run.get_figure("/captured_mbit_s"), 0.55 * run.get_figure("/capacity_limit_mbit_s"));
  EXPECT_KNOWN_BUG(540, run.get_figure("/saved_ratio") == 1);
}

// The map has five cameras of 150 kbit/s, and three shared channels whose links fade.
TEST(CampaignScenario, StaysLiveInHeavyRainOnSharedChannels) {
  const std::string text = generate_radio_scenario(12000694);
  const std::string rain =
      "event=[{at_s=0, action='weather', center_km=[2.5, 3.9], radius_km=4, extra_loss=0.25, attenuation_db_km=10}]";
  const TemporaryDirectory directory;
  const auto report = run_simulation(parse_scenario(text, "scenario.toml", {rain, "duration_s=6", "drain_s=2"}),
                                     {directory.get_path(), 1});
  ASSERT_GT(report.at("blocks_captured"), 0);
  EXPECT_KNOWN_BUG(541, report.at("live_ratio") >= 0.9);
}

// Three cameras send about twice the rate of their gateway's link for 3 s.
TEST(CampaignScenario, KeepsThePicturesInASurgeOnANarrowUplink) {
  const std::string events = R"(event=[{at_s=0, action='throttle_wired', target='gateway:1', rate_mbit_s=2.031},
      {at_s=8.369, action='surge', target='all_cameras', duration_s=3, factor=5}])";
  const TemporaryDirectory directory;
  const auto report =
      run_simulation(parse_scenario(generate_uplink_scenario(12000687), "scenario.toml", {events, "drain_s=2"}),
                     {directory.get_path(), 1});
  ASSERT_EQ(report.at("shed_ratio"), 0);
  EXPECT_KNOWN_BUG(542, report.at("longest_freeze_ms") < 4000);
}

// Its farthest camera is about 15 lossy hops of 30 ms away.
TEST(CampaignScenario, MeetsTheLiveDeadlineOnALongRouteWithoutFaults) {
  const ScenarioRun run(generate_membership_scenario(930268),
                        {"event=[]", "warmup_s=10", "duration_s=100", "drain_s=6"});
  ASSERT_GE(run.get_figure("/hop_count/max"), 12);
  ASSERT_EQ(run.get_figure("/shed_ratio"), 0);
  // The list omits cameras without a loss.
  const bool has_loss = run.get_figure("/on_time_ratio") < 1;
  EXPECT_GE(has_loss ? run.get_figure("/diagnosis/worst_cameras/0/on_time_ratio") : 1, 0.99);
}

}  // namespace
}  // namespace ridgeline
