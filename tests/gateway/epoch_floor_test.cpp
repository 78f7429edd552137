#include "gateway/radio/camera_session.h"
#include "gateway/test_cluster.h"

namespace ridgeline {
namespace {

TEST(EpochFloor, ThatIsAheadOfTheTimeFollowsTheGrantsAboveItButNoFarHigherEpoch) {
  TestCluster cluster{1};
  TestCamera& camera = cluster.add_camera(0, 0);
  Gateway& gateway = cluster.get_gateway(0);
  const std::uint32_t floor = convert_to_epoch(TestCluster::kStartUtc + 24h);
  gateway.restore_epoch_floor(floor);
  for (const auto& [lead_s, expected_lead_s] : {std::pair{3600U, 3600U}, {1'000'000U, 7200U}}) {
    camera.next_block = {floor + lead_s, 0};
    cluster.send_status(0, 0);
    EXPECT_EQ(gateway.get_epoch_floor(cluster.get_time(0)), floor + expected_lead_s);
  }
}

TEST(EpochFloor, LoneGatewayLearnsTheEpochThatAViewerHasSeenUnlessItIsImplausible) {
  for (const std::uint32_t epoch : {5000U, kMaxSuggestedEpoch}) {
    TestCluster cluster{2, 0};
    cluster.add_camera(0, 0).next_block = {epoch, 0};
    TestViewer& viewer = cluster.add_viewer({0, 1});
    cluster.run_for(2s);
    viewer.subscribe(0);
    cluster.run_for(2s);
    for (const GatewayId gateway : {0, 1}) cluster.kill_gateway(gateway);
    cluster.start_gateway(1);
    cluster.run_for(5s);
    EXPECT_EQ(cluster.get_receiver(1).epochs[0], epoch < kMaxSuggestedEpoch ? epoch : 0);
  }
}

}  // namespace
}  // namespace ridgeline
