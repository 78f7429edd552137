// What changes once there are more gateways than each can monitor or serve directly.
#include "gateway/test_cluster.h"

namespace ridgeline {
namespace {

using Kind = ViewerRecord::Kind;
using ::testing::IsEmpty;

constexpr GatewayId kGatewayCount = 30;
// All gateways have one position, so the nearest peers of each are the first nine.
constexpr GatewayId kSource = 25;
constexpr GatewayId kDistant = 17;
// Gateways 3, 13 and 23 relay it.
constexpr CameraId kCamera = 3;

class ManyGateways : public ::testing::Test {
 protected:
  ManyGateways() {
    camera.has_early_frames = true;
    cluster.run_for(2s);
  }

  TestViewer& add_viewer(const std::vector<GatewayId>& gateways) {
    TestViewer& viewer = *viewers.emplace_back(&cluster.add_viewer(gateways));
    viewer.subscribe(kCamera, {.has_early_frames = true});
    return viewer;
  }
  void add_viewer_at_each_gateway() {
    for (GatewayId gateway = 0; gateway < kGatewayCount; ++gateway) {
      if (gateway != 13) add_viewer({gateway});
    }
    cluster.run_for(1s);
  }
  // Runs for ten blocks.
  double measure_copy_count(GatewayId gateway) {
    const double initial_count = get_metric(cluster.get_gateway(gateway), "subscriber_blocks_sent_total");
    cluster.run_for(1s);
    return (get_metric(cluster.get_gateway(gateway), "subscriber_blocks_sent_total") - initial_count) / 10;
  }
  void check_no_loss() {
    for (const TestViewer* viewer : viewers) {
      EXPECT_THAT(viewer->get_records(Kind::kMissing), IsEmpty());
      EXPECT_THAT(viewer->get_records(Kind::kStall), IsEmpty());
      const ViewerRecord last = viewer->get_records(Kind::kLive).back();
      EXPECT_GE(last.time, cluster.get_time() - camera.block_duration);
      EXPECT_EQ(viewer->early_frame_counts.at({kCamera, last.first}), 2);
      viewer->check_promises();
    }
  }

  TestCluster cluster{kGatewayCount};
  TestCamera& camera = cluster.add_camera(kCamera, kSource);
  std::vector<TestViewer*> viewers;
};

TEST_F(ManyGateways, RareHeartbeatsCarryTheDirectoryAndAreNoFailure) {
  cluster.run_for(3s);
  const CameraSnapshot snapshot = cluster.get_gateway(kDistant).get_camera(cluster.get_time(kDistant), kCamera).value();
  EXPECT_EQ(snapshot.gateway, kSource);
  EXPECT_EQ(snapshot.stall_cause, std::nullopt);
  EXPECT_LT(snapshot.last_picture_age.value(), 1600ms);
  for (GatewayId gateway = 0; gateway < kGatewayCount; ++gateway) {
    EXPECT_THAT(cluster.get_receiver(gateway).retracted, IsEmpty());
    EXPECT_EQ(get_metric(cluster.get_gateway(gateway), "peer_tunnels"), 0);
    EXPECT_EQ(get_metric(cluster.get_gateway(gateway), "peers_monitored"), 9);
  }
}

TEST_F(ManyGateways, ViewerLeavesAPausedGatewayThatItsOtherGatewayDidNotMonitor) {
  TestViewer& viewer = add_viewer({kDistant, kSource});
  cluster.run_for(2s);
  ASSERT_EQ(get_metric(cluster.get_gateway(kDistant), "peers_monitored"), 9);
  cluster.get_status(kSource).is_running = false;
  camera.gateway = 24;
  cluster.run_for(600ms);
  EXPECT_GE(viewer.get_records(Kind::kLive).back().time, cluster.get_time() - camera.block_duration);
  viewer.check_promises();
}

TEST_F(ManyGateways, PartitionedDistantGatewaysOpenATunnel) {
  cluster.get_partitioned_peers(kDistant).insert({Role::kGateway, kSource});
  cluster.run_for(2s);
  add_viewer({kDistant});
  cluster.run_for(1s);
  check_no_loss();
  for (GatewayId gateway = 0; gateway < kGatewayCount; ++gateway)
    EXPECT_THAT(cluster.get_receiver(gateway).retracted, IsEmpty());
}

TEST_F(ManyGateways, PopularCameraIsSentOncePerGroupAlsoAfterItMoves) {
  add_viewer_at_each_gateway();
  // The fourth copy is for the source's own viewer.
  EXPECT_EQ(measure_copy_count(kSource), 4);
  camera.gateway = kDistant;
  cluster.run_for(1s);
  // The previous source still subscribes directly.
  EXPECT_EQ(measure_copy_count(kDistant), 5);
  check_no_loss();
}

TEST_F(ManyGateways, SourceCountsTheWatchersOfEveryGatewayOnce) {
  const auto get_watcher_count = [&](GatewayId gateway) {
    cluster.run_for(1s);
    return cluster.get_receiver(gateway).watcher_counts.at(kCamera);
  };
  for (const GatewayId gateway : {kDistant, kDistant, kDistant, kSource}) add_viewer({gateway});
  cluster.add_viewer({kDistant}).subscribe(kCamera, {.is_recording = true});
  EXPECT_EQ(get_watcher_count(kSource), 4);
  viewers.front()->subscribe(kCamera, {.is_recording = true});
  EXPECT_EQ(get_watcher_count(kSource), 3);

  // Through relaying gateways, and with two sources.
  add_viewer_at_each_gateway();
  EXPECT_EQ(get_watcher_count(kSource), 3 + kGatewayCount - 1);
  camera.gateway = kDistant;
  EXPECT_EQ(get_watcher_count(kDistant), 3 + kGatewayCount - 1);
}

TEST_F(ManyGateways, PauseOfARelayingGatewayCostsItsGroupNoBlock) {
  add_viewer_at_each_gateway();
  cluster.get_status(13).is_running = false;
  cluster.run_for(1s);
  // The nine others of the group subscribe directly.
  EXPECT_EQ(measure_copy_count(kSource), 4 + 9);
  cluster.get_status(13).is_running = true;
  cluster.run_for(1s);
  EXPECT_EQ(measure_copy_count(kSource), 4);
  check_no_loss();
}

TEST_F(ManyGateways, ViewersOfARelayedCameraLearnTheCauseOfItsStall) {
  add_viewer_at_each_gateway();
  camera.gateway.reset();
  cluster.run_for(2s);
  for (const TestViewer* viewer : viewers) {
    EXPECT_THAT(viewer->get_records(Kind::kStall),
                testing::ElementsAre(testing::Field(&ViewerRecord::cause, GapCause::kNoRoute)));
  }
}

}  // namespace
}  // namespace ridgeline
