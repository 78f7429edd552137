#include "gateway/paced_wall.h"

namespace ridgeline {
namespace {

// The parameter is the line's rate in bit/s. The camera sends 1.5 Mbit/s, with keyframes of 720 kbit.
using SlowLine = ::testing::TestWithParam<std::int64_t>;

TEST_P(SlowLine, ViewerOfOneCameraGetsALivePictureEveryFiveSeconds) {
  PacedWall wall(1);
  wall.cameras[0].has_substream = false;
  wall.set_read_rate({GetParam()});
  wall.run_for(3s);
  wall.subscribe_cameras(0, 1, StreamChoice::kMain);
  wall.run_for(60s);
  Duration previous_time = 8s;
  Duration max_interval{};
  for (const PacedWall::Delivery& delivery : wall.cameras[0].deliveries) {
    if (delivery.time < previous_time || !delivery.header.is_keyframe) continue;
    max_interval = std::max(max_interval, delivery.time - std::exchange(previous_time, delivery.time));
  }
  EXPECT_LT(to_seconds(std::max(max_interval, wall.cluster.get_time() - previous_time)), 5);
}

TEST_P(SlowLine, SubscriptionsDoNotReportTheCamerasPastAsMissing) {
  constexpr CameraId kCameraCount = 4;
  PacedWall wall(kCameraCount);
  wall.set_read_rate({GetParam()});
  wall.run_for(5s);
  wall.subscribe_cameras(0, kCameraCount, StreamChoice::kMain);
  wall.run_for(30s);
  const auto has_delivery = [](const PacedWall::Camera& camera) { return !camera.deliveries.empty(); };
  ASSERT_TRUE(std::ranges::any_of(wall.cameras, has_delivery));
  for (const PacedWall::Camera& camera : wall.cameras) EXPECT_FALSE(camera.has_unbounded_gap);
}

INSTANTIATE_TEST_SUITE_P(Rates, SlowLine, ::testing::Values(500'000, 600'000, 700'000, 800'000, 1'000'000, 1'500'000));

}  // namespace
}  // namespace ridgeline
