#include <gmock/gmock.h>

#include "gateway/gateway.h"
#include "support/temporary_directory.h"
#include "testbed/model/run_outputs.h"
#include "testbed/simulator/host_specs.h"

namespace ridgeline {
namespace {

constexpr const char* kChain = R"(
topology = {layout = "chain", hop_count = 6, camera_count = 1}
video.bitrate_kbit_s = 100
viewers.count = 0
)";

// Returns the far ends of the links that relays report as failed.
std::vector<NodeId> list_failed_neighbors(Cluster& cluster) {
  std::vector<NodeId> neighbors;
  cluster.get_host({Role::kGateway, 0}).call_node(cluster.get_time(), [&](Node& node, MonotonicTime now) {
    for (const RelaySnapshot& relay : dynamic_cast<Gateway&>(node).get_relays(now)) {
      for (const LinkTelemetry& link : relay.telemetry.links) {
        if (link.reception_rate == 0) neighbors.push_back(link.neighbor);
      }
    }
  });
  return neighbors;
}

// 2 s until the probe, 0.6 s until the link is down, and up to 5 s between two reports.
TEST(RouteProbe, RevealsTheFailedNodeWithinEightSeconds) {
  const Scenario scenario = parse_scenario(kChain);
  const Topology topology = build_topology(scenario);
  for (const NodeId failed_node : {NodeId{Role::kCamera, 0}, {Role::kRelay, 1}, {Role::kRelay, 2}, {Role::kRelay, 3}}) {
    const TemporaryDirectory directory;
    prepare_output_directory(directory.get_path());
    Cluster cluster(scenario, topology, make_host_specs(scenario, topology), directory.get_path(), 1);
    cluster.run_until(10s);
    cluster.get_host(failed_node).set_faults({.is_down = true});
    cluster.run_until(18s);
    EXPECT_THAT(list_failed_neighbors(cluster), testing::ElementsAre(failed_node)) << to_string(failed_node);
  }
}

}  // namespace
}  // namespace ridgeline
