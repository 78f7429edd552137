// The metric behind the alert RidgelineArchiveQuorumLost.

#include <gtest/gtest.h>

#include "gateway/test_cluster.h"

namespace ridgeline {
namespace {

class QuorumMetricTest : public testing::Test {
 protected:
  void cut_off_archive() {
    cluster.get_partitioned_peers(0) = {{Role::kArchive, 0}, {Role::kArchive, 1}, {Role::kArchive, 2}};
    cluster.run_for(5s);
  }
  double count_cameras_without_quorum() { return get_metric(cluster.get_gateway(0), "archive_cameras_without_quorum"); }

  TestCluster cluster{2};
};

TEST_F(QuorumMetricTest, CountsACameraThatSendsOnlyProvisionalBlocks) {
  cluster.add_camera(3, 0).gateway.reset();
  cut_off_archive();
  const MonotonicTime now = cluster.get_time(0);
  cluster.get_receiver(0).listener.handle_provisional_block(now, cluster.capture_block(3), now);
  EXPECT_EQ(count_cameras_without_quorum(), 1);
}

TEST_F(QuorumMetricTest, CountsACameraOnlyUntilItHasMovedToAnotherGateway) {
  TestCamera& camera = cluster.add_camera(3, 0);
  cut_off_archive();
  cluster.run_for(40s);
  EXPECT_EQ(count_cameras_without_quorum(), 1);
  camera.gateway = 1;
  cluster.run_for(35s);
  EXPECT_EQ(count_cameras_without_quorum(), 0);
}

}  // namespace
}  // namespace ridgeline
