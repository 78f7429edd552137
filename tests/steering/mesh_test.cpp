// Steering through real gateways, relays and camera nodes, in virtual time.
#include <gmock/gmock.h>

#include "gateway/gateway.h"
#include "scenarios/scenario_run.h"
#include "steering/recording_device.h"
#include "testbed/model/node_configs.h"
#include "testbed/simulator/fault_injector.h"
#include "testbed/simulator/host_specs.h"

namespace ridgeline {
namespace {

using enum PtzAction;
using enum SteeringOutcome;

constexpr const char* kChain = R"(
    duration_s = 60
    warmup_s = 10
    topology = {layout = "chain", hop_count = 12, camera_count = 1, gateway_count = 1}
    radio.loss = [0.05, 0.4]
    viewers = {count = 1, cameras_per_viewer = 1}
    )";

// Camera 0 is steerable.
class SteeringMeshTest : public testing::Test {
 protected:
  struct Submission {
    Duration time{};
    std::optional<SteeringOutcome> outcome;
    // When the device started it.
    std::vector<Duration> start_times;
  };

  void start_cluster(const std::string& text, const std::vector<std::string>& overrides = {}) {
    scenario_ = parse_scenario(text, "scenario.toml", overrides);
    topology_ = build_topology(scenario_);
    std::vector<Cluster::HostSpec> hosts = make_host_specs(scenario_, topology_);
    std::ranges::find(hosts, NodeId{Role::kCamera, 0}, &Cluster::HostSpec::id)->make_node =
        [this](SimulatedHost& /*host*/, const NodeContext& context) {
          if (loses_history && std::ranges::count(context.file_system->list_files(), "steering") > 0) {
            context.file_system->remove_file("steering");
          }
          return make_camera(context, make_camera_config(scenario_, topology_, 0),
                             std::make_unique<SyntheticSource>(make_synthetic_source_config(scenario_, topology_, 0)),
                             nullptr, {is_steerable ? device : nullptr, kCalibration});
        };
    prepare_output_directory(directory_.get_path());
    injector_.emplace(scenario_, schedule_.emplace(scenario_, topology_),
                      cluster_.emplace(scenario_, topology_, hosts, directory_.get_path(), 1),
                      writer_.emplace(directory_.get_path(), "testbed", HistoryMode::kBuffered));
    injector_->run_until(scenario_.warmup);
  }

  void run_for(Duration duration) {
    for (const Duration end_time = cluster_->get_time() + duration; cluster_->get_time() < end_time;) {
      injector_->run_until(cluster_->get_time() + 5ms);
      for (; operation_count_ < device->operations.size(); ++operation_count_) {
        const std::string& index = device->operations[operation_count_].preset;
        if (!index.empty()) submissions.at(std::stoul(index)).start_times.push_back(cluster_->get_time());
      }
    }
  }

  void use_router(GatewayId gateway, const std::function<void(SteeringRouter&, MonotonicTime)>& action) {
    SimulatedHost& host = cluster_->get_host({Role::kGateway, gateway});
    if (host.get_node() == nullptr) return;
    host.call_node(cluster_->get_time(),
                   [&](Node& node, MonotonicTime now) { action(dynamic_cast<Gateway&>(node).get_steering(), now); });
  }

  // Submits one command at each of `gateways`. Its preset field tells the device which one it is.
  void submit_command(const std::vector<GatewayId>& gateways, PtzAction action, const std::string& name = "ana") {
    const std::size_t index = submissions.size();
    submissions.push_back({cluster_->get_time()});
    repeat_command(index, gateways, action, name);
  }

  void repeat_command(std::size_t index, const std::vector<GatewayId>& gateways, PtzAction action,
                      const std::string& name = "ana") {
    const SteeringCommand command{{index}, name, action, {0.2}, {.right = 0.1}, std::to_string(index)};
    for (const GatewayId gateway : gateways) {
      use_router(gateway, [&](SteeringRouter& router, MonotonicTime now) {
        router.submit_command(now, 0, command, [this, index](const SteeringReply& reply) {
          if (submissions[index].outcome != kApplied) submissions[index].outcome = reply.result.outcome;
        });
      });
    }
  }

  void submit_commands(const std::vector<GatewayId>& gateways, PtzAction action, Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 250ms) {
      submit_command(gateways, action);
      run_for(250ms);
    }
  }

