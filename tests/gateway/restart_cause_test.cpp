// What gateways report while video resumes after a restart, with the real radio side and an idle mesh.
#include <gmock/gmock.h>

#include "gateway/camera_record.h"
#include "gateway/gateway.h"
#include "scenarios/scenario_run.h"
#include "testbed/model/run_outputs.h"
#include "testbed/simulator/host_specs.h"

namespace ridgeline {
namespace {

constexpr const char* kScenario = R"(
duration_s = 300
warmup_s = 5
topology = {width_km = 20, height_km = 7, relay_count = 90, camera_count = 4, gateway_positions_km = [[3, 3.5], [17, 3.5]], camera_hops = [2, 2]}
viewers = {count = 2, cameras_per_viewer = 2}
)";

// The parameter overrides keys of the scenario.
class RestartCause : public ::testing::TestWithParam<std::vector<std::string>> {
 protected:
  RestartCause() {
    prepare_output_directory(directory_.get_path());
    cluster_.emplace(scenario_, topology_, make_host_specs(scenario_, topology_), directory_.get_path(), 1);
    cluster_->run_until(cluster_->get_time() + 10s);
  }

  // Restarts `nodes` several times, and returns the causes that both gateways have given for any camera.
  std::set<std::string_view> collect_causes(const std::vector<NodeId>& nodes) {
    std::set<std::string_view> causes;
    for (const Duration outage : {300ms, 2700ms, 6100ms}) {
      for (const NodeId node : nodes) cluster_->get_host(node).set_faults({.is_down = true});
      cluster_->run_until(cluster_->get_time() + outage);
      for (const NodeId node : nodes) cluster_->get_host(node).set_faults({});
      for (int step = 0; step < 150; ++step) {
        cluster_->run_until(cluster_->get_time() + 100ms);
        for (const CameraSnapshot& camera : list_cameras()) {
          for (const auto cause : {camera.stall_cause, camera.reduced_quality_cause}) {
            if (cause) causes.insert(to_string(*cause));
          }
        }
      }
      for (const CameraSnapshot& camera : list_cameras()) EXPECT_EQ(camera.stall_cause, std::nullopt);
    }
    return causes;
  }

  std::vector<CameraSnapshot> list_cameras() {
    std::vector<CameraSnapshot> cameras;
    for (const GatewayId gateway : {0, 1}) {
      cluster_->get_host({Role::kGateway, gateway}).call_node(cluster_->get_time(), [&](Node& node, MonotonicTime now) {
        std::ranges::copy(dynamic_cast<Gateway&>(node).get_cameras(now), std::back_inserter(cameras));
      });
    }
    return cameras;
  }

  TemporaryDirectory directory_;
  Scenario scenario_ = parse_scenario(kScenario, "scenario.toml", GetParam());
  Topology topology_ = build_topology(scenario_);
  std::optional<Cluster> cluster_;
};

INSTANTIATE_TEST_SUITE_P(Video, RestartCause,
                         ::testing::Values(std::vector<std::string>{"video.bitrate_kbit_s=300"},
                                           std::vector<std::string>{"video.bitrate_kbit_s=300", "video.gop_s=6",
                                                                    "video.substream_ratio=0"}));

const auto kBlamesTheMesh = ::testing::Contains(::testing::AnyOf("radio_loss", "congestion"));

TEST_P(RestartCause, RestartedCamerasBlameNoRadio) {
  const std::vector<NodeId> cameras{{Role::kCamera, 0}, {Role::kCamera, 1}, {Role::kCamera, 2}, {Role::kCamera, 3}};
  EXPECT_THAT(collect_causes(cameras), ::testing::Not(kBlamesTheMesh));
}

TEST_P(RestartCause, BothGatewaysReportTheSameGaplessRunUntilBlocksAreLost) {
  const auto list_run_starts = [&] {
    cluster_->run_until(cluster_->get_time() + 10s);
    std::vector<std::optional<BlockId>> blocks;
    for (const CameraSnapshot& camera : list_cameras()) {
      if (camera.camera == 0) blocks.push_back(camera.run_start_block);
    }
    return blocks;
  };
  const auto first_blocks = list_run_starts();
  ASSERT_THAT(first_blocks, ::testing::ElementsAre(::testing::Ne(std::nullopt), first_blocks.front()));
  EXPECT_EQ(list_run_starts(), first_blocks);
  SimulatedHost& host = cluster_->get_host({Role::kCamera, 0});
  host.set_faults({.is_radio_isolated = true});
  cluster_->run_until(cluster_->get_time() + 4s);
  host.set_faults({});
  const auto later_blocks = list_run_starts();
  EXPECT_THAT(later_blocks, ::testing::ElementsAre(::testing::Gt(first_blocks.front()), later_blocks.front()));
}

TEST(CameraRecord, KeepsTheCongestionThatACameraReportsToARestartedGateway) {
  const MonotonicTime now{100s};
  CameraRecord record;
  StatusReport report;
  report.arrival_time = now;
  report.status.gop_duration = 2s;
  record.merge_status(report);
  EXPECT_EQ(record.correct_start_cause(now, GapCause::kCongestion, kDistantPast), GapCause::kWaitingForKeyframe);
  report.status.pause_cause = GapCause::kCongestion;
  record.merge_status(report);
  EXPECT_EQ(record.correct_start_cause(now, GapCause::kCongestion, kDistantPast), GapCause::kCongestion);
}

TEST_P(RestartCause, RestartedGatewaysBlameNoRadio) {
  EXPECT_THAT(collect_causes({{Role::kGateway, 0}, {Role::kGateway, 1}}), ::testing::Not(kBlamesTheMesh));
}

}  // namespace
}  // namespace ridgeline
