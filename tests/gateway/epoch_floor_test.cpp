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

}  // namespace
}  // namespace ridgeline
