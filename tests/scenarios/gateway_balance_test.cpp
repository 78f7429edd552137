#include "scenarios/scenario_run.h"

namespace ridgeline {
namespace {

// Most cameras are nearest to gateway 0. The two gateways together can carry all video even after the throttle.
constexpr const char* kUnevenMap = R"(
warmup_s = 8
duration_s = 10
drain_s = 2
radio = {range_km = 7.0, rate_mbit_s = 6}
video = {bitrate_kbit_s = 500, frame_rate = 15}
viewers.count = 0
[topology]
width_km = 90
height_km = 30
relay_count = 185
camera_count = 50
gateway_positions_km = [[22, 15], [72, 15]]
camera_hops = [3, 8]
camera_cluster = [{share = 0.5, center_km = [40, 15], radius_km = 8.0}]
)";

TEST(GatewayBalance, CamerasLeaveAThrottledGatewayBeforeMuchVideoIsLost) {
  constexpr int kSeedCount = 3;
  double viewable_ratio = 0;
  for (int seed = 1; seed <= kSeedCount; ++seed) {
    const ScenarioRun run(kUnevenMap + make_event("throttle", "area:22:15:12", 2, "factor = 0.42"),
                          {fmt::format("seed={}", seed)});
    viewable_ratio += run.get_figure("/viewable_ratio") / kSeedCount;
  }
  EXPECT_GE(viewable_ratio, 0.975);
}

}  // namespace
}  // namespace ridgeline