  SteeringState get_state(GatewayId gateway) {
    std::optional<SteeringState> state;
    use_router(gateway, [&](SteeringRouter& router, MonotonicTime now) { state = router.find_state(now, 0); });
    return state.value();
  }

  // Returns how many commands were reported as applied.
  std::ptrdiff_t check_submissions() {
    run_for(SteeringRouter::kResultTimeout + 1s);
    for (const auto& [time, outcome, start_times] : submissions) {
      EXPECT_LE(start_times.size(), outcome == kExpired || outcome == kHeld ? 0 : 1) << to_seconds(time);
      EXPECT_GE(start_times.size(), outcome == kApplied ? 1 : 0) << to_seconds(time);
      EXPECT_THAT(start_times, testing::Each(testing::Le(time + SteeringRouter::kCommandLifetime + 5ms)));
    }
    return count_outcomes(kApplied);
  }

  [[nodiscard]] std::ptrdiff_t count_outcomes(std::optional<SteeringOutcome> outcome) const {
    return std::ranges::count(submissions, outcome, &Submission::outcome);
  }

  std::shared_ptr<RecordingDevice> device = std::make_shared<RecordingDevice>();
  std::vector<Submission> submissions;
  // As of the camera node's next boot.
  bool is_steerable = true;
  bool loses_history = false;

 private:
  TemporaryDirectory directory_;
  Scenario scenario_;
  Topology topology_;
  std::optional<FaultSchedule> schedule_;
  std::optional<HistoryWriter> writer_;
  std::optional<Cluster> cluster_;
  std::optional<FaultInjector> injector_;
  std::size_t operation_count_ = 0;
};

TEST_F(SteeringMeshTest, PatrolYieldsAtOnceResumesAndOutlastsARestartOfItsNode) {
  start_cluster(kChain + make_event("kill", "camera:0", 100, "duration_s = 2"), {"duration_s=200"});
  const auto set_orders = [&](std::map<CameraId, PatrolOrders> orders) {
    use_router(0, [&](SteeringRouter& router, MonotonicTime now) { router.set_patrol_orders(now, orders); });
  };
  const auto count_aims = [&](Duration duration) {
    const std::ptrdiff_t count = device->count_operations(kAim);
    run_for(duration);
    return device->count_operations(kAim) - count;
  };
  set_orders({{0, {1, {{{60, 0, 60}, {120, 0, 60}}, 5s, 10s}}}});
  run_for(10s);
  EXPECT_EQ(count_aims(20s), 4);
  EXPECT_EQ(get_state(0).holder, "");
  submit_command({0}, kStop);
  EXPECT_EQ(check_submissions(), 1);
  EXPECT_EQ(get_state(0).patrol_mode, PatrolMode::kYielding);
  EXPECT_EQ(count_aims(34s), 0);
  EXPECT_GE(count_aims(11s), 2);
  // No gateway repeats the orders to the restarted node.
  set_orders({});
  run_for(45s);
  EXPECT_EQ(count_aims(20s), 4);
}

TEST_F(SteeringMeshTest, EveryCommandCrossesTwelveLossyHopsOnce) {
  start_cluster(kChain);
  submit_commands({0}, kAim, 50s);
  EXPECT_EQ(check_submissions(), 200);
}

TEST_F(SteeringMeshTest, CommandsCrossTwelveHopsOfAValleyInTime) {
  start_cluster(kSmallValley, {"duration_s=60", "topology.width_km=33", "topology.relay_count=176",
                               "topology.camera_count=2", "topology.camera_hops=[12,12]"});
  submit_commands({0}, kAim, 50s);
  ASSERT_EQ(check_submissions(), 200);
  std::vector<double> delays_ms;
  delays_ms.reserve(submissions.size());
  for (const auto& [time, outcome, start_times] : submissions)
    delays_ms.push_back(to_milliseconds(start_times[0] - time));
  std::ranges::sort(delays_ms);
  // Half of the 400 ms from a click to the moved picture.
  EXPECT_LE(delays_ms[190], 200);
}

TEST_F(SteeringMeshTest, RetransmissionAloneOvercomesThirtyPercentLoss) {
  start_cluster(kChain, {"protocol.link_retry_limit=0", "radio.loss=[0.03,0.03]"});
  submit_commands({0}, kAim, 25s);
  EXPECT_EQ(check_submissions(), 100);
}

