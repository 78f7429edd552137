#include "gateway/test_cluster.h"
#include "wire/peer_tunnel.h"

namespace ridgeline {
namespace {

using Kind = ViewerRecord::Kind;
using ::testing::IsEmpty;

constexpr NodeId to_archive(std::uint32_t index) { return {Role::kArchive, index}; }

// Two gateways with a camera each, and a viewer at each who watches the other gateway's camera.
class Partition : public ::testing::Test {
 protected:
  Partition() {
    for (const GatewayId gateway : {0, 1}) {
      cluster.add_camera(gateway, gateway);
      viewers.push_back(&cluster.add_viewer({gateway, 1 - gateway}));
    }
    cluster.run_for(2s);
    for (const GatewayId gateway : {0, 1}) viewers[gateway]->subscribe(1 - gateway);
    cluster.run_for(1s);
    cluster.get_partitioned_peers(0) = {{Role::kGateway, 1}};
  }

  void expect_tunnel_count(int expected_count) {
    for (const GatewayId gateway : {0, 1}) {
      EXPECT_EQ(get_metric(cluster.get_gateway(gateway), "peer_tunnels"), expected_count);
    }
  }

  void expect_uninterrupted_video() {
    for (const GatewayId gateway : {0, 1}) {
      EXPECT_THAT(viewers[gateway]->get_records(Kind::kMissing), IsEmpty());
      EXPECT_THAT(viewers[gateway]->get_records(Kind::kStall), IsEmpty());
      EXPECT_THAT(cluster.get_receiver(gateway).retracted, IsEmpty());
      EXPECT_EQ(cluster.get_receiver(gateway).isolation, Isolation::kNone);
      viewers[gateway]->check_promises();
    }
  }

