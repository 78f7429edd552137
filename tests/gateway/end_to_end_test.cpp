// Gateway faults and demand with the real radio side. ScenarioRun checks order, duplicates and the reporting of gaps.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "gateway/gateway.h"
#include "scenarios/scenario_run.h"
#include "support/json_lines.h"
#include "testbed/model/run_outputs.h"
#include "testbed/simulator/host_specs.h"
#include "testbed/viewers/viewers.h"

namespace ridgeline {
namespace {

using nlohmann::json;

constexpr Duration kWarmup = 5s;

// Two gateways far enough apart that each has cameras of its own.
constexpr const char* kTwoSites = R"(
duration_s = 20
warmup_s = 5
[topology]
width_km = 20
height_km = 7
relay_count = 90
camera_count = 8
gateway_positions_km = [[3, 3.5], [17, 3.5]]
camera_hops = [2, 2]
[video]
bitrate_kbit_s = 300
[viewers]
count = 2
cameras_per_viewer = 3
)";

// Lasts from 2 s to 9 s.
std::string make_fault(std::string_view action, std::string_view target, std::string_view peer = "") {
  return fmt::format("[[event]]\nat_s = 2\nduration_s = 7\naction = '{}'\ntarget = '{}'\n{}\n", action, target,
                     peer.empty() ? "" : fmt::format("peer = '{}'", peer));
}

// The events of one recorder with a time in [begin, end), counted from the end of the warm-up.
std::vector<json> read_events(const ScenarioRun& run, const std::string& recorder, std::string_view name,
                              Duration begin = 0s, Duration end = 1h) {
  std::vector<json> events = read_json_lines(run.get_directory() / "history" / (recorder + ".jsonl"));
  std::erase_if(events, [&](const json& event) {
    const Duration time = Duration{event["time_us"].get<std::int64_t>()} - kWarmup;
    return event["event"] != name || time < begin || time >= end;
  });
  return events;
}

std::set<CameraId> list_cameras(const ScenarioRun& run, GatewayId gateway, Duration begin, Duration end) {
  std::set<CameraId> cameras;
  for (const json& event : read_events(run, fmt::format("gateway-{}", gateway), "released", begin, end)) {
    cameras.insert(event["camera"].get<CameraId>());
  }
  return cameras;
}

struct GatewayFault {
  std::string name;
  std::string events;
  // Of the two dispatchers and two recording viewers, half start on gateway 1. Each moves twice or not at all.
  int expected_failover_count = 4;
};

std::ostream& operator<<(std::ostream& stream, const GatewayFault& fault) { return stream << fault.name; }

class GatewayFailure : public ::testing::TestWithParam<GatewayFault> {};

INSTANTIATE_TEST_SUITE_P(EndToEnd, GatewayFailure,
                         ::testing::Values(GatewayFault{"Crash", make_fault("kill", "gateway:1")},
                                           GatewayFault{"Hang", make_fault("pause", "gateway:1")},
                                           GatewayFault{"WiredSide", make_fault("isolate_wired", "gateway:1")},
                                           GatewayFault{"RadioSide", make_fault("isolate_radio", "gateway:1"), 0},
                                           GatewayFault{"MinorityPartition",
                                                        make_fault("partition", "gateway:1", "gateway:0") +
                                                            make_fault("partition", "gateway:1", "archive:0") +
                                                            make_fault("partition", "gateway:1", "archive:1") +
                                                            make_fault("partition", "gateway:0", "archive:2")}),
                         [](const auto& test) { return test.param.name; });

TEST_P(GatewayFailure, CamerasAndViewersMoveToTheSurvivorAndBack) {
  const ScenarioRun run(kTwoSites + GetParam().events);
  const std::set<CameraId> own_cameras = list_cameras(run, 1, 1s, 2s);
  ASSERT_THAT(own_cameras, ::testing::SizeIs(::testing::Ge(2)));
  EXPECT_EQ(list_cameras(run, 0, 4s, 5s).size(), 8);
  EXPECT_THAT(list_cameras(run, 1, 19s, 20s), ::testing::IsSupersetOf(own_cameras));
  EXPECT_EQ(run.get_figure("/role_metrics/viewer/failovers_total"), GetParam().expected_failover_count);
  EXPECT_LE(run.get_figure("/longest_gap_ms"), 1500);
  EXPECT_EQ(run.get_figure("/saved_ratio"), 1);

  // Viewer 2 records at gateway 0. The first gap, if any, of a camera that had to move is due to the failover.
  std::set<CameraId> unchecked_cameras = own_cameras;
  for (const json& event : read_events(run, "viewer-2", "missing", 2s, 4s)) {
    if (unchecked_cameras.erase(event["camera"]) == 0) continue;
    EXPECT_EQ(event["cause"], "gateway_failover") << event;
  }
}

class GatewayRecovery : public ::testing::TestWithParam<int> {};

INSTANTIATE_TEST_SUITE_P(Seeds, GatewayRecovery, ::testing::Range(2, 14), ::testing::PrintToStringParamName());

TEST_P(GatewayRecovery, CamerasReturnWithinTenSecondsOfAWiredOutage) {
  const ScenarioRun run(kTwoSites + make_fault("isolate_wired", "gateway:1"), {fmt::format("seed={}", GetParam())});
  const std::set<CameraId> own_cameras = list_cameras(run, 1, 1s, 2s);
  ASSERT_THAT(own_cameras, ::testing::SizeIs(::testing::Ge(2)));
  EXPECT_EQ(list_cameras(run, 0, 4s, 5s).size(), 8);
  EXPECT_THAT(list_cameras(run, 1, 19s, 20s), ::testing::IsSupersetOf(own_cameras));
  EXPECT_LE(run.get_figure("/longest_gap_ms"), 1500);
}

TEST(EndToEnd, BlocksOfASlowSourceConnectionAreNotBlamedOnTheRadio) {
  for (const double speed : {0.9, 0.85, 0.8, 0.5, 0.2}) {
    SCOPED_TRACE(speed);
    const ScenarioRun run(
        kTwoSites + make_event("slow_source", "all_cameras", 1, fmt::format("duration_s = 18\nspeed = {}", speed)),
        {"radio.loss=[0, 0]"});
    std::map<std::string, int> cause_counts;
    for (const json& event : read_events(run, "viewer-2", "missing")) ++cause_counts[event["cause"]];
    EXPECT_THAT(cause_counts, testing::Contains(testing::Key("source_late")));
    EXPECT_THAT(cause_counts,
                testing::Each(testing::Key(testing::AnyOf("source_late", "source_damaged", "camera_silent"))));
  }
}

TEST(EndToEnd, PartitionBetweenTheGatewaysCostsNoVideo) {
  const ScenarioRun run(kTwoSites + make_fault("partition", "gateway:0", "gateway:1"), {"duration_s=12"});
  EXPECT_FALSE(list_cameras(run, 0, 7s, 8s).empty());
  EXPECT_FALSE(list_cameras(run, 1, 7s, 8s).empty());
  EXPECT_EQ(run.get_figure("/role_metrics/viewer/failovers_total"), 0);
  const std::size_t released_count = read_events(run, "gateway-0", "released", 1s, 12s).size() +
                                     read_events(run, "gateway-1", "released", 1s, 12s).size();
  for (const char* viewer : {"viewer-2", "viewer-3"}) {
    EXPECT_NEAR(read_events(run, viewer, "delivered", 1s, 12s).size(), released_count, 2);
  }
  EXPECT_GE(run.get_figure("/on_time_ratio"), 0.99);
}

TEST(EndToEnd, ViewersAtEitherGatewayAreToldThatShedBlocksAreDueToCongestion) {
  const ScenarioRun run(kTwoSites, {"duration_s=10", "topology.camera_count=60", "topology.camera_hops=[2, 3]",
                                    "radio.load_factor=1.2", "video.bitrate_kbit_s=1000", "viewers.count=0"});
  for (const char* viewer : {"viewer-0", "viewer-1"}) {
    const std::vector<json> gaps = read_events(run, viewer, "missing");
    std::map<std::string, double> shed_counts;
    for (CameraId camera = 0; camera < 60; ++camera) {
      for (const json& sent : read_events(run, fmt::format("camera-{}", camera), "sent", 1s, 9s)) {
        const auto gap = std::ranges::find_if(gaps, [&](const json& event) {
          return event["camera"] == camera && event["first_block"] <= sent["block"] && !event["last_block"].is_null() &&
                 sent["block"] <= event["last_block"];
        });
        if (sent["shed"] == true && gap != gaps.end())
          ++shed_counts[(*gap)["cause"] == "congestion" ? "right" : "wrong"];
      }
    }
    EXPECT_GE(shed_counts["right"], 50);
    EXPECT_LE(shed_counts["wrong"], 0.05 * shed_counts["right"]);

    // Stalls, and blocks that queues delayed or dropped, have the same cause.
    std::map<std::string, double> cause_counts;
    const std::vector<json> notices = read_events(run, viewer, "missing", 3s, 10s);
    for (const json& event : notices) ++cause_counts[event["cause"]];
    EXPECT_GE(cause_counts["congestion"], 0.9 * static_cast<double>(notices.size())) << json(cause_counts);
  }
}

// Steps a simulation from the end of its warm-up, so that a test can act as a dispatcher or an operator.
class EndToEndDemand : public ::testing::Test {
 protected:
  EndToEndDemand() {
    prepare_output_directory(directory_.get_path());
    cluster_.emplace(scenario_, topology_, make_host_specs(scenario_, topology_), directory_.get_path(), 1);
    run_for(kWarmup);
  }

