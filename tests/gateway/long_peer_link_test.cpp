#include "gateway/test_cluster.h"

namespace ridgeline {
namespace {

// The parameters are the one-way delay between the wired nodes in ms, and the count of cameras of 1.5 Mbit/s.
class LongPeerLink : public ::testing::TestWithParam<std::tuple<int, CameraId>> {};

INSTANTIATE_TEST_SUITE_P(Delays, LongPeerLink,
                         ::testing::Combine(::testing::Values(200, 300, 450), ::testing::Values(4, 16)));

TEST_P(LongPeerLink, CarriesAllVideoToTheOtherGateway) {
  const auto [delay_ms, camera_count] = GetParam();
  TestCluster cluster(2, 3, delay_ms * 1ms);
  TestViewer& viewer = cluster.add_viewer({0});
  for (CameraId camera = 0; camera < camera_count; ++camera) {
    TestCamera& source = cluster.add_camera(camera, 1);
    source.block_bytes = 15'000;
    source.extra_keyframe_bytes = 75'000;
  }
  cluster.run_for(5s);
  for (CameraId camera = 0; camera < camera_count; ++camera) viewer.subscribe(camera);
  cluster.run_for(10s);
  const std::size_t missing_count = viewer.get_records(ViewerRecord::Kind::kMissing).size();
  const std::size_t live_count = viewer.get_records(ViewerRecord::Kind::kLive).size();
  cluster.run_for(20s);

  viewer.check_promises();
  EXPECT_EQ(viewer.get_records(ViewerRecord::Kind::kMissing).size(), missing_count);
  EXPECT_GE(viewer.get_records(ViewerRecord::Kind::kLive).size() - live_count, camera_count * 190);
}

// The link carries half of the video, and twice its keyframe blocks.
TEST(LongAndSlowPeerLink, CarriesTheKeyframesInTime) {
  TestCluster cluster(2, 3, 300ms);
  cluster.get_status(0).link_rate = DataRate{3'000'000};
  TestViewer& viewer = cluster.add_viewer({0});
  for (CameraId camera = 0; camera < 4; ++camera) {
    TestCamera& source = cluster.add_camera(camera, 1);
    source.block_bytes = 15'000;
    source.extra_keyframe_bytes = 75'000;
    source.next_block.sequence = 5 * camera;
  }
  cluster.run_for(5s);
  for (CameraId camera = 0; camera < 4; ++camera) viewer.subscribe(camera);
  cluster.run_for(30s);

  viewer.check_promises();
  const auto is_keyframe = [](const ViewerRecord& record) { return record.first.sequence % 20 == 0; };
  // Of 60.
  EXPECT_GE(std::ranges::count_if(viewer.get_records(ViewerRecord::Kind::kLive), is_keyframe), 50);
}

}  // namespace
}  // namespace ridgeline
