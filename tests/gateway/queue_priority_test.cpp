#include "gateway/paced_wall.h"

namespace ridgeline {
namespace {

using ::testing::IsEmpty;

// The connection has no rate limit, like that of live.ts. The cached main GOP exceeds the initial window of 128 KiB.
TEST(QueuePriority, BestStreamStaysOnAnIntactMainStreamAfterItsFirstPicture) {
  for (const Duration subscribe_time : {5250ms, 5500ms}) {
    PacedWall wall(1);
    wall.run_for(subscribe_time);
    wall.subscribe_cameras(0, 1, StreamChoice::kBest);
    wall.run_for(4s);
    const PacedWall::Camera& camera = wall.cameras[0];
    ASSERT_THAT(camera.missing_ranges, IsEmpty());
    ASSERT_EQ(camera.played_headers.at(0).stream, StreamKind::kMain);
    EXPECT_EQ(std::ranges::count(camera.played_headers, StreamKind::kSubstream, &BlockHeader::stream), 0);
  }
}

// The 15 substreams need 2.27 Mbit/s, and the keyframes of the camera without one 0.4.
TEST(QueuePriority, SubstreamsDoNotStarveACameraWithoutOne) {
  PacedWall wall(16);
  wall.cameras[15].has_substream = false;
  wall.run_for(4s);
  wall.subscribe_cameras(0, 15, StreamChoice::kSubstream);
  wall.subscribe_cameras(15, 16, StreamChoice::kBest);
  wall.run_for(4s);
  wall.set_read_rate({2'300'000});
  wall.run_for(64s);
  Duration previous_time = 12s;
  Duration max_interval{};
  for (const PacedWall::Delivery& delivery : wall.cameras[15].deliveries) {
    if (delivery.time < previous_time) continue;
    max_interval = std::max(max_interval, delivery.time - std::exchange(previous_time, delivery.time));
  }
  EXPECT_LT(to_seconds(std::max(max_interval, wall.cluster.get_time() - previous_time)), 5);
}

// A new subscription's first keyframe waits in the urgent queue while its successor expires in the main queue.
TEST(QueuePriority, BlockThatExpiresBeforeTheFirstPictureLeavesIsReportedAsSlowConnection) {
  PacedWall wall(12);
  for (PacedWall::Camera& camera : wall.cameras) camera.has_substream = false;
  wall.set_read_rate({6'000'000});
  wall.run_for(3s);
  wall.subscribe_cameras(0, 8, StreamChoice::kMain);
  wall.run_for(4800ms);
  wall.subscribe_cameras(8, 12, StreamChoice::kMain);
  wall.run_for(3s);
  for (const PacedWall::Camera& camera : wall.cameras) {
    for (const ViewerRecord& range : camera.missing_ranges) EXPECT_EQ(to_string(range.cause), "slow_connection");
  }
}

// The wall needs 24 Mbit/s, and its keyframes are simultaneous.
TEST(QueuePriority, ALineWithLittleHeadroomRecoversFromAPause) {
  PacedWall wall(16, 0ms);
  for (PacedWall::Camera& camera : wall.cameras) camera.has_substream = false;
  wall.run_for(3s);
  wall.subscribe_cameras(0, 16, StreamChoice::kMain);
  wall.run_for(3s);
  wall.set_read_rate({28'000'000});
  wall.viewer.host.endpoint->status.is_running = false;
  wall.run_for(1500ms);
  wall.viewer.host.endpoint->status.is_running = true;
  wall.run_for(10s);
  for (PacedWall::Camera& camera : wall.cameras) camera.missing_ranges.clear();
  wall.run_for(10s);
  for (const PacedWall::Camera& camera : wall.cameras) EXPECT_EQ(camera.missing_ranges.size(), 0);
}

}  // namespace
}  // namespace ridgeline