  void run_for(Duration duration) { cluster_->run_until(cluster_->get_time() + duration); }

  template <typename NodeType, typename Action>
  void call_node(NodeId id, const Action& action) {
    cluster_->get_host(id).call_node(
        cluster_->get_time(), [&](Node& node, MonotonicTime now) { action(dynamic_cast<NodeType&>(node), now); });
  }

  void set_pinned(GatewayId id, CameraId camera, bool is_pinned) {
    call_node<Gateway>({Role::kGateway, id},
                       [&](Gateway& gateway, MonotonicTime now) { gateway.set_pinned(now, camera, is_pinned); });
  }

  void set_down(GatewayId gateway, bool is_down) {
    cluster_->get_host({Role::kGateway, gateway}).set_faults({.is_down = is_down});
  }

  int count_watched_cameras() {
    int watched_count = 0;
    for (const CameraId camera : kCameras) {
      watched_count += static_cast<int>(cluster_->get_host({Role::kCamera, camera}).get_metric("watched"));
    }
    return watched_count;
  }

  const std::vector<CameraId> kCameras{0, 1, 2, 3, 4, 5, 6, 7};

 private:
  TemporaryDirectory directory_;
  Scenario scenario_ = parse_scenario(kTwoSites, "scenario.toml", {"viewers.cameras_per_viewer=0"});
  Topology topology_ = build_topology(scenario_);
  std::optional<Cluster> cluster_;
};

TEST_F(EndToEndDemand, SubscriptionAtEitherGatewayReachesEveryCameraWithinASecond) {
  for (const ViewerId viewer : {0, 1}) {
    ASSERT_EQ(count_watched_cameras(), 0);
    for (const bool is_focused : {true, false}) {
      call_node<WorkloadViewer>({Role::kViewer, viewer}, [&](WorkloadViewer& node, MonotonicTime now) {
        node.set_focus(now, kCameras, is_focused);
      });
      run_for(is_focused ? 1s : 5s);
      EXPECT_EQ(count_watched_cameras(), is_focused ? 8 : 0);
    }
  }
}

TEST_F(EndToEndDemand, PinReachesEveryCameraWithinASecondAndSurvivesEachGatewaysRestart) {
  for (const CameraId camera : kCameras) set_pinned(1, camera, true);
  run_for(1s);
  EXPECT_EQ(count_watched_cameras(), 8);
  for (const GatewayId gateway : {1, 0}) {
    for (const bool is_down : {true, false}) {
      set_down(gateway, is_down);
      run_for(5s);
      EXPECT_EQ(count_watched_cameras(), 8);
    }
  }
  for (const CameraId camera : kCameras) set_pinned(0, camera, false);
  run_for(5s);
  EXPECT_EQ(count_watched_cameras(), 0);
}

TEST_F(EndToEndDemand, CamerasRestoreThePinsAfterAllGatewaysHaveRestarted) {
  for (const CameraId camera : kCameras) set_pinned(1, camera, true);
  run_for(1s);
  for (const int expected_count : {8, 7, 6}) {
    for (const bool is_down : {true, false}) {
      for (const GatewayId gateway : {0, 1}) set_down(gateway, is_down);
      run_for(8s);
    }
    EXPECT_EQ(count_watched_cameras(), expected_count);
    set_pinned(0, kCameras[expected_count - 1], false);
    run_for(1s);
  }
}

}  // namespace
}  // namespace ridgeline
