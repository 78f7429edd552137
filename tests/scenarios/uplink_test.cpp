// The whole system behind narrow wired links.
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

TEST(NarrowUplinks, BacklogOfAWiredOutageDelaysLiveVideo) {
  const std::string text = kSmallValley + make_event("throttle_wired", "gateway:0", 0, "rate_mbit_s = 4.5") +
                           make_event("kill", "gateway:1", 0) +
                           make_event("isolate_wired", "gateway:0", 1, "duration_s = 8");
  const TemporaryDirectory directory;
  const auto report = run_simulation(
      parse_scenario(text, "scenario.toml",
                     {"topology.viewer_gateway_count=2", "topology.archive_count=5", "duration_s=25", "drain_s=60"}),
      {directory.get_path(), 1});
  ASSERT_EQ(report.at("saved_ratio"), 1);
  EXPECT_KNOWN_BUG(380, report.at("violations").at("slow_reroute") == 0);
}

}  // namespace
}  // namespace ridgeline
