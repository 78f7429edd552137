// One wired path is slow or dead, while the others work.
#include "gateway/test_cluster.h"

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

TEST_P(BadPath, GatewaysTunnelAroundTheirSlowLinkAgainAfterAPause) {
  const TestViewer& viewer = start_viewer({other});
  cluster.get_endpoint(other).peer_read_rates[get_gateway_node(source)] = rate;
  cluster.run_for(6s);
  ASSERT_EQ(get_metric(cluster.get_gateway(0), "peer_tunnels"), 1);
  cluster.get_status(1).is_running = false;
  cluster.run_for(500ms);
  cluster.get_status(1).is_running = true;
  cluster.run_for(5s);
  EXPECT_GT(measure_live_ratio(viewer, 20s), 0.95);
}

TEST_P(BadPath, ViewerReturnsToTheFastPathAfterItsCut) {
  const TestViewer& viewer = start_viewer({0, 1});
  viewer.host.endpoint->peer_read_rates[get_gateway_node(source)] = rate;
  cluster.run_for(15s);
  viewer.host.endpoint->partitioned_peers = {get_gateway_node(other)};
  cluster.run_for(2200ms);
  viewer.host.endpoint->partitioned_peers.clear();
  cluster.run_for(5s);
  EXPECT_GT(measure_live_ratio(viewer, 40s), 0.85);
  viewer.check_promises();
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

// The longest time without a block that continues a live GOP.
Duration find_longest_freeze(const TestViewer& viewer, CameraId camera) {
  Duration longest{};
  Duration last_time = viewer.subscribe_times.at(camera);
  BlockId next_block;
  for (const ViewerRecord& record : viewer.get_records(Kind::kLive)) {
    const bool is_keyframe = viewer.cluster.cameras.at(record.camera).blocks.at(record.first).header.is_keyframe;
    if (record.camera != camera || (!is_keyframe && record.first != next_block)) continue;
    next_block = record.first.get_successor();
    longest = std::max(longest, record.time - std::exchange(last_time, record.time));
  }
  return std::max(longest, viewer.cluster.get_time() - last_time);
}

// The parameter is the gateway whose line carries half of the video that its viewer takes from the other.
class SlowGatewayLine : public ::testing::TestWithParam<GatewayId> {
 protected:
  SlowGatewayLine() {
    for (const CameraId camera : {0, 1}) cluster.add_camera(camera, 1 - GetParam()).block_bytes = kBlockBytes;
    cluster.run_for(2s);
    for (const CameraId camera : {0, 1}) viewer.subscribe(camera);
    cluster.run_for(3s);
    cluster.get_status(GetParam()).link_rate = DataRate{1'500'000};
  }

  TestCluster cluster{2};
  TestViewer& viewer = cluster.add_viewer({GetParam()});
};

TEST_P(SlowGatewayLine, NoAttemptAtATunnelFreezesACamera) {
  // Longer than the longest delay between attempts.
  cluster.run_for(180s);
  for (const CameraId camera : {0, 1}) EXPECT_LT(to_seconds(find_longest_freeze(viewer, camera)), 2) << camera;
}

TEST_P(SlowGatewayLine, OnlyALongSilenceOpensATunnel) {
  cluster.run_for(10s);
  cluster.get_partitioned_peers(0) = {get_gateway_node(1)};
  cluster.run_for(600ms);
  EXPECT_EQ(get_metric(cluster.get_gateway(0), "peer_tunnels"), 0);
  cluster.run_for(600ms);
  EXPECT_EQ(get_metric(cluster.get_gateway(0), "peer_tunnels"), 1);
}

INSTANTIATE_TEST_SUITE_P(Gateways, SlowGatewayLine, ::testing::Values(0, 1));

// By how much a second gateway prolongs the longest freeze. The simulator shares a line fairly among its connections.
double measure_extra_freeze_s(DataRate line_rate, std::size_t extra_keyframe_bytes) {
  const auto measure_freeze = [&](const std::vector<GatewayId>& gateways) {
    TestCluster cluster(2);
    cluster.add_camera(0, 0).block_bytes = kBlockBytes;
    cluster.cameras.at(0).extra_keyframe_bytes = extra_keyframe_bytes;
    TestViewer& viewer = cluster.add_viewer(gateways);
    cluster.run_for(2s);
    viewer.subscribe(0, {.has_recovered_blocks = true});
    cluster.run_for(5s);
    viewer.host.endpoint->status.link_rate = line_rate;
    cluster.run_for(30s);
    return find_longest_freeze(viewer, 0);
  };
  return to_seconds(measure_freeze({0, 1}) - measure_freeze({0}));
}

TEST(SlowLine, ChangeOfGatewayDoesNotCatchUp) {
  for (const std::int64_t rate_bit_s : {700'000, 900'000, 1'100'000, 1'300'000})
    EXPECT_LT(measure_extra_freeze_s({rate_bit_s}, 0), 1) << rate_bit_s << " bit/s";
}

TEST(SlowLine, SecondGatewayDoesNotFreezeVideoWithLargeKeyframes) {
  for (const std::int64_t rate_bit_s : {700'000, 900'000, 1'100'000, 1'300'000, 1'800'000})
    EXPECT_LT(measure_extra_freeze_s({rate_bit_s}, 100'000), 1) << rate_bit_s << " bit/s";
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

TEST(SlowPeerLink, WithheldVideoIsReportedToViewersAndAcrossANewConnection) {
  TestCluster cluster(2);
  cluster.add_camera(0, 0).block_bytes = kBlockBytes / 2;
  cluster.cameras.at(0).gop_block_count = 300;
  TestViewer& viewer = cluster.add_viewer({1});
  cluster.run_for(2s);
  viewer.subscribe(0);
  cluster.run_for(2s);
  cluster.get_status(1).link_rate = DataRate{500'000};
  cluster.run_for(10s);
  ASSERT_GT(cluster.get_time() - viewer.get_records(Kind::kLive).back().time, 3s);
  EXPECT_EQ(viewer.get_records(Kind::kStall).back().cause, GapCause::kCongestion);
  cluster.get_partitioned_peers(0) = {get_gateway_node(1)};
  for (int step = 0; step < 40; ++step) {
    cluster.run_for(100ms);
    EXPECT_TRUE(cluster.get_gateway(1).get_camera(cluster.get_time(1), 0)->stall_cause) << step;
  }
}

TEST(SlowPaths, ViewerReachesAThirdGatewayWhileTwoPathsAreSlow) {
  TestCluster cluster(3);
  cluster.add_camera(0, 0).block_bytes = kBlockBytes / 10;
  TestViewer& viewer = cluster.add_viewer({0, 1, 2});
  cluster.run_for(2s);
  viewer.subscribe(0);
  cluster.run_for(5s);
  for (const GatewayId gateway : {0, 1}) viewer.host.endpoint->peer_read_rates[get_gateway_node(gateway)] = {100'000};
  cluster.run_for(70s);
  viewer.check_promises();
  viewer.records.clear();
  cluster.run_for(20s);
  EXPECT_GE(viewer.get_records(Kind::kLive).size(), 199U);
}

TEST(SlowPaths, RetryOfAVerySlowPathEndsAtItsFirstFault) {
  TestCluster cluster(2);
  cluster.add_camera(0, 0).block_bytes = kBlockBytes / 2;
  TestViewer& viewer = cluster.add_viewer({0, 1});
  cluster.run_for(2s);
  viewer.subscribe(0);
  cluster.run_for(5s);
  viewer.host.endpoint->peer_read_rates[get_gateway_node(0)] = {60'000};
  cluster.run_for(15s);
  viewer.records.clear();
  cluster.run_for(30s);
  EXPECT_GE(viewer.get_records(Kind::kLive).size(), 285U);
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

TEST(HealthyPeerLink, ProbeThatOvertakesAHeartbeatAfterAPauseOpensNoTunnelUnlessTheLinkStaysSilent) {
  for (const GatewayId gateway : {0, 1}) {
    TestCluster cluster(2);
    cluster.run_for(2s);
    for (int index = 0; index < 3; ++index) {
      cluster.get_status(gateway).is_running = false;
      cluster.get_partitioned_peers(0) = {get_gateway_node(1)};
      cluster.run_for(400ms);
      cluster.get_status(gateway).is_running = true;
      cluster.run_for(200ms);
      ASSERT_EQ(get_metric(cluster.get_gateway(0), "peer_tunnels"), 0) << "gateway " << gateway;
      cluster.run_for(500ms);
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
  EXPECT_THAT(viewer.get_records(Kind::kMissing), IsEmpty());
  viewer.records.clear();
  cluster.run_for(10s);
  EXPECT_GE(viewer.get_records(Kind::kLive).size(), 99U);
}

TEST(SlowPaths, ViewerUsesTheSlowPathOnlyDuringCutsOfTheFastOne) {
  for (const GatewayId fast : {0, 1}) {
    for (const Duration cut_duration : {1200ms, 1900ms, 2600ms}) {
      TestCluster cluster(2);
      cluster.add_camera(0, fast).block_bytes = kBlockBytes;
      TestViewer& viewer = cluster.add_viewer({0, 1});
      viewer.host.endpoint->peer_read_rates[get_gateway_node(1 - fast)] = {300'000};
      cluster.run_for(2s);
      viewer.subscribe(0);
      cluster.run_for(5s);
      for (int index = 0; index < 3; ++index) {
        viewer.host.endpoint->partitioned_peers = {get_gateway_node(fast)};
        cluster.run_for(cut_duration);
        viewer.host.endpoint->partitioned_peers.clear();
        for (int step = 0; step < 14; ++step) {
          cluster.run_for(500ms);
          ASSERT_EQ(cluster.get_gateway(1 - fast).get_camera(cluster.get_time(1 - fast), 0)->viewer_count, 0)
              << "gateway " << fast << ", cut " << index << " of " << to_milliseconds(cut_duration) << " ms";
        }
      }
      viewer.check_promises();
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Rates, BadPath,
                         ::testing::Combine(::testing::Values(0, 1), ::testing::Values(300'000, 700'000, 1'300'000)));

}  // namespace
}  // namespace ridgeline
