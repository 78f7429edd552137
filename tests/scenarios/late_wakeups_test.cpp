#include "scenarios/scenario_run.h"
#include "support/known_bug.h"

namespace ridgeline {
namespace {

// A sixteenth of the valley. Frames cost no CPU time, so the relays keep up, as on a host with steal time.
constexpr const char* kSlowlyWakingRelays = R"(
warmup_s = 5
duration_s = 12
viewers = {count = 2, cameras_per_viewer = 4}
event = [{at_s = 0, action = "slow_cpu", target = "all_relays", wakeup_us = 8000, frame_us = 0}]
[topology]
width_km = 37.5
height_km = 5.0
relay_count = 125
camera_count = 8
gateway_positions_km = [[0.5, 2.5]]
camera_hops = [10, 15]
)";

// A frame needs about 25 wake-ups in sequence, with its retries, which add about 200 ms.
TEST(LateWakeups, AddToTheLatencyAndCostNoVideo) {
  for (const char* seed : {"seed=1", "seed=2"}) {
    SCOPED_TRACE(seed);
    const ScenarioRun run(kSlowlyWakingRelays, {seed});
    EXPECT_EQ(run.get_figure("/shed_ratio"), 0);
    EXPECT_GE(run.get_figure("/viewable_ratio"), 0.99);
    EXPECT_LT(run.get_figure("/frame_latency_ms/p50"), 400);
  }
}

TEST(LateWakeups, StealTimeCausesNoShedding) {
  const ScenarioRun run(
      kSlowlyWakingRelays,
      {"event=[{at_s = 0, action = 'steal', target = 'all_relays', share = 0.5, burst_ms = [10, 100]}]"});
  EXPECT_EQ(run.get_figure("/shed_ratio"), 0);
  EXPECT_GE(run.get_figure("/viewable_ratio"), 0.85);
}

TEST(CpuSaturation, LosesLittleVideoBeyondWhatItSheds) {
  const ScenarioRun run(
      kSlowlyWakingRelays,
      {"seed=2", "duration_s=8", "topology.camera_count=25",
       "event=[{at_s = 0, action = 'slow_cpu', target = 'all_relays', wakeup_us = 500, frame_us = 400}]"});
  ASSERT_GT(run.get_figure("/viewable_ratio"), 0);
  EXPECT_KNOWN_BUG(525, run.get_figure("/viewable_ratio") + run.get_figure("/shed_ratio") >= 0.95);
}

}  // namespace
}  // namespace ridgeline
