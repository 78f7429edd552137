#include "gateway/test_cluster.h"

namespace ridgeline {
namespace {

using Kind = ViewerRecord::Kind;
using ::testing::IsEmpty;

class Following : public ::testing::Test {
 protected:
  Following() {
    camera.has_early_frames = true;
    cluster.run_for(2s);
    viewer.subscribe(0, {.has_early_frames = true});
    cluster.run_for(1s);
  }

  int count_viewers(GatewayId gateway) {
    return cluster.get_gateway(gateway).get_camera(cluster.get_time(gateway), 0)->viewer_count;
  }
  double count_relayed_blocks() {
    double count = 0;
    for (GatewayId id = 0; id < 4; ++id) count += get_metric(cluster.get_gateway(id), "peer_blocks_received_total");
    return count;
  }

  TestCluster cluster{4};
  TestCamera& camera = cluster.add_camera(0, 3);
  TestViewer& viewer = cluster.add_viewer({0, 1, 2, 3});
};

TEST_F(Following, SubscriptionMovesWithTheCameraAndNoBlockCrossesBetweenGateways) {
  for (const GatewayId gateway : {3, 2, 0, 3}) {
    camera.gateway = gateway;
    cluster.run_for(500ms);
    const double initial_count = count_relayed_blocks();
    cluster.run_for(2s);
    EXPECT_EQ(count_relayed_blocks(), initial_count);
    for (GatewayId other = 0; other < 4; ++other) EXPECT_EQ(count_viewers(other), other == gateway ? 1 : 0);
  }
  EXPECT_THAT(viewer.get_records(Kind::kMissing), IsEmpty());
  EXPECT_THAT(viewer.get_records(Kind::kStall), IsEmpty());
  viewer.check_promises();
}

TEST_F(Following, PauseOfTheFollowedGatewayCostsNoBlockThatTheCameraSendsAgain) {
  cluster.get_status(3).is_running = false;
  const BlockId first_unconfirmed = viewer.get_records(Kind::kLive).back().first.get_successor();
  const Duration fault_time = cluster.get_time();
  cluster.run_for(350ms);
  camera.gateway = 2;
  for (auto entry = camera.blocks.find(first_unconfirmed); entry != camera.blocks.end(); ++entry) {
    cluster.decode_block(2, entry->second);
  }
  cluster.run_for(3s);
  const std::vector<ViewerRecord> live = viewer.get_records(Kind::kLive);
  EXPECT_LT(std::ranges::find(live, first_unconfirmed, &ViewerRecord::first)->time - fault_time, 450ms);
  EXPECT_THAT(viewer.get_records(Kind::kMissing), IsEmpty());
  EXPECT_EQ(count_viewers(2), 1);
  viewer.check_promises();
}

TEST_F(Following, ActiveGatewayRelaysACameraWhoseGatewayTheViewerCannotReach) {
  cluster.get_partitioned_peers(2).insert(viewer.host.id);
  camera.gateway = 0;
  cluster.run_for(1s);
  camera.gateway = 2;
  cluster.run_for(3s);
  EXPECT_EQ(count_viewers(0), 1);
  EXPECT_THAT(viewer.get_records(Kind::kMissing), IsEmpty());
  viewer.check_promises();
}

TEST_F(Following, OnlyTheCamerasGatewayHearsOfASubscription) {
  cluster.add_viewer({1}).subscribe(0);
  cluster.run_for(1s);
  EXPECT_TRUE(cluster.get_receiver(3).watched.at(0));
  EXPECT_FALSE(cluster.get_receiver(2).watched.at(0));
  EXPECT_TRUE(cluster.get_gateway(2).get_camera(cluster.get_time(2), 0)->is_watched);
}

}  // namespace
}  // namespace ridgeline