TEST_F(SteeringMeshTest, MotionStopsWhenTheRouteIsLost) {
  start_cluster(kChain + make_event("kill", "relay:5", 3));
  submit_commands({0}, kMove, 3s);
  EXPECT_EQ(device->count_operations(kStop), 0);
  submit_commands({0}, kMove, 750ms);
  // A command that had passed the relay may arrive after its failure.
  Duration last_start_time{};
  for (const Submission& submission : submissions) {
    for (const Duration time : submission.start_times) last_start_time = std::max(last_start_time, time);
  }
  run_for(last_start_time + kMoveDuration - (submissions.back().time + 250ms));
  EXPECT_EQ(device->operations.back().action, kStop);
  check_submissions();
  EXPECT_EQ(submissions.back().outcome, kUnconfirmed);
}

TEST_F(SteeringMeshTest, CommandsThatWaitedInAPausedCameraExpire) {
  start_cluster(kChain + make_event("pause", "camera:0", 1, "duration_s = 1.8"));
  submit_commands({0}, kAim, 4s);
  check_submissions();
  EXPECT_GE(count_outcomes(kExpired), 2);
}

TEST_F(SteeringMeshTest, NoCommandIsAppliedTwiceWhileGatewaysAndTheCameraRestart) {
  start_cluster(kSmallValley + make_event("kill", "gateway:0", 2.01, "duration_s = 6") +
                    make_event("kill", "gateway:1", 14.01, "duration_s = 6") +
                    make_event("kill", "camera:0", 24.1, "duration_s = 0.05"),
                {"duration_s=40"});
  device->latency = 80ms;
  submit_commands({0, 1}, kAim, 30s);
  // Each of the three failures may cost 2 s of commands.
  EXPECT_GE(check_submissions(), 120 - 3 * 8);
  EXPECT_EQ(submissions.back().outcome, kApplied);
}

TEST_F(SteeringMeshTest, TheLeaseAndThePoseOutliveEachGateway) {
  start_cluster(kSmallValley + make_event("kill", "gateway:0", 2, "duration_s = 4") +
                    make_event("kill", "gateway:1", 12, "duration_s = 4"),
                {"duration_s=40"});
  submit_command({0}, kAim, "ana");
  submit_command({1}, kAim, "ben");
  run_for(5s);
  const SteeringState expected_state = get_state(1);
  EXPECT_EQ(expected_state.holder, submissions[0].outcome == kApplied ? "ana" : "ben");
  EXPECT_NEAR(expected_state.pose.value().bearing_deg, 96.59, 0.01);
  submit_command({1}, kAim, "cleo");
  run_for(10s);
  submit_command({0}, kAim, "cleo");
  EXPECT_EQ(check_submissions(), 1);
  EXPECT_EQ(count_outcomes(kHeld), 3);
  for (const GatewayId gateway : {0, 1}) EXPECT_EQ(get_state(gateway), expected_state);
  run_for(11s);
  for (const GatewayId gateway : {0, 1}) EXPECT_EQ(get_state(gateway).holder, "");
}

TEST_F(SteeringMeshTest, SequencesAndTheLeaseOutliveTheCameraNodesDiskAndAGateway) {
  start_cluster(kSmallValley + make_event("kill", "gateway:1", 2, "duration_s = 1") +
                    make_event("kill", "camera:0", 8, "duration_s = 1"),
                {"duration_s=60"});
  loses_history = true;
  submit_command({0}, kAim, "ana");
  run_for(16s);
  for (const GatewayId gateway : {0, 1}) {
    EXPECT_EQ(get_state(gateway).holder, "ana");
    repeat_command(0, {gateway}, kAim);
    submit_command({gateway}, kAim, "ben");
  }
  EXPECT_EQ(check_submissions(), 1);
  EXPECT_EQ(count_outcomes(kHeld), 2);
  run_for(10s);
  submit_command({1}, kAim, "ben");
  EXPECT_EQ(check_submissions(), 2);
}

TEST_F(SteeringMeshTest, AStalePositionGivesNoPoseAfterTheCameraNodeRestarts) {
  device->reports_constant_position = true;
  start_cluster(kChain + make_event("kill", "camera:0", 5, "duration_s = 1"));
  submit_command({0}, kAim);
  run_for(20s);
  EXPECT_EQ(get_state(0).pose, std::nullopt);
  EXPECT_THAT(get_state(0).error, testing::HasSubstr("did not change when it was moved"));
}