  TestCluster cluster{2};
  std::vector<TestViewer*> viewers;
};

TEST_F(Partition, BlocksAndPinsCrossATunnelUntilTheLinkHeals) {
  cluster.run_for(10s);
  expect_tunnel_count(1);
  cluster.get_gateway(1).set_pinned(cluster.get_time(1), 5, true);
  cluster.run_for(10ms);
  EXPECT_TRUE(cluster.get_receiver(0).watched.at(5));

  cluster.get_partitioned_peers(0).clear();
  cluster.run_for(200ms);
  expect_tunnel_count(0);
  cluster.run_for(4s);
  expect_uninterrupted_video();
}

TEST_F(Partition, TunnelMovesToAnArchiveNodeThatBothGatewaysReach) {
  cluster.run_for(1s);
  cluster.get_partitioned_peers(0).insert(to_archive(0));
  cluster.run_for(1s);
  cluster.get_partitioned_peers(1).insert(to_archive(1));
  cluster.run_for(5s);
  expect_tunnel_count(1);
  expect_uninterrupted_video();
}

TEST_F(Partition, PeerThatFailsBehindATunnelIsRetracted) {
  cluster.run_for(1s);
  cluster.kill_gateway(1);
  cluster.run_for(400ms);
  EXPECT_THAT(cluster.get_receiver(0).retracted, ::testing::ElementsAre(1));
  cluster.run_for(1s);
  cluster.start_gateway(1);
  cluster.run_for(1s);
  expect_tunnel_count(1);
  EXPECT_EQ(viewers[0]->records.back().kind, Kind::kLive);
  viewers[0]->check_promises();
}

TEST_F(Partition, WithoutACommonArchiveNodeTheMinorityIsIsolatedAndStallsNameTheGateway) {
  cluster.get_partitioned_peers(0).insert(to_archive(0));
  cluster.get_partitioned_peers(1) = {to_archive(1), to_archive(2)};
  TestViewer& single_gateway_viewer = cluster.add_viewer({0});
  single_gateway_viewer.subscribe(1);
  cluster.run_for(10s);
  EXPECT_EQ(cluster.get_receiver(0).isolation, Isolation::kNone);
  EXPECT_EQ(cluster.get_receiver(1).isolation, Isolation::kMinority);
  EXPECT_EQ(viewers[1]->get_client().get_active_gateway(), 0);
  // The scripted camera 1 stays on the isolated gateway, as one without another route would.
  EXPECT_EQ(single_gateway_viewer.records.back().kind, Kind::kStall);
  EXPECT_EQ(single_gateway_viewer.records.back().cause, GapCause::kGatewayFailover);
  EXPECT_EQ(viewers[0]->records.back().kind, Kind::kLive);
  EXPECT_EQ(viewers[1]->records.back().kind, Kind::kLive);
}

// Separates `gateways` from the archive, and from `peers`.
void cut_off(TestCluster& cluster, const std::vector<GatewayId>& gateways, const std::vector<GatewayId>& peers = {}) {
  for (const GatewayId gateway : gateways) {
    std::multiset<NodeId>& nodes = cluster.get_partitioned_peers(gateway);
    nodes = {to_archive(0), to_archive(1), to_archive(2)};
    for (const GatewayId peer : peers) nodes.insert({Role::kGateway, peer});
  }
}

TEST(SitePartition, ViewersFindEachCameraOnItsSide) {
  TestCluster cluster(3);
  cluster.add_camera(0, 0);
  cluster.add_camera(1, 1);
  const std::vector<TestViewer*> viewers{&cluster.add_viewer({0, 1, 2}), &cluster.add_viewer({2, 0, 1})};
  cluster.run_for(2s);
  for (TestViewer* viewer : viewers) viewer->subscribe(0);
  cluster.run_for(2s);
  cut_off(cluster, {0, 1}, {2});
  cluster.run_for(2s);
  cluster.cameras[0].gateway = 2;
  for (TestViewer* viewer : viewers) viewer->subscribe(1);
  cluster.run_for(4s);
  for (TestViewer* viewer : viewers) {
    viewer->check_promises();
    viewer->records.clear();
  }
  cluster.run_for(5s);
  for (const TestViewer* viewer : viewers) {
    for (const CameraId camera : {0, 1})
      EXPECT_GE(std::ranges::count(viewer->get_records(Kind::kLive), camera, &ViewerRecord::camera), 49);
  }
}

TEST(SitePartition, ViewersFindEachCameraAfterAnEvenSplitThatIsolatesBothGateways) {
  TestCluster cluster(2, 4);
  TestViewer& viewer = cluster.add_viewer({0, 1});
  for (const CameraId camera : {0, 1}) cluster.add_camera(camera, camera);
  cluster.run_for(2s);
  for (const CameraId camera : {0, 1}) viewer.subscribe(camera);
  cluster.run_for(2s);
  cluster.get_partitioned_peers(0) = {{Role::kGateway, 1}, to_archive(2), to_archive(3)};
  cluster.get_partitioned_peers(1) = {to_archive(0), to_archive(1)};
  cluster.run_for(5s);
  for (const GatewayId gateway : {0, 1}) ASSERT_EQ(cluster.get_receiver(gateway).isolation, Isolation::kMinority);
  viewer.check_promises();
  viewer.records.clear();
  cluster.run_for(5s);
  for (const CameraId camera : {0, 1})
    EXPECT_GE(std::ranges::count(viewer.get_records(Kind::kLive), camera, &ViewerRecord::camera), 49);
}

TEST(SitePartition, ViewerFollowsACameraToAnIsolatedGatewayAndBack) {
  for (const GatewayId isolated : {0, 1}) {
    TestCluster cluster(2);
    cluster.add_camera(0, 1 - isolated);
    TestViewer& viewer = cluster.add_viewer({0, 1});
    cluster.run_for(2s);
    viewer.subscribe(0);
    cut_off(cluster, {isolated}, {1 - isolated});
    cluster.run_for(5s);
    for (const GatewayId gateway : {isolated, 1 - isolated, isolated}) {
      cluster.cameras[0].gateway = gateway;
      cluster.run_for(4s);
      const std::size_t live_count = viewer.get_records(Kind::kLive).size();
      cluster.run_for(5s);
      EXPECT_GE(viewer.get_records(Kind::kLive).size() - live_count, 49) << isolated << " " << gateway;
    }
    viewer.check_promises();
  }
}

TEST(SitePartition, ViewersReturnToTheCamerasGatewayAfterLookingElsewhere) {
  TestCluster cluster(3);
  cluster.add_camera(0, 0);
  TestViewer& viewer = cluster.add_viewer({0, 1, 2});
  cluster.run_for(2s);
  viewer.subscribe(0);
  cut_off(cluster, {0, 1}, {2});
  for (Duration outage = 3s; outage < 5s; outage += 300ms) {
    cluster.cameras[0].gateway.reset();
    cluster.run_for(outage);
    cluster.cameras[0].gateway = 0;
    cluster.run_for(2s);
    EXPECT_EQ(viewer.records.back().kind, Kind::kLive);
  }
  viewer.check_promises();
}

TEST(SitePartition, ThreeGatewaysWithoutTheArchiveYieldToAFourthUnlessItLacksItToo) {
  TestCluster cluster(4);
  const auto expect_isolation = [&](Isolation expected) {
    cluster.run_for(5s);
    for (const GatewayId gateway : {0, 1, 2}) {
      EXPECT_EQ(cluster.get_receiver(gateway).isolation, expected);
      EXPECT_FALSE(cluster.get_gateway(gateway).get_health(cluster.get_time(gateway)).is_isolated);
    }
    EXPECT_EQ(cluster.get_receiver(3).isolation, Isolation::kNone);
  };
  cluster.add_camera(0, 0);
  cluster.run_for(2s);
  cut_off(cluster, {0, 1});
  expect_isolation(Isolation::kNone);
  cut_off(cluster, {2});
  expect_isolation(Isolation::kNoArchive);
  cut_off(cluster, {3});
  expect_isolation(Isolation::kNone);
  cluster.get_partitioned_peers(3).clear();
  cut_off(cluster, {0, 1, 2}, {3});
  expect_isolation(Isolation::kNoArchive);
}

TEST(TunnelMessage, RoundTripsAndRejectsATruncatedHeader) {
  Message encoded = encode_tunnel_message({TunnelMessageKind::kData, 3, 4, 5, {{6, 7}, SharedBytes(Bytes{8})}});
  const TunnelMessage parsed = parse_tunnel_message(encoded).value();
  EXPECT_EQ(std::tuple(parsed.kind, parsed.gateway, parsed.tunnel_id, parsed.sequence),
            std::tuple(TunnelMessageKind::kData, 3, 4, 5));
  EXPECT_EQ(parsed.payload.header, (Bytes{6, 7}));
  EXPECT_EQ(parsed.payload.body.size(), 1);
  encoded.header.resize(encoded.header.size() - 3);
  EXPECT_FALSE(parse_tunnel_message(encoded));
}

}  // namespace
}  // namespace ridgeline
