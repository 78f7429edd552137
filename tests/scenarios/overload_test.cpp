#include "scenarios/scenario_run.h"
#include "support/known_bug.h"
#include "testbed/simulator/campaign.h"

namespace ridgeline {
namespace {

// 24 cameras on radios that each carry about seven of them.
const std::vector<std::string> kSlowRadios = {"topology.camera_count=24", "video.bitrate_kbit_s=500",
                                              "radio.load_factor=0.12", "viewers.count=0", "duration_s=24"};

const std::string kThrottledValley = kSmallValley + make_event("throttle", "all_relays", 0, "factor = 0.42");

TEST(Overload, SpendsSomeMainVideoOnSubstreamsThatKeepPicturesMoving) {
  const ScenarioRun run(kThrottledValley, kSlowRadios);
  EXPECT_GT(run.get_figure("/diagnosis/undelivered_blocks/shed"), 100);
  EXPECT_GE(run.get_figure("/live_ratio"), 0.97);
  EXPECT_GE(run.get_figure("/viewable_ratio"), 0.58);
  EXPECT_GE(run.get_figure("/viewable_ratio"), 0.9 * run.get_figure("/on_time_ratio"));
}

TEST(Overload, LeavesLessMainVideoViewableOnOtherSeeds) {
  double viewable_ratio = 1;
  for (int seed = 2; seed <= 6 && viewable_ratio >= 0.58; ++seed) {
    std::vector<std::string> overrides = kSlowRadios;
    overrides.push_back(fmt::format("seed={}", seed));
    viewable_ratio = ScenarioRun(kThrottledValley, overrides).get_figure("/viewable_ratio");
    ASSERT_GT(viewable_ratio, 0.2);
  }
  EXPECT_KNOWN_BUG(109, viewable_ratio >= 0.58);
}

TEST(Overload, WithoutSubstreamsCostsTheEndsOfGopsAndLeavesTheRestViewable) {
  std::vector<std::string> overrides = kSlowRadios;
  overrides.emplace_back("video.substream_ratio=0");
  const ScenarioRun run(kThrottledValley, overrides);
  EXPECT_GT(run.get_figure("/diagnosis/undelivered_blocks/shed"), 100);
  EXPECT_GE(run.get_figure("/viewable_ratio"), 0.68);
  EXPECT_GE(run.get_figure("/viewable_ratio"), 0.9 * run.get_figure("/on_time_ratio"));
}

// Counts the cameras, of at most ten in each run, whose picture freezes for over 5 s when the overload begins.
int count_frozen_cameras(const char* load_factor, int seed_count) {
  int frozen_count = 0;
  for (int seed = 1; seed <= seed_count; ++seed) {
    std::vector<std::string> overrides = kSlowRadios;
    overrides.insert(overrides.end(), {"video.substream_ratio=0", "video.gop_s=8", "warmup_s=17", load_factor,
                                       fmt::format("seed={}", seed)});
    const TemporaryDirectory directory;
    const auto report =
        run_simulation(parse_scenario(kThrottledValley, "scenario.toml", overrides), {directory.get_path(), 1});
    EXPECT_GT(report.at("shed_ratio").get<double>(), 0.01);
    for (const auto& camera : report.at("diagnosis").at("longest_freezes"))
      frozen_count += camera.at("longest_freeze_ms").get<double>() > 5000 ? 1 : 0;
  }
  return frozen_count;
}

// Shedding whole GOPs freezes about five cameras in each run.
TEST(Overload, WithALongGopAndNoSubstreamRarelyFreezesAPictureForFiveSeconds) {
  EXPECT_LE(count_frozen_cameras("radio.load_factor=0.105", 2), 3);
}

// The route cannot carry the first 3.5 s of every GOP.
TEST(Overload, WithALongGopAndNoSubstreamFreezesPicturesIfItIsSevere) {
  EXPECT_KNOWN_BUG(35, count_frozen_cameras("radio.load_factor=0.16", 1) == 0);
}

// Six cameras behind the same two relays, of which one is watched.
constexpr const char* kSharedChain = R"(
duration_s = 40
topology = {layout = "chain", hop_count = 3, camera_count = 6, gateway_count = 1}
viewers = {count = 1, cameras_per_viewer = 1, switch_interval_s = 0}
video.bitrate_kbit_s = 400
)";

// Returns the mean of the report's `figure` over seeds 1 to `seed_count`.
double measure_mean_figure(const std::string& text, std::vector<std::string> overrides, const char* figure,
                           int seed_count = 12) {
  double sum = 0;
  overrides.emplace_back();
  for (int seed = 1; seed <= seed_count; ++seed) {
    overrides.back() = fmt::format("seed={}", seed);
    const TemporaryDirectory directory;
    const auto report = run_simulation(parse_scenario(text, "scenario.toml", overrides), {directory.get_path(), 1});
    sum += report.at(figure).get<double>();
  }
  return sum / seed_count;
}

TEST(Overload, GopHeadsDoNotDisplaceAWatchedCamera) {
  EXPECT_GE(measure_mean_figure(kSharedChain + make_event("throttle", "all_relays", 0, "factor = 0.35"),
                                {"radio.rate_mbit_s=10", "video.substream_ratio=0", "video.gop_s=6", "warmup_s=14"},
                                "watched_viewable_ratio"),
            0.75);
}

TEST(Overload, OfHalfDuplexRadiosWithoutLinkRetriesIsNotTakenForAFade) {
  EXPECT_LE(measure_mean_figure(kSharedChain + make_event("throttle", "all_relays", 0, "factor = 0.45"),
                                {"protocol.link_retry_limit=0", "radio.loss=[0.02, 0.1]", "radio.rate_mbit_s=20",
                                 "radio.half_duplex=true", "radio.access_overhead_us=300", "warmup_s=12"},
                                "longest_freeze_ms"),
            3500);
}

// None of the watched cameras' blocks is confirmed, so only the wait for a confirmation can make them yield.
TEST(Overload, ByWatchedCamerasWithoutLinkRetriesFreezesNoPicture) {
  const ScenarioRun run(generate_shortage_scenario(5100151),
                        {"duration_s=40", "drain_s=2", "video.bitrate_kbit_s=440"});
  EXPECT_GT(run.get_figure("/shed_ratio"), 0.3);
  EXPECT_LT(run.get_figure("/longest_freeze_ms"), 5000);
}

// The radios lose 2%. If the symbols that expire in the first queues count as radio loss, the send ratio rises to 8.
TEST(Overload, WithoutLinkRetriesIsNotProlongedByRedundancy) {
  const ScenarioRun run(generate_shortage_scenario(5100151), {"duration_s=40", "drain_s=2"});
  EXPECT_GT(run.get_figure("/viewable_ratio"), 0.4);
  EXPECT_LT(run.get_figure("/longest_freeze_ms"), 5000);
}

TEST(Overload, OfManyCamerasWithoutLinkRetriesDoesNotOscillate) {
  const ScenarioRun run(kSmallValley, {"topology.height_km=12", "topology.relay_count=120", "topology.camera_count=100",
                                       "topology.gateway_positions_km=[[7, 6]]", "topology.camera_hops=[3, 8]",
                                       "protocol.link_retry_limit=0", "radio.loss=[0.02, 0.04]",
                                       "radio.load_factor=0.8", "warmup_s=12", "duration_s=20"});
  EXPECT_GE(run.get_figure("/viewable_ratio"), 0.5);
  EXPECT_LE(run.get_figure("/latency_ms/p99"), 1400);
}

// The remaining gateway's routes have little airtime to spare.
double measure_shed_ratio_after_gateway_fault(const char* action, const char* gop, int seed_count = 6) {
  return measure_mean_figure(kSmallValley + make_event(action, "gateway:0", 3),
                             {"radio.load_factor=0.07", "video.substream_ratio=0", gop, "warmup_s=10"}, "shed_ratio",
                             seed_count);
}

// A millisecond in the time to save a block can move one seed by 0.09, so this needs many.
TEST(Overload, IsNotCausedByResendsAfterAGatewayCrash) {
  EXPECT_LE(measure_shed_ratio_after_gateway_fault("kill", "video.gop_s=4.8", 24), 0.026);
}

// With a full routing table, a camera cannot tell the crash from a wired outage, and so resends.
TEST(Overload, IsNotCausedByResendsAfterOneOfFourGatewaysCrashes) {
  EXPECT_GE(measure_mean_figure(kSmallValley + make_event("kill", "gateway:0", 3),
                                {"topology.gateway_positions_km=[[2, 2], [2, 6], [3, 4], [1, 4]]",
                                 "topology.camera_count=16", "radio.load_factor=0.07", "video.substream_ratio=0",
                                 "video.gop_s=6", "viewers.count=0", "warmup_s=14"},
                                "viewable_ratio", 6),
            0.955);
}

TEST(Overload, IsNotCausedByResendsOfAShortGopAfterAWiredOutage) {
  EXPECT_LE(measure_shed_ratio_after_gateway_fault("isolate_wired", "video.gop_s=4"), 0.035);
}

TEST(Overload, AfterRelayFailuresLeavesNoLongGapThatIsNotShed) {
  for (const char* seed : {"seed=1", "seed=2", "seed=3"}) {
    SCOPED_TRACE(seed);
    std::vector<std::string> overrides = kSlowRadios;
    overrides.emplace_back(seed);
    const ScenarioRun run(kSmallValley + make_event("throttle", "all_relays", 2, "factor = 0.25") +
                              make_event("kill", "gateway_neighbors:0:3", 3) +
                              make_event("isolate_radio", "gateway:1", 4),
                          overrides);
    EXPECT_GT(run.get_figure("/diagnosis/undelivered_blocks/shed"), 100);
    EXPECT_GT(run.get_figure("/on_time_ratio"), 0.1);
  }
}

TEST(Overload, KeepsEveryPictureMovingWhenTheSubstreamsAloneSaturateTheRelays) {
  for (const char* seed : {"seed=1", "seed=2", "seed=3"}) {
    SCOPED_TRACE(seed);
    std::vector<std::string> overrides = kSlowRadios;
    overrides.emplace_back(seed);
    const ScenarioRun run(
        kSmallValley + make_event("kill", "gateway:1", 0) + make_event("throttle", "all_relays", 4, "factor = 0.14"),
        overrides);
    EXPECT_LT(run.get_figure("/live_ratio"), 0.9);
    EXPECT_LT(run.get_figure("/longest_freeze_ms"), 5000);
  }
}

}  // namespace
}  // namespace ridgeline
