// One wired path is slow or dead, while the others work.
#include "gateway/test_cluster.h"
#include "support/known_bug.h"

namespace ridgeline {
namespace {

using Kind = ViewerRecord::Kind;
using ::testing::Each;
using ::testing::Field;
using ::testing::IsEmpty;

// 1.6 Mbit/s.
constexpr std::size_t kBlockBytes = 20'000;

constexpr NodeId get_gateway_node(GatewayId gateway) { return {Role::kGateway, gateway}; }

// The parameters are the camera's gateway and the bad path's rate in bit/s.
class BadPath : public ::testing::TestWithParam<std::tuple<GatewayId, std::int64_t>> {
 protected:
  TestViewer& start_viewer(const std::vector<GatewayId>& gateways) {
    cluster.add_camera(0, source).block_bytes = kBlockBytes;
    TestViewer& viewer = cluster.add_viewer(gateways);
    cluster.run_for(2s);
    viewer.subscribe(0);
    cluster.run_for(3s);
    return viewer;
  }

  // Runs for `duration`, and returns the fraction of the camera's blocks that were live at `viewer`.
  double measure_live_ratio(const TestViewer& viewer, Duration duration) {
    const std::size_t initial_count = viewer.get_records(Kind::kLive).size();
    cluster.run_for(duration);
    return static_cast<double>(viewer.get_records(Kind::kLive).size() - initial_count) /
           static_cast<double>(duration / cluster.cameras.at(0).block_duration);
  }

