// The capture times that bound a snapshot's age. No wall clock affects them.
#include <gtest/gtest.h>

#include "archive/archive_cluster.h"
#include "archive/camera_clock_table.h"

namespace ridgeline::archive {
namespace {

constexpr MonotonicTime kCameraTime{500h};
constexpr BlockHeader kHeader{.camera = 2, .boot_id = BootId{7}, .capture_time = kCameraTime - 3s};

class ArchiveCameraClocks : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster.run_until_reconciled());
    capture_time = cluster.get_time() - 3s;
    cluster.get_client().add_camera_clock(cluster.get_time(), {kHeader.camera, 7, kCameraTime, cluster.get_time()});
    cluster.run_for(1s);
  }

  void expect_capture_time(GatewayId gateway) {
    const std::optional<MonotonicTime> time = cluster.get_client(gateway).find_capture_time(kHeader);
    ASSERT_TRUE(time);
    EXPECT_LE(time.value(), capture_time);
    EXPECT_GT(time.value(), capture_time - 100ms);
  }

  void restart_archive_nodes() {
    for (const std::uint32_t node : {0, 1, 2}) cluster.stop_node(node);
    cluster.run_for(60s);
    for (const std::uint32_t node : {0, 1, 2}) {
      cluster.step_wall_clock(node, -60s);
      cluster.start_node(node);
    }
  }

  ArchiveCluster cluster;
  MonotonicTime capture_time;
};

TEST_F(ArchiveCameraClocks, ReachEveryGatewayAndApplyOnlyToTheirBoot) {
  expect_capture_time(0);
  expect_capture_time(1);
  EXPECT_FALSE(cluster.get_client().find_capture_time({.camera = 2, .boot_id = BootId{8}}));
  EXPECT_FALSE(cluster.get_client().find_capture_time({.camera = 1, .boot_id = BootId{7}}));
}

TEST_F(ArchiveCameraClocks, OutlastTheDowntimeOfAllArchiveNodesAndThenARestartOfAllGateways) {
  restart_archive_nodes();
  cluster.run_for(3s);
  for (const GatewayId gateway : {0, 1}) cluster.restart_gateway(gateway);
  cluster.run_for(3s);
  expect_capture_time(0);
}

// The nodes' state is the same as if they had restarted at once, without a step of their clocks.
TEST_F(ArchiveCameraClocks, AreUnknownAfterADowntimeThatNoNodeHasMeasured) {
  restart_archive_nodes();
  for (const GatewayId gateway : {0, 1}) cluster.restart_gateway(gateway);
  cluster.run_for(3s);
  EXPECT_FALSE(cluster.get_client().find_capture_time(kHeader));
}

TEST(CameraClockTable, ReportsOnlyImprovementsAndKeepsTheLatestBoots) {
  CameraClockTable table;
  std::uint64_t version = 0;
  const MonotonicTime now{2h};
  const CameraClockSample early{2, 7, kCameraTime, now - 1h};
  const CameraClockSample late{2, 7, kCameraTime + 1h, now};
  for (const auto& [sample, change_count] : {std::pair(early, 1U), {early, 0U}, {late, 1U}, {early, 0U}}) {
    table.add_sample(now, sample);
    EXPECT_EQ(table.list_changes(version).size(), change_count);
  }
  for (std::uint64_t boot = 100; boot < 200; ++boot)
    table.add_sample(now, {2, boot, kCameraTime, now - 1h + 1s * boot});
  EXPECT_TRUE(table.find_capture_time(kHeader));
  EXPECT_TRUE(table.find_capture_time({.camera = 2, .boot_id = BootId{199}}));
  EXPECT_FALSE(table.find_capture_time({.camera = 2, .boot_id = BootId{100}}));
}

}  // namespace
}  // namespace ridgeline::archive
