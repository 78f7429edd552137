#include "scenarios/scenario_run.h"

namespace ridgeline {
namespace {

constexpr const char* kChain = R"(
duration_s = 10
warmup_s = 3
drain_s = 3
topology = {layout = "chain", hop_count = 3, camera_count = 2}
video.bitrate_kbit_s = 1000
viewers = {count = 1, cameras_per_viewer = 2}
[radio]
rate_mbit_s = 20
loss = [0.1, 0.1]
burst_ms = [0.05, 0.05]
mac_retry_limit = 7
half_duplex = true
access_overhead_us = 200
)";

double get_last_hop_share(const ScenarioRun& run, const std::string& use) {
  return run.get_figure("/time_budget/airtime/groups/last_hop/shares/" + use);
}

TEST(TimeBudget, AccountsForTheLastHopsAirtime) {
  for (const char* scheduler : {"radio.mac_scheduler=false", "radio.mac_scheduler=true"}) {
    SCOPED_TRACE(scheduler);
    const ScenarioRun run(kChain, {scheduler});
    const double video_share = run.get_figure("/captured_mbit_s") / 20;
    const double main_share = get_last_hop_share(run, "main_stream");
    EXPECT_NEAR(main_share / video_share, 1.15, 0.15);
    EXPECT_NEAR(run.get_figure("/time_budget/airtime/gateway_input_mbit_s/main_stream") / 20 / main_share, 0.97, 0.02);
    const double lost_share = get_last_hop_share(run, "lost_in_fades") + get_last_hop_share(run, "lost_at_random");
    EXPECT_NEAR(lost_share / (lost_share + main_share), 0.1, 0.03);
    EXPECT_GT(get_last_hop_share(run, "reception"), main_share);
    for (const char* use : {"acks", "control_packets", "channel_access", "idle"}) {
      EXPECT_GT(get_last_hop_share(run, use), 0) << use;
    }
    EXPECT_NEAR(run.get_figure("/time_budget/frame_latency_limit_ms/p50"), 3 * (2.2 + 0.57) + 1.7 + 1, 1);
    EXPECT_EQ(run.get_figure("/time_budget/mean_packet/hop_count"), 3);
    EXPECT_NEAR(run.get_figure("/time_budget/mean_packet/in_flight_ms"), 3 * (2 + 0.55), 0.5);
    EXPECT_GT(run.get_figure("/time_budget/mean_packet/in_radio_queues_ms"), 3 * 0.2);
    EXPECT_EQ(run.get_figure("/time_budget/phases_ms/frame_to_viewer/p99"), run.get_figure("/frame_latency_ms/p99"));
    EXPECT_GT(run.get_figure("/time_budget/machines/gateway/wired_sent_mbit_s/max"), 3 * 2);
  }
}

TEST(TimeBudget, CountsTheSubstreamAndBackfillApart) {
  const ScenarioRun run(kChain + make_event("throttle", "relay:1", 0, "factor = 0.1\nduration_s = 4"), {"drain_s=30"});
  EXPECT_GT(get_last_hop_share(run, "substream"), 0);
  EXPECT_GT(get_last_hop_share(run, "backfill"), 0);
  EXPECT_GE(run.get_figure("/time_budget/last_cameras/0/bottleneck/busy_ratio"), 0.5);
  EXPECT_GT(run.get_figure("/time_budget/mean_packet/in_nodes_ms"), 5);
}

TEST(TimeBudget, CountsTheWaitsForSimulatedDisks) {
  const ScenarioRun run(kChain, {"archive.disk_count=2"});
  EXPECT_GT(run.get_figure("/time_budget/machines/archive/waiting_for_disk/mean"), 0);
}

TEST(TimeBudget, CountsNoMomentOfASharedChannelTwice) {
  const ScenarioRun run(kChain, {"radio.mac_scheduler=true", "radio.channels=1"});
  // The first relay is in range of an end of every link, so it is busy whenever any radio sends.
  double sending_share = 0;
  for (const auto& [role, node_count] : {std::pair{"camera", 2}, {"relay", 2}, {"gateway", 1}}) {
    sending_share += node_count * run.get_figure(fmt::format("/time_budget/machines/{}/radio_sending/mean", role));
  }
  EXPECT_NEAR(run.get_figure("/time_budget/airtime/groups/all/busy_ratio/max"), sending_share, 0.01);
  EXPECT_GT(get_last_hop_share(run, "other_links"), 0.1);
}

}  // namespace
}  // namespace ridgeline
