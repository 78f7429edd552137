#include "testbed/up/placement.h"

#include "runtime/test_support.h"

namespace ridgeline {
namespace {

class PlacementTest : public testing::Test {
 protected:
  [[nodiscard]] Placement make_placement(const std::vector<std::string>& texts) const {
    std::vector<HostSpec> hosts(texts.size());
    std::ranges::transform(texts, hosts.begin(), parse_host_spec);
    return {scenario, topology, hosts, /*has_viewers=*/true};
  }

  Scenario scenario = parse_scenario("topology = { layout = 'chain', hop_count = 5, camera_count = 2 }");
  Topology topology = build_topology(scenario);
};

TEST_F(PlacementTest, NamedNodesPrecedeRolesAndRolesPrecedeTheRest) {
  const Placement placement = make_placement(
      {"127.0.0.1=gateway", "127.0.0.2:2000", "127.0.0.3", "127.0.0.4=archive", "127.0.0.5=archive:0,relay:3"});
  const auto get_host = [&](const char* name) { return placement.get_process(*parse_node_id(name)).host_index; };
  EXPECT_THAT((std::vector{get_host("relay:0"), get_host("relay:1"), get_host("relay:2"), get_host("camera:0"),
                           get_host("camera:1")}),
              testing::AllOf(testing::IsSupersetOf({1, 2}), testing::Each(testing::AnyOf(1, 2))));
  EXPECT_EQ(get_host("relay:3"), 4);
  EXPECT_THAT((std::vector{get_host("archive:0"), get_host("archive:1"), get_host("viewer:0")}),
              testing::ElementsAre(4, 3, 0));
  EXPECT_EQ(to_string(placement.get_process({Role::kRelay, 3}).address), "127.0.0.5:10001");
  EXPECT_THAT(placement.list_gateway_urls(), testing::ElementsAre("https://127.0.0.1:10002"));
}

TEST_F(PlacementTest, FewLinksCrossHostsAndViewersShareTheirHostsEqually) {
  scenario = parse_scenario("");
  topology = build_topology(scenario);
  const Placement placement =
      make_placement({"127.0.0.1=viewer,archive", "127.0.0.2=gateway:0,viewer", "127.0.0.3=gateway:1,viewer",
                      "127.0.0.4", "127.0.0.5", "127.0.0.6", "127.0.0.7"});
  double link_count = 0;
  double crossing_count = 0;
  for (const Site& site : topology.sites) {
    for (const std::uint32_t neighbor : site.neighbors) {
      ++link_count;
      crossing_count +=
          placement.get_process(site.id).host_index != placement.get_process(topology.sites[neighbor].id).host_index;
    }
  }
  EXPECT_LT(crossing_count / link_count, 0.08);
  for (const ViewerId viewer : {0, 1, 2, 61})
    EXPECT_EQ(placement.get_process({Role::kViewer, viewer}).host_index, viewer % 3);
}

TEST_F(PlacementTest, RecordingViewersLoadEveryViewerGatewayEqually) {
  scenario = parse_scenario("topology.viewer_gateway_count = 4");
  topology = build_topology(scenario);
  const Placement placement = make_placement({"127.0.0.1"});
  std::vector<int> part_counts(4);
  for (const PlacedProcess& process : placement.get_processes()) {
    if (process.viewer.kind == ViewerSpec::Kind::kRecording) ++part_counts.at(process.viewer.recorder.first_gateway);
  }
  EXPECT_THAT(part_counts, testing::Each(4));
}

TEST_F(PlacementTest, SectorsCarrySimilarVideoWhereCamerasCluster) {
  scenario = parse_scenario("[[topology.camera_cluster]]\ncenter_km = [8, 30]\nradius_km = 6.0\nshare = 0.6");
  topology = build_topology(scenario);
  const Placement placement = make_placement({"127.0.0.1", "127.0.0.2", "127.0.0.3", "127.0.0.4"});
  std::vector<int> camera_counts(4);
  for (const PlacedProcess& process : placement.get_processes()) {
    if (process.id.role == Role::kCamera) ++camera_counts[process.host_index];
  }
  EXPECT_THAT(camera_counts, testing::Each(testing::AllOf(testing::Gt(60), testing::Lt(140))));
}

TEST_F(PlacementTest, RecordingViewersStartOnTheFirstAndLastGateway) {
  scenario = parse_scenario("topology = { gateway_count = 3, camera_count = 200, camera_hops = [1, 15] }");
  topology = build_topology(scenario);
  const Placement placement = make_placement({"127.0.0.1"});
  std::vector<GatewayId> gateways;
  for (const PlacedProcess& process : placement.get_processes()) {
    if (process.viewer.kind == ViewerSpec::Kind::kRecording) gateways.push_back(process.viewer.recorder.first_gateway);
  }
  EXPECT_THAT(gateways, testing::ElementsAre(0, 0, 0, 0, 2, 2, 2, 2));
}

TEST_F(PlacementTest, RunsOnOneMachineGetDifferentAddresses) {
  const Placement first = make_placement({});
  const Placement second = make_placement({});
  EXPECT_NE(first.get_hosts()[0].name, second.get_hosts()[0].name);
  EXPECT_NE(first.list_gateway_urls(), second.list_gateway_urls());
  EXPECT_TRUE(first.get_listen_address(first.get_processes()[0].address).is_loopback());
}

TEST_F(PlacementTest, RejectsInvalidHostLists) {
  for (const auto& test_case : std::vector<std::pair<std::vector<std::string>, std::string>>{
           {{"127.0.0.1:70000"}, "must be ADDRESS[:PORT][=ROLES]"},
           {{"127.0.0.1=relays"}, "\"relays\" is not a role"},
           {{"127.0.0.1=relay"}, "no --host runs camera:0"},
           {{"127.0.0.1", "127.0.0.2=gateway:1"}, "gateway:1, which is not a node"},
           {{"127.0.0.1=relay:0", "127.0.0.2=relay:0"}, "relay:0 twice"},
           {{"127.0.0.1:65530"}, "need more ports"},
           {{"127.0.0.1", "127.0.0.1:10002"}, "overlap"}}) {
    EXPECT_THAT([&] { (void)make_placement(test_case.first); }, throws_config_error(test_case.second));
  }
}

}  // namespace
}  // namespace ridgeline
