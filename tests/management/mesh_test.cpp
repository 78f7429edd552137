// The control channel through real gateways, relays and camera nodes, in virtual time.
#include <gmock/gmock.h>

#include "gateway/gateway.h"
#include "management/channel_client.h"
#include "management/channel_server.h"
#include "mesh/relay.h"
#include "scenarios/scenario_run.h"
#include "testbed/model/node_configs.h"
#include "testbed/simulator/fault_injector.h"
#include "testbed/simulator/host_specs.h"

namespace ridgeline {
namespace {

using enum CallOutcome;

constexpr Key kSecret{4, 5, 6};
constexpr NodeId kCamera{Role::kCamera, 0};
// The size of a full log.
constexpr std::size_t kMessageBytes = 20'000;

constexpr const char* kChain = R"(
    duration_s = 300
    warmup_s = 10
    topology = {layout = "chain", hop_count = 12, camera_count = 1, gateway_count = 1}
    radio.loss = [0.2, 0.2]
    viewers = {count = 1, cameras_per_viewer = 1}
    )";

// Each relay and camera node echoes a request, followed by its own name.
class ManagementMeshTest : public testing::Test {
 protected:
  void start_cluster(const std::string& text, const std::vector<std::string>& overrides = {}) {
    scenario_ = parse_scenario(text, "scenario.toml", overrides);
    topology_ = build_topology(scenario_);
    std::vector<Cluster::HostSpec> hosts = make_host_specs(scenario_, topology_);
    for (Cluster::HostSpec& host : hosts) {
      if (!has_radio(host.id.role) || host.id == unmanaged_node) continue;
      if (host.id.role != Role::kGateway) managed_nodes.push_back(host.id);
      host.make_node = [this](SimulatedHost& /*host*/, const NodeContext& context) { return make_node(context); };
    }
    prepare_output_directory(directory_.get_path());
    injector_.emplace(scenario_, schedule_.emplace(scenario_, topology_),
                      cluster_.emplace(scenario_, topology_, hosts, directory_.get_path(), 1),
                      writer_.emplace(directory_.get_path(), "testbed", HistoryMode::kBuffered));
    injector_->run_until(scenario_.warmup);
  }

  // Calls all of `nodes` at once, checks the responses, and returns the outcomes.
  std::vector<CallOutcome> call_nodes(const std::vector<NodeId>& nodes, GatewayId gateway = 0,
                                      std::size_t message_bytes = kMessageBytes) {
    std::vector<CallOutcome> outcomes;
    const Bytes request(message_bytes, 7);
    const Duration start_time = cluster_->get_time();
    cluster_->get_host({Role::kGateway, gateway}).call_node(start_time, [&](Node& host_node, MonotonicTime now) {
      for (const NodeId node : nodes) {
        const auto handle_result = [&, node](const CallResult& result) {
          outcomes.push_back(result.outcome);
          EXPECT_TRUE(result.outcome != kAnswered || result.response == make_response(node, request));
        };
        dynamic_cast<Gateway&>(host_node).get_control_channel().start_call(now, node, request, handle_result);
      }
    });
    while (outcomes.size() < nodes.size() && cluster_->get_time() < start_time + kCallTimeout + 1s) run_for(10ms);
    EXPECT_EQ(outcomes.size(), nodes.size());
    call_duration = cluster_->get_time() - start_time;
    return outcomes;
  }

  void run_for(Duration duration) { injector_->run_until(cluster_->get_time() + duration); }

  std::optional<NodeId> unmanaged_node;
  std::vector<NodeId> managed_nodes;
  Duration call_duration{};

 private:
  static Bytes make_response(NodeId node, ByteView request) {
    Bytes response(request.begin(), request.end());
    std::ranges::copy(to_string(node), std::back_inserter(response));
    return response;
  }

  std::unique_ptr<Node> make_node(const NodeContext& context) {
    const NodeId id = context.id;
    if (id.role == Role::kGateway) {
      GatewayConfig config = make_gateway_config(scenario_, topology_, id.index);
      config.management_secret = kSecret;
      return std::make_unique<Gateway>(context, config);
    }
    MeshConfig mesh = make_mesh_config(scenario_, topology_, id);
    mesh.answer_management_request =
        std::bind_front(&ChannelServer::answer_packet,
                        std::make_shared<ChannelServer>(
                            derive_management_key(kSecret, id), context.boot_id,
                            [id](MonotonicTime /*now*/, ByteView request) { return make_response(id, request); }));
    if (id.role == Role::kRelay) return make_relay(context, mesh);
    return make_camera(context, {mesh, derive_camera_key(scenario_, id.index)},
                       std::make_unique<SyntheticSource>(make_synthetic_source_config(scenario_, topology_, id.index)));
  }

  TemporaryDirectory directory_;
  Scenario scenario_;
  Topology topology_;
  std::optional<FaultSchedule> schedule_;
  std::optional<Cluster> cluster_;
  std::optional<HistoryWriter> writer_;
  std::optional<FaultInjector> injector_;
};

TEST_F(ManagementMeshTest, ReachesEveryNodeOfTwelveLossyHops) {
  start_cluster(kChain);
  ASSERT_GE(managed_nodes.size(), 12);
  EXPECT_THAT(call_nodes(managed_nodes), testing::Each(kAnswered));
  EXPECT_LT(call_duration, 15s);
}

TEST_F(ManagementMeshTest, UnmanagedRelayCarriesCallsAndAnswersNone) {
  unmanaged_node = {Role::kRelay, 5};
  start_cluster(kChain);
  EXPECT_THAT(call_nodes({*unmanaged_node}), testing::ElementsAre(kUnreachable));
  EXPECT_THAT(call_nodes({kCamera}), testing::ElementsAre(kAnswered));
}

TEST_F(ManagementMeshTest, CallsOutlastRestartsThatEraseThePaths) {
  start_cluster(std::string(kChain) + R"(
      event = [{at_s = 1, action = "kill", target = "relay:5", duration_s = 1},
               {at_s = 1, action = "kill", target = "gateway:0", duration_s = 1}])");
  run_for(3s);
  EXPECT_THAT(call_nodes(managed_nodes), testing::Each(kAnswered));
}

TEST_F(ManagementMeshTest, ReachesEveryNodeInAnOverload) {
  start_cluster(kChain, {"topology.camera_count=6", "topology.hop_count=4", "radio.rate_mbit_s=4"});
  run_for(10s);
  EXPECT_THAT(call_nodes(managed_nodes, 0, 3000), testing::Each(kAnswered));
}

TEST_F(ManagementMeshTest, EveryGatewayReachesEveryNode) {
  start_cluster(kSmallValley, {"duration_s=100", "warmup_s=10"});
  for (const GatewayId gateway : {0, 1}) {
    EXPECT_THAT(call_nodes(managed_nodes, gateway, 3000), testing::Each(kAnswered)) << gateway;
    // A loop in the reverse paths would last until the next telemetry.
    EXPECT_LT(call_duration, 10s);
  }
}

}  // namespace
}  // namespace ridgeline
