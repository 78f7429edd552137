// Routes whose delay takes most of the live deadline.
#include <map>

#include "scenarios/scenario_run.h"
#include "support/json_lines.h"

namespace ridgeline {
namespace {

// About 50 hops of field radios.
constexpr const char* kRidge = R"(
duration_s = 15
warmup_s = 8
viewers.count = 0
video.bitrate_kbit_s = 300
[topology]
width_km = 140
height_km = 3
relay_count = 280
camera_count = 2
gateway_positions_km = [[0.5, 1.5]]
camera_hops = [46, 60]
[radio]
rate_mbit_s = 130
access_overhead_us = 200
half_duplex = true
mac_retry_limit = 7
queue_frames = 1000
hop_delay_ms = [2.5, 7.5]
)";

// The hops alone take about 250 ms. Without clock probes, the bound exceeds the true age by about 490 ms.
TEST(LongRoute, BoundsABlocksAgeByLittleMoreThanTheDelayOfItsHops) {
  const ScenarioRun run(kRidge);
  std::map<std::pair<int, std::uint64_t>, std::int64_t> capture_times_us;
  for (const char* camera : {"camera-0.jsonl", "camera-1.jsonl"}) {
    for (const auto& event : read_json_lines(run.get_directory() / "history" / camera)) {
      if (event["event"] == "captured") capture_times_us[{event["camera"], event["block"]}] = event["capture_us"];
    }
  }
  int block_count = 0;
  for (const auto& event : read_json_lines(run.get_directory() / "history" / "viewer-0.jsonl")) {
    if (event["event"] != "delivered" || event["time_us"] < 15'000'000) continue;
    const std::int64_t age_us =
        event["time_us"].get<std::int64_t>() - capture_times_us.at({event["camera"], event["block"]});
    EXPECT_LT(event["age_us"].get<std::int64_t>() - age_us, 450'000);
    ++block_count;
  }
  EXPECT_GT(block_count, 30);
  EXPECT_LT(run.get_figure("/diagnosis/block_duration_ms/p50"), 400);
}

}  // namespace
}  // namespace ridgeline
