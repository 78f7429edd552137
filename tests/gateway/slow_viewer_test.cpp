#include "gateway/test_cluster.h"

namespace ridgeline {
namespace {

using Kind = ViewerRecord::Kind;
using ::testing::IsEmpty;

// The cached GOPs take 1.1 s on this link, and their keyframes 0.17 s.
TEST(SlowViewer, GetsEveryFirstPictureOfAWallBeforeTheRestOfTheGops) {
  TestCluster cluster(1);
  TestViewer& viewer = cluster.add_viewer({0});
  viewer.host.endpoint->status.read_rate = {50'000'000};
  for (CameraId camera = 0; camera < 16; ++camera) {
    TestCamera& source = cluster.add_camera(camera, 0);
    source.block_bytes = 20'000;
    source.extra_keyframe_bytes = 45'000;
  }
  cluster.run_for(3900ms);
  for (CameraId camera = 0; camera < 16; ++camera) viewer.subscribe(camera);
  cluster.run_for(300ms);

  const auto is_keyframe = [](const ViewerRecord& record) { return record.first.sequence == 20; };
  EXPECT_EQ(std::ranges::count_if(viewer.get_records(Kind::kPriming), is_keyframe), 16);
  cluster.run_for(4s);
  viewer.check_promises();
}

TEST(SlowViewer, KeepsGettingLiveKeyframesAndDelaysNoOne) {
  TestCluster cluster(2);
  TestViewer& slow = cluster.add_viewer({0, 1});
  TestViewer& fast = cluster.add_viewer({0, 1});
  slow.host.endpoint->status.read_rate = {2'400'000};
  for (CameraId camera = 0; camera < 16; ++camera) {
    TestCamera& source = cluster.add_camera(camera, camera % 2);
    source.block_bytes = 14'000;
    source.extra_keyframe_bytes = 95'000;
    source.next_block.sequence = camera;
  }
  cluster.run_for(3s);
  for (CameraId camera = 0; camera < 16; ++camera) {
    slow.subscribe(camera);
    fast.subscribe(camera);
  }
  cluster.run_for(15s);

  slow.check_promises();
  EXPECT_EQ(get_metric(slow.get_client(), "failovers_total"), 0);
  EXPECT_EQ(slow.get_records(Kind::kMissing).back().cause, GapCause::kSlowConnection);
  // The link can carry 41 keyframe blocks in 15 s.
  const auto is_keyframe = [](const ViewerRecord& record) { return record.first.sequence % 20 == 0; };
  EXPECT_GT(std::ranges::count_if(slow.get_records(Kind::kLive), is_keyframe), 20);
  EXPECT_THAT(fast.get_records(Kind::kMissing), IsEmpty());
  for (const ViewerRecord& record : fast.get_records(Kind::kLive)) {
    ASSERT_LT(record.time - cluster.cameras[record.camera].capture_times[record.first], 200ms);
  }
}

// The main streams need 23 Mbit/s, their keyframe blocks 10, and the substreams 2.3. The parameter is the viewer's
// gateway.
class OverloadedLine : public ::testing::TestWithParam<GatewayId> {
 protected:
  static constexpr CameraId kCameraCount = 16;
  static constexpr std::uint32_t kGopBlockCount = 4;

  OverloadedLine() {
    for (CameraId camera = 0; camera < kCameraCount; ++camera) {
      TestCamera& source = cluster.add_camera(camera, 0);
      source.block_duration = 500ms;
      source.block_bytes = 70'000;
      source.extra_keyframe_bytes = 85'000;
      source.gop_block_count = kGopBlockCount;
      source.next_block.sequence = camera % kGopBlockCount;
      source.next_capture_time = camera * 30ms;
      source.has_early_frames = true;
      source.substream_block_bytes = 9000;
    }
  }

  void start_watching(const SubscriptionOptions& options) {
    cluster.run_for(3s);
    for (CameraId camera = 0; camera < kCameraCount; ++camera) viewer.subscribe(camera, options);
    cluster.run_for(3s);
  }

  // Leaves only the records of the time with the limited rate.
  void watch_at_rate(DataRate read_rate, const SubscriptionOptions& options) {
    start_watching(options);
    viewer.host.endpoint->status.read_rate = read_rate;
    const Duration start_time = cluster.get_time();
    cluster.run_for(20s);
    viewer.check_promises();
    for (const StreamKind stream : kStreamKinds) {
      std::erase_if(viewer.get_stream_records(stream),
                    [&](const ViewerRecord& record) { return record.time < start_time; });
    }
  }

  TestCluster cluster{2};
  TestViewer& viewer = cluster.add_viewer({GetParam()});
};

INSTANTIATE_TEST_SUITE_P(AtEachGateway, OverloadedLine, ::testing::Values(0, 1));

TEST_P(OverloadedLine, DeliversEverySubstreamBlock) {
  watch_at_rate({14'000'000}, {.has_early_frames = true, .has_substream = true});
  EXPECT_GT(viewer.get_records(Kind::kMissing).size(), kCameraCount);
  EXPECT_EQ(std::ranges::count(viewer.substream_records, Kind::kMissing, &ViewerRecord::kind), 0);
  EXPECT_GE(std::ranges::count(viewer.substream_records, Kind::kLive, &ViewerRecord::kind), 38 * kCameraCount);
}

TEST_P(OverloadedLine, PrefersSubstreamsToKeyframesThatDoNotFit) {
  watch_at_rate({5'000'000}, {.has_early_frames = true, .has_substream = true});
  // What was in flight when the line slowed delays the first 3 s.
  EXPECT_GE(std::ranges::count(viewer.substream_records, Kind::kLive, &ViewerRecord::kind), 34 * kCameraCount);
}

TEST_P(OverloadedLine, DeliversEveryKeyframeAndFillsTheLine) {
  watch_at_rate({14'000'000}, {.has_early_frames = true});
  const std::vector<ViewerRecord> missing = viewer.get_records(Kind::kMissing);
  EXPECT_GT(missing.size(), kCameraCount);
  const auto has_keyframe = [](const ViewerRecord& record) {
    return record.last.sequence / kGopBlockCount * kGopBlockCount >= record.first.sequence;
  };
  EXPECT_EQ(std::ranges::count_if(missing, has_keyframe), 0);
  // The line has room for 160 keyframe blocks and 145 others.
  EXPECT_GT(viewer.get_records(Kind::kLive).size(), 280);
}

TEST_P(OverloadedLine, LosesNothingInAStallThatTheDeadlineAllows) {
  start_watching({.has_early_frames = true});
  viewer.host.endpoint->status.is_running = false;
  cluster.run_for(1100ms);
  viewer.host.endpoint->status.is_running = true;
  cluster.run_for(3s);
  viewer.check_promises();
  EXPECT_EQ(viewer.get_records(Kind::kMissing).size(), 0);
}

}  // namespace
}  // namespace ridgeline
