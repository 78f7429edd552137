// Steering through real gateways, relays and camera nodes, in virtual time.
#include <gmock/gmock.h>

#include "client/playout.h"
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

// Plays camera 0 as `live.ts` does on a line that needs `margin`.
class PlayerNode final : public Node {
 public:
  PlayerNode(const NodeContext& context, Duration margin)
      : client_(context, {.gateways = {0}}, playout_), margin_(margin) {
    client_.subscribe(context.boot_time, 0, Playout::make_options(StreamChoice::kMain));
  }

  void handle_connected(MonotonicTime now, NodeId peer) override { client_.handle_connected(now, peer); }
  void handle_disconnected(MonotonicTime now, NodeId peer) override { client_.handle_disconnected(now, peer); }
  void handle_message(MonotonicTime now, NodeId peer, const Message& message) override {
    client_.handle_message(now, peer, message);
  }
  MonotonicTime poll(MonotonicTime now) override {
    const MonotonicTime deadline = client_.poll(now);
    while (playout_.take_piece(now, margin_)) output_time_ = now;
    is_frozen_ = now - output_time_ > kLiveDeadline;
    return deadline;
  }

  [[nodiscard]] bool is_frozen() const { return is_frozen_; }

 private:
  Playout playout_{StreamChoice::kMain};
  ViewerClient client_;
  Duration margin_;
  MonotonicTime output_time_ = kDistantPast;
  bool is_frozen_ = true;
};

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
    for (ViewerId viewer = 0; viewer < player_margins.size(); ++viewer) {
      std::ranges::find(hosts, NodeId{Role::kViewer, viewer}, &Cluster::HostSpec::id)->make_node =
          [margin = player_margins[viewer]](SimulatedHost& /*host*/, const NodeContext& context) {
            return std::make_unique<PlayerNode>(context, margin);
          };
    }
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

  std::size_t count_frozen_players() {
    std::size_t count = 0;
    for (ViewerId viewer = 0; viewer < player_margins.size(); ++viewer)
      count +=
          dynamic_cast<const PlayerNode&>(*cluster_->get_host({Role::kViewer, viewer}).get_node()).is_frozen() ? 1 : 0;
    return count;
  }

  // The first viewers are PlayerNodes with these margins.
  std::vector<Duration> player_margins;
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

// The outage's duration and its start within the GOP, in milliseconds.
class ShortOutageTest : public SteeringMeshTest, public testing::WithParamInterface<std::tuple<int, int>> {};

// The gateway decodes every block in the end, so it sees no gap. It may even confirm a block that a player then drops.
TEST_P(ShortOutageTest, RequestsAKeyframeInALongGopIfAPlayerIsFrozen) {
  const auto [duration_ms, phase_ms] = GetParam();
  const double start_s = 10 + phase_ms / 1e3;
  player_margins = {0ms, 60ms, 300ms, 900ms, 1000ms};
  start_cluster(
      kChain + make_event("isolate_radio", "camera:0", start_s, fmt::format("duration_s = {}", duration_ms / 1e3)),
      {"topology.hop_count=2", "radio.loss=[0, 0]", "video.gop_s=20", "video.bitrate_kbit_s=300",
       "video.synchronized_keyframes=true", "video.substream_ratio=0", "viewers.count=5", "warmup_s=30"});
  run_for(from_seconds(start_s));
  ASSERT_EQ(count_frozen_players(), 0);
  const std::ptrdiff_t startup_count = device->count_operations(kRequestKeyframe);
  run_for(10s);
  ASSERT_TRUE(duration_ms < 2000 || count_frozen_players() == player_margins.size());
  ASSERT_TRUE(duration_ms > 200 || count_frozen_players() == 0);
  EXPECT_EQ(device->count_operations(kRequestKeyframe) > startup_count, count_frozen_players() > 0);
}

INSTANTIATE_TEST_SUITE_P(Milliseconds, ShortOutageTest,
                         testing::Combine(testing::Values(200, 700, 1100, 1300, 1500, 1600, 2000, 2600),
                                          testing::Values(-100, 3000, 3130, 3260, 3390)));

TEST_F(SteeringMeshTest, OverloadRequestsNoKeyframeAndLosesNoCommand) {
  start_cluster(kChain, {"topology.hop_count=3", "radio.rate_mbit_s=1.2", "video.gop_s=4"});
  const std::ptrdiff_t startup_count = device->count_operations(kRequestKeyframe);
  submit_commands({0}, kAim, 30s);
  EXPECT_EQ(check_submissions(), 120);
  EXPECT_EQ(device->count_operations(kRequestKeyframe), startup_count);
}

}  // namespace
}  // namespace ridgeline
