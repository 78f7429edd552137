// A wired link that is too slow for all that its gateway would send, but not by much.
#include "gateway/test_cluster.h"

namespace ridgeline {
namespace {

using ::testing::Contains;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::Not;
using Kind = ViewerRecord::Kind;

constexpr CameraId kCameraCount = 20;
// 0.8 Mbit/s for each camera, and 16 Mbit/s for all.
constexpr std::size_t kBlockBytes = 10'000;

void add_cameras(TestCluster& cluster) {
  cluster.run_for(2s);
  for (CameraId camera = 0; camera < kCameraCount; ++camera) cluster.add_camera(camera, 0).block_bytes = kBlockBytes;
  cluster.run_for(2s);
}

std::vector<TestViewer*> add_viewers(TestCluster& cluster, int viewer_count, CameraId camera_count,
                                     const std::vector<GatewayId>& gateways) {
  std::vector<TestViewer*> viewers;
  for (int index = 0; index < viewer_count; ++index) {
    viewers.push_back(&cluster.add_viewer(gateways));
    for (CameraId camera = 0; camera < camera_count; ++camera) viewers.back()->subscribe(camera);
  }
  cluster.run_for(3s);
  return viewers;
}

// In seconds of all cameras' video.
double measure_max_backlog_s(TestCluster& cluster, Duration duration) {
  double max_bytes = 0;
  for (Duration elapsed{}; elapsed < duration; elapsed += 50ms) {
    cluster.run_for(50ms);
    max_bytes = std::max(max_bytes, get_metric(cluster.get_gateway(0), "archive_queue_bytes"));
  }
  return max_bytes / (10 * kCameraCount * kBlockBytes);
}

TEST(UplinkSharing, ViewersThatOverloadTheOnlyLinkDoNotDelaySaving) {
  TestCluster cluster(1);
  add_cameras(cluster);
  const std::vector<TestViewer*> viewers = add_viewers(cluster, 20, 4, {0});
  // An equal share for each connection would leave the archive 5 of its 16 Mbit/s.
  cluster.get_status(0).link_rate = DataRate{40'000'000};
  cluster.run_for(6s);
  const std::size_t live_count = viewers[7]->get_records(Kind::kLive).size();
  EXPECT_LT(measure_max_backlog_s(cluster, 15s), 0.5);
  // Each of its cameras has had 7 keyframes.
  EXPECT_GT(viewers[7]->get_records(Kind::kLive).size(), live_count + 4 * 7);
  for (const TestViewer* viewer : viewers) viewer->check_promises();
  EXPECT_THAT(cluster.log_lines, Contains(HasSubstr("limiting the viewers")));

  cluster.get_status(0).link_rate.reset();
  cluster.run_for(25s);
  EXPECT_EQ(get_metric(cluster.get_gateway(0), "uplink_viewers_limited"), 0);
}

TEST(UplinkSharing, SlowLinksOfTheArchiveCostViewersNothing) {
  TestCluster cluster(1);
  add_cameras(cluster);
  const std::vector<TestViewer*> viewers = add_viewers(cluster, 10, 4, {0});
  for (std::uint32_t node = 0; node < 3; ++node)
    cluster.get_archive_host(node).endpoint->status.link_rate = DataRate{6'000'000};
  cluster.run_for(20s);
  for (const TestViewer* viewer : viewers) EXPECT_THAT(viewer->get_records(Kind::kMissing), IsEmpty());
  // Only backfill is limited.
  EXPECT_GT(cluster.get_receiver(0).uplink_capacity.value(), DataRate{16'000'000});
}

TEST(UplinkSharing, ArchiveThatFailsWhileViewersAreLimitedDoesNotStarveThem) {
  TestCluster cluster(1);
  add_cameras(cluster);
  const std::vector<TestViewer*> viewers = add_viewers(cluster, 20, 4, {0});
  cluster.get_status(0).link_rate = DataRate{40'000'000};
  cluster.run_for(1200ms);
  cluster.get_status(0).link_rate.reset();
  for (std::uint32_t node = 0; node < 3; ++node)
    cluster.get_archive_host(node).endpoint->status.link_rate = DataRate{500'000};
  cluster.run_for(6s);
  const std::size_t live_count = viewers[7]->get_records(Kind::kLive).size();
  cluster.run_for(10s);
  // Of 400.
  EXPECT_GT(viewers[7]->get_records(Kind::kLive).size(), live_count + 350);
}

TEST(UplinkSharing, BacklogOfAnArchiveOutageCostsViewersNothing) {
  TestCluster cluster(1);
  add_cameras(cluster);
  const std::vector<TestViewer*> viewers = add_viewers(cluster, 5, 4, {0});
  cluster.get_status(0).link_rate = DataRate{45'000'000};
  cluster.get_partitioned_peers(0) = {{Role::kArchive, 0}, {Role::kArchive, 1}, {Role::kArchive, 2}};
  cluster.run_for(10s);
  cluster.get_partitioned_peers(0).clear();
  cluster.run_for(20s);
  EXPECT_LT(measure_max_backlog_s(cluster, 1s), 0.2);
  for (const TestViewer* viewer : viewers) EXPECT_THAT(viewer->get_records(Kind::kMissing), IsEmpty());
}

TEST(UplinkSharing, ViewersMoveToAPeerAndNoCameraDoes) {
  TestCluster cluster(2);
  add_cameras(cluster);
  const std::vector<TestViewer*> viewers = add_viewers(cluster, 10, 8, {0, 1});
  // Of the 80 Mbit/s that the viewers and the archive need.
  cluster.get_status(0).link_rate = DataRate{65'000'000};
  // Until the viewers have moved, their video yields to saving, which can cost a GOP.
  const Duration recovery_time = cluster.get_time() + 4s;
  EXPECT_LT(measure_max_backlog_s(cluster, 20s), 0.5);
  for (const TestViewer* viewer : viewers) {
    viewer->check_promises();
    for (const ViewerRecord& record : viewer->get_records(Kind::kMissing)) EXPECT_LT(record.time, recovery_time);
  }
  EXPECT_THAT(get_metric(cluster.get_gateway(0), "uplink_offloaded_cameras"),
              ::testing::AllOf(::testing::Ge(2), ::testing::Le(7)));
  EXPECT_THAT(cluster.get_receiver(0).turned_away_cameras, IsEmpty());
  EXPECT_THAT(cluster.log_lines, Contains(HasSubstr("moving viewers")));
  EXPECT_THAT(cluster.log_lines, Not(Contains(HasSubstr("avoid"))));

  cluster.get_status(0).link_rate.reset();
  cluster.run_for(50s);
  EXPECT_EQ(get_metric(cluster.get_gateway(0), "uplink_offloaded_cameras"), 0);
  EXPECT_THAT(cluster.log_lines, Contains(HasSubstr("all viewers have returned")));
}

TEST(UplinkSharing, LaterViewersMoveBeforeTheyFillAKnownLink) {
  TestCluster cluster(2);
  add_cameras(cluster);
  const std::vector<TestViewer*> viewers = add_viewers(cluster, 10, 8, {0, 1});
  cluster.get_status(0).link_rate = DataRate{65'000'000};
  cluster.run_for(8s);
  const double initial_count = get_metric(cluster.get_gateway(0), "uplink_offloaded_cameras");
  cluster.log_lines.clear();
  // Keyframes of 100 ms ago leave no GOP to fetch, which would be a burst of its own.
  for (CameraId camera = 8; camera < 14; ++camera) cluster.cameras[camera].gop_block_count = 1;
  for (CameraId camera = 8; camera < 14; ++camera) {
    cluster.run_for(1s);
    for (TestViewer* viewer : viewers) viewer->subscribe(camera);
  }
  EXPECT_LT(measure_max_backlog_s(cluster, 2s), 0.1);
  EXPECT_GT(get_metric(cluster.get_gateway(0), "uplink_offloaded_cameras"), initial_count + 3);
  EXPECT_THAT(cluster.log_lines, Not(Contains(HasSubstr("limiting the viewers"))));
}

// The cameras prefer gateway 0, and learn after a second that it turns them away.
TEST(UplinkSharing, SlowLinkMovesOnlyTheCamerasThatItMustAndGetsThemBackOnceItHeals) {
  TestCluster cluster(2);
  add_cameras(cluster);
  const auto run_cameras = [&](int duration_s) {
    for (int second = 0; second < duration_s; ++second) {
      const std::set<CameraId> turned_away = cluster.get_receiver(0).turned_away_cameras;
      cluster.run_for(1s);
      for (auto& [id, camera] : cluster.cameras) camera.gateway = turned_away.contains(id) ? 1 : 0;
    }
    return std::ranges::count_if(cluster.cameras, [](const auto& entry) { return entry.second.gateway == 0U; });
  };
  // For 14 cameras.
  cluster.get_status(0).link_rate = DataRate{11'500'000};
  EXPECT_THAT(run_cameras(20), ::testing::AllOf(::testing::Ge(8), ::testing::Le(14)));
  EXPECT_LT(measure_max_backlog_s(cluster, 2s), 0.2);
  EXPECT_NEAR(cluster.get_receiver(0).uplink_capacity.value().bits_per_second, 10.5e6, 1.5e6);
  EXPECT_THAT(cluster.log_lines, Contains(HasSubstr("moving cameras")));
  EXPECT_THAT(cluster.log_lines, Not(Contains(HasSubstr("avoid"))));

  cluster.get_status(0).link_rate.reset();
  EXPECT_EQ(run_cameras(70), kCameraCount);
  EXPECT_EQ(cluster.get_receiver(0).uplink_capacity, std::nullopt);
  EXPECT_THAT(cluster.log_lines, Contains(HasSubstr("no longer limits cameras")));
}

}  // namespace
}  // namespace ridgeline