  GatewayId source = std::get<0>(GetParam());
  GatewayId other = 1 - source;
  DataRate rate{std::get<1>(GetParam())};
  TestCluster cluster{2};
};

TEST_P(BadPath, GatewaysTunnelAroundTheirSlowLinkUntilItHeals) {
  const TestViewer& viewer = start_viewer({other});
  cluster.get_endpoint(other).peer_read_rates[get_gateway_node(source)] = rate;
  cluster.run_for(100s);
  EXPECT_EQ(get_metric(cluster.get_gateway(0), "peer_tunnels"), 1);
  cluster.get_endpoint(other).peer_read_rates.clear();
  cluster.run_for(120s);
  EXPECT_EQ(get_metric(cluster.get_gateway(0), "peer_tunnels"), 0);
  EXPECT_THAT(viewer.get_records(Kind::kMissing), IsEmpty());
  viewer.check_promises();
}

TEST_P(BadPath, GatewaysReturnToTheirLinkAtOnceIfNoTunnelWorks) {
  start_viewer({other});
  cluster.get_endpoint(other).peer_read_rates[get_gateway_node(source)] = rate;
  cluster.run_for(6s);
  ASSERT_EQ(get_metric(cluster.get_gateway(0), "peer_tunnels"), 1);
  cluster.get_endpoint(other).peer_read_rates.clear();
  cluster.get_partitioned_peers(0) = {{Role::kArchive, 0}, {Role::kArchive, 1}, {Role::kArchive, 2}};
  cluster.run_for(400ms);
  EXPECT_EQ(get_metric(cluster.get_gateway(0), "peer_tunnels"), 0);
}

TEST_P(BadPath, ViewerAvoidsTheCamerasGatewayUntilThePathHeals) {
  const TestViewer& viewer = start_viewer({0, 1});
  viewer.host.endpoint->peer_read_rates[get_gateway_node(source)] = rate;
  EXPECT_GT(measure_live_ratio(viewer, 100s), 0.9);
  viewer.host.endpoint->peer_read_rates.clear();
  cluster.run_for(80s);
  EXPECT_EQ(cluster.get_gateway(source).get_camera(cluster.get_time(source), 0)->viewer_count, 1);
  viewer.check_promises();
}

TEST_P(BadPath, ViewerReportsADeadPathAsAFailover) {
  const TestViewer& viewer = start_viewer({0, 1});
  viewer.host.endpoint->partitioned_peers = {get_gateway_node(source)};
  EXPECT_GT(measure_live_ratio(viewer, 20s), 0.95);
  for (const Kind kind : {Kind::kStall, Kind::kMissing})
    EXPECT_THAT(viewer.get_records(kind), Each(Field(&ViewerRecord::cause, GapCause::kGatewayFailover)));
  viewer.check_promises();
}

TEST_P(BadPath, ViewerOnALineThatIsSlowAsAWholeBlamesNoGatewayForLong) {
  TestViewer& viewer = start_viewer({0, 1});
  cluster.cameras.at(0).extra_keyframe_bytes = 3 * kBlockBytes;
  viewer.host.endpoint->status.link_rate = rate;
  cluster.run_for(20s);
  viewer.check_promises();
  viewer.records.clear();
  cluster.run_for(10s);
  ASSERT_THAT(viewer.get_records(Kind::kMissing), ::testing::Not(IsEmpty()));
  EXPECT_THAT(viewer.get_records(Kind::kMissing), Each(Field(&ViewerRecord::cause, GapCause::kSlowConnection)));
}

TEST_P(BadPath, GatewaysKeepTheirLinkIfATunnelSharesItsBottleneck) {
  start_viewer({other});
  cluster.get_status(other).link_rate = rate;
  cluster.run_for(20s);
  int tunneled_count = 0;
  for (int step = 0; step < 100; ++step) {
    cluster.run_for(300ms);
    tunneled_count += static_cast<int>(get_metric(cluster.get_gateway(0), "peer_tunnels"));
  }
  EXPECT_LT(tunneled_count, 20);
}

TEST_P(BadPath, GatewaysTryATunnelAgainAlthoughItSharesTheirBottleneck) {
  start_viewer({other});
  cluster.get_status(other).link_rate = rate;
  cluster.run_for(60s);
  ASSERT_EQ(get_metric(cluster.get_gateway(0), "peer_tunnels"), 0);
  bool has_tunnel = false;
  for (int step = 0; step < 1500 && !has_tunnel; ++step) {
    cluster.run_for(100ms);
    has_tunnel = get_metric(cluster.get_gateway(0), "peer_tunnels") > 0;
  }
  EXPECT_KNOWN_BUG(313, !has_tunnel);
}

TEST(SlowPaths, ViewerUsesBothGatewaysIfNeitherPathCarriesAllCameras) {
  TestCluster cluster(2);
  TestViewer& viewer = cluster.add_viewer({0, 1});
  cluster.run_for(2s);
  viewer.host.endpoint->status.read_rate = {2'000'000};
  for (const CameraId camera : {0, 1}) {
    cluster.add_camera(camera, camera).block_bytes = kBlockBytes;
    viewer.subscribe(camera);
  }
  cluster.run_for(10s);
  viewer.host.endpoint->peer_read_rates[get_gateway_node(0)] = {300'000};
  cluster.run_for(3s);
  ASSERT_EQ(cluster.get_gateway(1).get_camera(cluster.get_time(1), 0)->viewer_count, 1);
  viewer.host.endpoint->peer_read_rates.clear();
  cluster.run_for(10s);
  viewer.check_promises();
  viewer.records.clear();
  cluster.run_for(15s);
  EXPECT_THAT(viewer.get_records(Kind::kMissing), IsEmpty());
  EXPECT_GE(viewer.get_records(Kind::kLive).size(), 295U);
}

TEST(SlowPeerLink, CameraIsNotLiveAtAGatewayWhileItsVideoIsWithheld) {
  TestCluster cluster(2);
  cluster.add_camera(0, 0).block_bytes = kBlockBytes / 2;
  cluster.cameras.at(0).gop_block_count = 100;
  TestViewer& viewer = cluster.add_viewer({1});
  const auto is_live = [&](GatewayId gateway) {
    return !cluster.get_gateway(gateway).get_camera(cluster.get_time(gateway), 0)->stall_cause;
  };
  cluster.run_for(2s);
  viewer.subscribe(0);
  cluster.run_for(2s);
  std::map<NodeId, DataRate>& rates = cluster.get_endpoint(1).peer_read_rates;
  rates[get_gateway_node(0)] = {650'000};
  // No tunnel can replace the link.
  cluster.get_partitioned_peers(1) = {{Role::kArchive, 0}, {Role::kArchive, 1}, {Role::kArchive, 2}};
  int frozen_count = 0;
  for (int step = 0; step < 300; ++step) {
    cluster.run_for(100ms);
    const Duration freeze = cluster.get_time() - viewer.get_records(Kind::kLive).back().time;
    EXPECT_TRUE(is_live(0));
    if (freeze < 1s) {
      EXPECT_TRUE(is_live(1)) << step;
    } else if (freeze > kLiveDeadline) {
      EXPECT_FALSE(is_live(1)) << step;
      ++frozen_count;
    }
  }
  EXPECT_GT(frozen_count, 0);
  rates.clear();
  cluster.run_for(11s);
  EXPECT_TRUE(is_live(1));
}

TEST(HealthyPeerLink, PausesOfAGatewayOpenNoTunnel) {
  for (const GatewayId gateway : {0, 1}) {
    TestCluster cluster(2);
    cluster.add_camera(0, 0).block_bytes = kBlockBytes;
    TestViewer& viewer = cluster.add_viewer({1});
    cluster.run_for(2s);
    viewer.subscribe(0);
    for (const Duration pause_duration : {170ms, 260ms, 600ms}) {
      for (const Duration run_duration : {3ms, 10ms, 60ms}) {
        cluster.run_for(1s);
        for (int index = 0; index < 12; ++index) {
          cluster.get_status(gateway).is_running = false;
          cluster.run_for(pause_duration);
          cluster.get_status(gateway).is_running = true;
          cluster.run_for(run_duration);
          ASSERT_EQ(get_metric(cluster.get_gateway(0), "peer_tunnels"), 0)
              << "gateway " << gateway << ", pauses of " << to_milliseconds(pause_duration) << " ms";
        }
      }
    }
  }
}

TEST(HealthyPeerLink, TunnelThatOvertakesAHeartbeatAfterAPauseDoesNotLast) {
  for (const GatewayId gateway : {0, 1}) {
    TestCluster cluster(2);
    cluster.run_for(2s);
    for (int index = 0; index < 3; ++index) {
      cluster.get_status(gateway).is_running = false;
      cluster.get_partitioned_peers(0) = {get_gateway_node(1)};
      cluster.run_for(400ms);
      cluster.get_status(gateway).is_running = true;
      cluster.run_for(200ms);
      ASSERT_EQ(get_metric(cluster.get_gateway(0), "peer_tunnels"), 1) << "gateway " << gateway;
      cluster.get_partitioned_peers(0).clear();
      cluster.run_for(2s);
      ASSERT_EQ(get_metric(cluster.get_gateway(0), "peer_tunnels"), 0) << "gateway " << gateway;
    }
  }
}

TEST(HealthyPeerLink, RepeatedCutsDoNotDelayTheRedial) {
  TestCluster cluster(2);
  cluster.run_for(2s);
  for (int index = 0; index < 4; ++index) {
    cluster.get_partitioned_peers(0) = {get_gateway_node(1)};
    cluster.run_for(500ms);
    ASSERT_EQ(get_metric(cluster.get_gateway(0), "peer_tunnels"), 1);
    cluster.get_partitioned_peers(0).clear();
    cluster.run_for(4500ms);
    ASSERT_EQ(get_metric(cluster.get_gateway(0), "peer_tunnels"), 0) << "cut " << index;
  }
}

TEST(SlowPaths, ViewerReturnsFromASlowPathAfterABriefCutOfTheFastOne) {
  TestCluster cluster(2);
  cluster.add_camera(0, 0).block_bytes = kBlockBytes;
  TestViewer& viewer = cluster.add_viewer({0, 1});
  viewer.host.endpoint->peer_read_rates[get_gateway_node(1)] = {300'000};
  cluster.run_for(2s);
  viewer.subscribe(0);
  cluster.run_for(5s);
  viewer.host.endpoint->partitioned_peers = {get_gateway_node(0)};
  cluster.run_for(1200ms);
  viewer.host.endpoint->partitioned_peers.clear();
  cluster.run_for(10s);
  viewer.check_promises();
  EXPECT_KNOWN_BUG(308, viewer.get_records(Kind::kMissing).empty());
  viewer.records.clear();
  cluster.run_for(10s);
  EXPECT_GE(viewer.get_records(Kind::kLive).size(), 99U);
}

INSTANTIATE_TEST_SUITE_P(Rates, BadPath,
                         ::testing::Combine(::testing::Values(0, 1), ::testing::Values(300'000, 700'000, 1'300'000)));

}  // namespace
}  // namespace ridgeline