TEST_F(SteeringMeshTest, SequencesAndTheLeaseOutliveTheCameraNodeAndAllGateways) {
  start_cluster(kChain + make_event("kill", "gateway:0", 2, "duration_s = 1") +
                make_event("kill", "camera:0", 2, "duration_s = 1"));
  submit_command({0}, kAim, "ana");
  run_for(20s);
  repeat_command(0, {0}, kAim);
  submit_command({0}, kAim, "ben");
  EXPECT_EQ(check_submissions(), 1);
  EXPECT_EQ(count_outcomes(kHeld), 1);
  run_for(6s);
  submit_command({0}, kAim, "ben");
  EXPECT_EQ(check_submissions(), 2);
}

TEST_F(SteeringMeshTest, ThePoseOfADeadNodeExpiresAndACameraThatReturnsFixedHasNone) {
  start_cluster(kSmallValley + make_event("kill", "camera:0", 1, "duration_s = 25"), {"duration_s=60"});
  is_steerable = false;
  for (const GatewayId gateway : {0, 1}) EXPECT_TRUE(get_state(gateway).pose);
  run_for(24s);
  for (const GatewayId gateway : {0, 1}) EXPECT_FALSE(get_state(gateway).pose);
  run_for(15s);
  for (const GatewayId gateway : {0, 1}) {
    use_router(gateway, [](SteeringRouter& router, MonotonicTime now) { EXPECT_FALSE(router.find_state(now, 0)); });
    submit_command({gateway}, kAim);
  }
  EXPECT_EQ(count_outcomes(kNotSteerable), 2);
}

TEST_F(SteeringMeshTest, OnlyAGapRequestsAKeyframe) {
  start_cluster(kChain + make_event("isolate", "camera:0", 10, "duration_s = 3"),
                {"video.gop_s=15", "video.bitrate_kbit_s=300", "video.synchronized_keyframes=true"});
  run_for(9s);
  const std::ptrdiff_t startup_count = device->count_operations(kRequestKeyframe);
  run_for(12s);
  const std::ptrdiff_t request_count = device->count_operations(kRequestKeyframe);
  EXPECT_GT(request_count, startup_count);
  run_for(30s);
  EXPECT_EQ(device->count_operations(kRequestKeyframe), request_count);
}

class ShortOutageTest : public SteeringMeshTest, public testing::WithParamInterface<int> {};

// The gateway decodes every block in the end, so it sees no gap. The shortest outage may make none of them late.
TEST_P(ShortOutageTest, RequestsAKeyframeInALongGopIfABlockWasLate) {
  const std::string text =
      kChain + make_event("isolate_radio", "camera:0", 13, fmt::format("duration_s = {}", GetParam() / 1e3));
  const std::vector<std::string> overrides = {"topology.hop_count=2",
                                              "radio.loss=[0, 0]",
                                              "video.gop_s=20",
                                              "video.bitrate_kbit_s=300",
                                              "video.synchronized_keyframes=true",
                                              "video.substream_ratio=0"};
  const TemporaryDirectory directory;
  const auto report = run_simulation(parse_scenario(text, "scenario.toml", overrides), {directory.get_path(), 1});
  const bool has_late_block = report.at("viewable_ratio").get<double>() < 1;
  ASSERT_TRUE(has_late_block || GetParam() < 2000);
  start_cluster(text, overrides);
  run_for(13s);
  const std::ptrdiff_t startup_count = device->count_operations(kRequestKeyframe);
  run_for(10s);
  EXPECT_EQ(device->count_operations(kRequestKeyframe) > startup_count, has_late_block);
}

INSTANTIATE_TEST_SUITE_P(Milliseconds, ShortOutageTest, testing::Values(1600, 2000, 2600),
                         testing::PrintToStringParamName());

TEST_F(SteeringMeshTest, OverloadRequestsNoKeyframeAndLosesNoCommand) {
  start_cluster(kChain, {"topology.hop_count=3", "radio.rate_mbit_s=1.2", "video.gop_s=4"});
  const std::ptrdiff_t startup_count = device->count_operations(kRequestKeyframe);
  submit_commands({0}, kAim, 30s);
  EXPECT_EQ(check_submissions(), 120);
  EXPECT_EQ(device->count_operations(kRequestKeyframe), startup_count);
}

}  // namespace
}  // namespace ridgeline
