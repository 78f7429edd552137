#include "scenarios/scenario_run.h"

namespace ridgeline {
namespace {

// The video needs 0.28 to 0.33 of the capacity limit.
constexpr const char* kSharedChannels = R"(
warmup_s = 8
duration_s = 6
drain_s = 2
video.bitrate_spread = 0.3
viewers.count = 0
[topology]
width_km = 16
height_km = 13
relay_count = 145
camera_count = 26
gateway_positions_km = [[8, 6.5]]
camera_hops = [2, 4]
[radio]
channels = 3
mac_scheduler = true
link_rates = true
half_duplex = true
rate_mbit_s = 130
access_overhead_us = 200
mac_retry_limit = 7
queue_frames = 1000
loss = [0.1, 0.1]
burst_ms = [0.05, 0.05]
)";

TEST(Contention, DoesNotDriveVideoOntoInefficientLinksOfSharedChannels) {
  constexpr int kSeedCount = 2;
  double viewable_ratio = 0;
  for (int seed = 1; seed <= kSeedCount; ++seed) {
    const ScenarioRun run(kSharedChannels, {fmt::format("seed={}", seed)});
    viewable_ratio += run.get_figure("/viewable_ratio") / kSeedCount;
  }
  EXPECT_GE(viewable_ratio, 0.9);
}

}  // namespace
}  // namespace ridgeline
