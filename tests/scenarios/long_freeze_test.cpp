// The conditions that are most likely to freeze a picture for over 5 s. Each runs in several variants, since a few pass
// by chance.
#include "scenarios/scenario_run.h"
#include "support/known_bug.h"
#include "testbed/simulator/campaign.h"

namespace ridgeline {
namespace {

// Fails the test unless promises 1 to 3 hold in every run.
bool keeps_rerouting_promise(const std::string& text, std::vector<std::string> overrides = {}, int first_variant = 0,
                             int variant_count = 12) {
  overrides.emplace_back();
  for (int variant = first_variant; variant < first_variant + variant_count; ++variant) {
    overrides.back() = fmt::format("video.bitrate_spread={}", 0.3 + 0.002 * variant);
    const TemporaryDirectory directory;
    run_simulation(parse_scenario(text, "scenario.toml", overrides), {directory.get_path(), 1});
    const CheckResult result = check_history(directory.get_path());
    EXPECT_FALSE(result.history_error) << format_check_result(result);
    for (const std::size_t index : {0, 1, 2})
      EXPECT_NE(result.verdicts[index].status, Verdict::Status::kViolated) << format_check_result(result);
    if (result.verdicts[4].status == Verdict::Status::kViolated) return false;
  }
  return true;
}

TEST(LongFreeze, WithoutASubstreamOnRadiosThatControlTrafficNearlyFills) {
  EXPECT_TRUE(keeps_rerouting_promise(generate_campaign_scenario(17156)));
}

// A keyframe precedes a camera node's handshake, or in the last case a restarted gateway's.
TEST(LongFreeze, WithoutASubstreamAndWithALongGop) {
  for (const std::string& text : {generate_campaign_scenario(810391), generate_campaign_scenario(810447),
                                  generate_campaign_scenario(810637), generate_sparse_scenario(811241)}) {
    EXPECT_TRUE(keeps_rerouting_promise(text)) << text;
  }
}

// The keyframe is decoded late, by a gateway that the camera or the viewer has just left, or needs a repair after 2.5
// s.
TEST(LongFreeze, WithALongGopWhenTheCameraAlternatesBetweenGateways) {
  EXPECT_TRUE(keeps_rerouting_promise(generate_sparse_scenario(1200055)));
}

// The gateway confirms blocks until it notices its isolation, and no viewer gets those.
TEST(LongFreeze, WithALongGopWhenTheGatewayLosesItsWiredLink) {
  for (const char* substream_ratio : {"video.substream_ratio=0.1", "video.substream_ratio=0"}) {
    for (const char* gateway : {"gateway:0", "gateway:1"}) {
      for (const double start_s : {2.0, 2.17, 2.33}) {
        SCOPED_TRACE(fmt::format("{}, {}, start_s {}", substream_ratio, gateway, start_s));
        const ScenarioRun run(kSmallValley + make_event("isolate_wired", gateway, start_s),
                              {substream_ratio, "video.gop_s=10", "warmup_s=12", "duration_s=14"});
        EXPECT_LE(run.get_figure("/longest_freeze_ms"), 2500);
      }
    }
  }
}

// The isolated gateway leaves the cameras' routing tables, as one that has crashed does.
TEST(LongFreeze, WithALongGopWhenOneOfFourGatewaysLosesItsWiredLink) {
  for (const char* seed : {"seed=1", "seed=2", "seed=3"}) {
    SCOPED_TRACE(seed);
    const ScenarioRun run(
        kSmallValley + make_event("isolate_wired", "gateway:0", 2.1),
        {seed, "topology.gateway_positions_km=[[2, 2], [2, 6], [13, 2], [13, 6]]", "topology.camera_hops=[2, 4]",
         "topology.camera_count=8", "video.substream_ratio=0", "video.gop_s=10", "warmup_s=12", "duration_s=14"});
    EXPECT_LE(run.get_figure("/longest_freeze_ms"), 2500);
  }
}

// When the route returns, the camera's own queue has raised the price, and its blocks have long been unconfirmed.
TEST(LongFreeze, IsNotCausedBySheddingAfterAShortOutage) {
  for (int seed = 1; seed <= 6; ++seed) {
    SCOPED_TRACE(seed);
    const ScenarioRun run(kSmallValley + make_event("isolate_radio", "all_cameras", 3, "duration_s = 2"),
                          {fmt::format("seed={}", seed), "video.bitrate_kbit_s=60", "video.frame_rate=10",
                           "video.substream_ratio=0", "video.gop_s=8", "warmup_s=10"});
    EXPECT_EQ(run.get_figure("/shed_ratio"), 0);
  }
}

// Four cameras behind the same two relays.
constexpr const char* kChainWithoutSubstreams = R"(
topology = {layout = "chain", hop_count = 3, camera_count = 4, gateway_count = 1}
viewers = {count = 1, cameras_per_viewer = 1}
video.substream_ratio = 0
)";

// No keyframe can arrive for 36 s, which `check` counts as a violation. From then on, the route carries each one.
TEST(LongFreeze, EndsWhenAnOverloadedRouteCarriesKeyframesAgain) {
  const std::string text = kChainWithoutSubstreams + make_event("throttle", "all_relays", 2, "factor = 0.07") +
                           make_event("throttle", "all_relays", 2, "factor = 0.05\nduration_s = 36");
  for (const char* seed : {"seed=1", "seed=2", "seed=3"}) {
    const TemporaryDirectory directory;
    const auto report = run_simulation(parse_scenario(text, "scenario.toml", {seed}), {directory.get_path(), 1});
    EXPECT_LE(report.at("longest_freeze_ms").get<double>(), 36'000 + 5000) << seed;
  }
}

// The outage outlasts the age up to which a GOP's blocks are recovered, so viewers wait for the next keyframe.
TEST(LongFreeze, AfterALongOutageWithinAVeryLongGop) {
  const std::string text = kChainWithoutSubstreams + make_event("isolate_radio", "relay:0", 2, "duration_s = 5");
  EXPECT_KNOWN_BUG(35, keeps_rerouting_promise(text, {"video.gop_s=12", "video.bitrate_kbit_s=400", "duration_s=24"}));
}

// The mean of 16 seeds on a busy route without link retries.
double measure_viewable_ratio(const std::string& text, int gop_s) {
  constexpr int kSeedCount = 16;
  double ratio_sum = 0;
  for (int seed = 1; seed <= kSeedCount; ++seed) {
    const TemporaryDirectory directory;
    const Scenario scenario = parse_scenario(
        text, "scenario.toml",
        {fmt::format("seed={}", seed), fmt::format("video.gop_s={}", gop_s), "warmup_s=8", "duration_s=30",
         "radio.rate_mbit_s=4", "radio.loss=[0.02, 0.02]", "video.bitrate_kbit_s=400", "protocol.link_retry_limit=0"});
    ratio_sum += run_simulation(scenario, {directory.get_path(), 1}).at("viewable_ratio").get<double>();
  }
  return ratio_sum / kSeedCount;
}

// The outage alone leaves 0.8.
double measure_viewable_ratio_with_outage(int gop_s) {
  return measure_viewable_ratio(kChainWithoutSubstreams + make_event("isolate_radio", "relay:0", 5, "duration_s = 6"),
                                gop_s);
}

// A burst of the blocks that the outage has skipped would overload the route, and the cameras would shed.
TEST(CatchUp, DoesNotOverloadABusyRouteWithoutLinkRetries) { EXPECT_GE(measure_viewable_ratio_with_outage(2), 0.67); }

TEST(CatchUp, OfALongGopDoesNotOverloadABusyRouteWithoutLinkRetries) {
  EXPECT_GE(measure_viewable_ratio_with_outage(8), 0.45);
}

// The first keyframe precedes the handshake, so every camera catches up, with the redundancy of an unknown route.
TEST(CatchUp, AfterTheBootDoesNotOverloadABusyRouteWithoutLinkRetries) {
  EXPECT_GE(measure_viewable_ratio(kChainWithoutSubstreams, 8), 0.9);
}

TEST(LongFreeze, WhenRelaysAreVeryShortOfCpuTime) {
  const std::string text = kSmallValley + make_event("slow_cpu", "all_relays", 2, "wakeup_us = 500\nframe_us = 9000") +
                           make_event("kill", "busiest_relays:4", 8);
  EXPECT_TRUE(keeps_rerouting_promise(text, {"duration_s=24"}));
}

// About one variant in nine freezes, and any change to the mesh's timing changes which. The search ends at the first.
TEST(LongFreeze, WithoutASubstreamWhenRelaysAreShortOfCpuTime) {
  const std::string text = kSmallValley + make_event("slow_cpu", "all_relays", 2, "wakeup_us = 500\nframe_us = 5000") +
                           make_event("kill", "busiest_relays:4", 8);
  EXPECT_KNOWN_BUG(35, keeps_rerouting_promise(text, {"duration_s=24", "video.substream_ratio=0"},
                                               /*first_variant=*/5, /*variant_count=*/60));
}

bool keeps_rerouting_promise_in_weather(double extra_loss) {
  const std::string text =
      kSmallValley + fmt::format(
                         "[[event]]\nat_s = 4\naction = 'weather'\ncenter_km = [7, 4]\nradius_km = 10\n"
                         "extra_loss = {}\nduration_s = 15\n",
                         extra_loss);
  return keeps_rerouting_promise(text, {"duration_s=24", "protocol.link_retry_limit=0", "radio.loss=[0.01, 0.05]"});
}

TEST(LongFreeze, InSuddenWeatherWithoutLinkRetries) { EXPECT_TRUE(keeps_rerouting_promise_in_weather(0.35)); }

// The longest routes lose over 95% of the symbols, which no permitted send ratio repairs.
TEST(LongFreeze, InSuddenHeavyWeatherWithoutLinkRetries) {
  EXPECT_KNOWN_BUG(35, keeps_rerouting_promise_in_weather(0.5));
}

}  // namespace
}  // namespace ridgeline
