#include "scenarios/scenario_run.h"
#include "support/known_bug.h"

namespace ridgeline {
namespace {

constexpr const char* kNightChain = R"(
warmup_s = 10
duration_s = 60
topology = {layout = "chain", hop_count = 8, camera_count = 1}
radio = {loss = [0.05, 0.15], hop_delay_ms = [5, 50]}
video.bitrate_kbit_s = 100
viewers = {count = 1, cameras_per_viewer = 1}
)";

TEST(LinkJitter, DoesNotThrottleAnIdleRoute) {
  for (const char* seed : {"seed=1", "seed=2", "seed=3"}) {
    SCOPED_TRACE(seed);
    const ScenarioRun run(kNightChain, {seed});
    EXPECT_GE(run.get_figure("/on_time_ratio"), 0.95);
    EXPECT_EQ(run.get_figure("/saved_ratio"), 1);
  }
}

struct OnTimeRatios {
  double mean = 0;
  double min = 1;
};

// The route's delays add up to at most 960 ms, under half of the live deadline.
OnTimeRatios measure_heavy_jitter(const char* rate) {
  constexpr int kSeedCount = 8;
  OnTimeRatios ratios;
  for (int seed = 1; seed <= kSeedCount; ++seed) {
    const ScenarioRun run(kNightChain, {fmt::format("seed={}", seed), "radio.hop_delay_ms=[5, 120]", rate});
    EXPECT_EQ(run.get_figure("/saved_ratio"), 1);
    ratios.mean += run.get_figure("/on_time_ratio") / kSeedCount;
    ratios.min = std::min(ratios.min, run.get_figure("/on_time_ratio"));
  }
  return ratios;
}

TEST(LinkJitter, DelaysLittleVideoWithOver100MillisecondsOnEachOfEightHops) {
  const OnTimeRatios ratios = measure_heavy_jitter("radio.rate_mbit_s=60");
  EXPECT_GE(ratios.mean, 0.97);
  EXPECT_GE(ratios.min, 0.95);
}

TEST(LinkJitter, DelaysVideoWithOver100MillisecondsOnEachOfEightSlowHops) {
  const OnTimeRatios ratios = measure_heavy_jitter("radio.rate_mbit_s=2");
  ASSERT_GE(ratios.mean, 0.9);
  EXPECT_KNOWN_BUG(29, ratios.min >= 0.95);
}

// 12 Mbit/s on radios of 60 Mbit/s.
TEST(LinkJitter, DoesNotThrottleABusyRoute) {
  for (const char* seed : {"seed=1", "seed=2", "seed=3", "seed=11"}) {
    SCOPED_TRACE(seed);
    const ScenarioRun run(kNightChain, {seed, "duration_s=15", "topology.hop_count=3", "topology.camera_count=8",
                                        "video.bitrate_kbit_s=1500", "radio.hop_delay_ms=[2, 80]"});
    EXPECT_GE(run.get_figure("/viewable_ratio"), 0.95);
  }
}

}  // namespace
}  // namespace ridgeline
