#include "gateway/test_cluster.h"

namespace ridgeline {
namespace {

using Kind = ViewerRecord::Kind;
using ::testing::Contains;
using ::testing::IsEmpty;
using ::testing::Not;

// The camera sends to gateway 0. The parameter is the viewer's gateway, so every case also runs through a peer.
class Delivery : public ::testing::TestWithParam<GatewayId> {
 protected:
  void start_watching(SubscriptionOptions options = {}) {
    cluster.run_for(3s);
    viewer.subscribe(0, options);
    cluster.run_for(500ms);
  }
  void send_status(std::optional<GapCause> pause_cause) { cluster.send_status(0, 0, pause_cause); }
  // Stops the camera's automatic blocks, for a test that decodes its own.
  void stop_camera() {
    camera.next_capture_time = Duration::max();
    cluster.run_for(200ms);
  }

  TestCluster cluster{2};
  TestCamera& camera = cluster.add_camera(0, 0);
  TestViewer& viewer = cluster.add_viewer({GetParam()});
};

INSTANTIATE_TEST_SUITE_P(ViewerGateway, Delivery, ::testing::Values(0, 1));

TEST_P(Delivery, PrimesFromTheLastKeyframeAndContinuesWithoutAGap) {
  start_watching();
  cluster.run_for(3s);

  const ViewerRecord& first = viewer.records.at(0);
  EXPECT_EQ(first.kind, Kind::kPriming);
  EXPECT_EQ(first.first.sequence, 20);
  EXPECT_LT(first.time - viewer.subscribe_times[0], 20ms);
  for (std::size_t index = 0; index < viewer.records.size(); ++index) {
    EXPECT_EQ(viewer.records[index].first.sequence, 20 + index);
  }
  for (const ViewerRecord& record : viewer.get_records(Kind::kLive)) {
    EXPECT_LT(record.time - camera.capture_times[record.first], 160ms);
  }
  EXPECT_GE(viewer.get_records(Kind::kLive).size(), 34);
  viewer.check_promises();
}

TEST_P(Delivery, OvertakenAndLateBlocksAreSavedButNotLive) {
  start_watching();
  stop_camera();
  const Block overtaken = cluster.capture_block(0);
  const Block overtaking = cluster.capture_block(0);
  const Block late = cluster.capture_block(0);
  cluster.decode_block(0, overtaking);
  EXPECT_EQ(cluster.released_blocks.back(), overtaking.header.id);
  cluster.decode_block(0, overtaken);
  cluster.run_for(2s);
  cluster.decode_block(0, late);
  cluster.run_for(500ms);

  EXPECT_THAT(cluster.released_blocks, Not(Contains(late.header.id)));
  EXPECT_EQ(viewer.get_records(Kind::kLive).back().first, overtaking.header.id);
  EXPECT_EQ(viewer.get_records(Kind::kMissing).at(0).first, overtaken.header.id);
  EXPECT_EQ(viewer.get_records(Kind::kMissing).at(0).cause, GapCause::kRadioLoss);
  EXPECT_THAT(cluster.get_receiver(0).saved, Contains(std::pair(0U, overtaken.header.id)));
  EXPECT_THAT(cluster.get_receiver(0).saved, Contains(std::pair(0U, late.header.id)));
}

// The cache replays in capture order, so an overtaken block is live for a viewer whose cursor has not passed it.
TEST(ReleasedBlocks, IncludeEveryBlockThatAViewerGetsLiveAfterAFailover) {
  for (const Duration age : {1000ms, 1945ms, 1955ms}) {
    SCOPED_TRACE(age.count());
    TestCluster cluster(2);
    TestCamera& camera = cluster.add_camera(0, 0);
    TestViewer& viewer = cluster.add_viewer({0, 1});
    cluster.run_for(3s);
    viewer.subscribe(0);
    cluster.run_for(1s);
    camera.next_capture_time = Duration::max();
    cluster.run_for(200ms);
    const Block overtaken = cluster.capture_block(0);
    const Block overtaking = cluster.capture_block(0);
    cluster.run_for(age - camera.block_duration);
    cluster.kill_gateway(0);
    cluster.decode_block(1, overtaking);
    cluster.decode_block(1, overtaken);
    cluster.run_for(500ms);

    const std::vector<ViewerRecord> live_records = viewer.get_records(Kind::kLive);
    for (const ViewerRecord& record : live_records) EXPECT_THAT(cluster.released_blocks, Contains(record.first));
    EXPECT_TRUE(age > 1s || std::ranges::count(live_records, overtaken.header.id, &ViewerRecord::first) == 1);
    viewer.check_promises();
  }
}

// With one archive node, a block is saved with a copy_count of 1.
TEST(SavedBlocks, AreReportedToTheObserverWheneverTheCameraMayDeleteThem) {
  for (const std::uint32_t archive_count : {1, 3}) {
    SCOPED_TRACE(archive_count);
    TestCluster cluster(1, archive_count);
    cluster.add_camera(0, 0);
    cluster.run_for(3s);
    EXPECT_GE(cluster.get_receiver(0).saved.size(), 20);
    EXPECT_EQ(cluster.saved_blocks, cluster.get_receiver(0).saved);
  }
}

TEST_P(Delivery, SplitsAGapIntoLostAndShedBlocks) {
  start_watching();
  stop_camera();
  const std::uint32_t first_lost = camera.next_block.sequence;
  camera.next_block.sequence += 5;
  Block block = cluster.capture_block(0);
  block.header.skipped_count = 3;
  block.header.skipped_cause = GapCause::kCongestion;
  cluster.decode_block(0, block);
  cluster.run_for(10ms);

  const std::vector<ViewerRecord> ranges = viewer.get_records(Kind::kMissing);
  ASSERT_EQ(ranges.size(), 2);
  EXPECT_EQ(std::tuple(ranges[0].first.sequence, ranges[0].last.sequence, ranges[0].cause),
            std::tuple(first_lost, first_lost + 1, GapCause::kRadioLoss));
  EXPECT_EQ(std::tuple(ranges[1].first.sequence, ranges[1].last.sequence, ranges[1].cause),
            std::tuple(first_lost + 2, first_lost + 4, GapCause::kCongestion));
}

TEST_P(Delivery, ReportsAStallThenItsExactRangeAcrossAReboot) {
  start_watching();
  camera.gateway.reset();
  cluster.run_for(1300ms);
  ASSERT_EQ(viewer.records.back().kind, Kind::kStall);
  EXPECT_EQ(viewer.records.back().cause, GapCause::kNoRoute);

  send_status(GapCause::kCameraSilent);
  cluster.run_for(200ms);
  EXPECT_EQ(viewer.records.back().cause, GapCause::kCameraSilent);
  EXPECT_EQ(cluster.get_gateway(GetParam()).get_camera(cluster.get_time(GetParam()), 0)->stall_cause,
            GapCause::kCameraSilent);
  send_status(GapCause::kWaitingForKeyframe);
  cluster.run_for(200ms);
  EXPECT_EQ(viewer.records.back().cause, GapCause::kWaitingForKeyframe);

  camera.next_block = {9, 0};
  camera.gateway = 0;
  cluster.run_for(3s);
  ASSERT_EQ(viewer.get_records(Kind::kMissing).size(), 1);
  EXPECT_EQ(viewer.get_records(Kind::kMissing)[0].cause, GapCause::kCameraSilent);
  EXPECT_EQ(viewer.records.back().first.epoch, 9);
  viewer.check_promises();
}

TEST_P(Delivery, ReportsACameraThatWasNeverHeard) {
  camera.gateway.reset();
  start_watching();
  ASSERT_EQ(viewer.records.size(), 1);
  EXPECT_EQ(viewer.records[0].kind, Kind::kStall);
  EXPECT_EQ(viewer.records[0].cause, GapCause::kNoRoute);

  camera.gateway = 0;
  cluster.run_for(3s);
  EXPECT_THAT(viewer.get_records(Kind::kLive), Not(IsEmpty()));
  viewer.check_promises();
}

TEST_P(Delivery, LongBlocksOnARawRouteAreLiveAndDoNotStall) {
  camera.block_duration = 1s;
  camera.transit_time = 800ms;
  camera.gop_block_count = 2;
  start_watching();
  cluster.run_for(10s);
  EXPECT_GE(viewer.get_records(Kind::kLive).size(), 10);
  EXPECT_THAT(viewer.get_records(Kind::kStall), IsEmpty());
  EXPECT_THAT(viewer.get_records(Kind::kMissing), IsEmpty());
}

TEST_P(Delivery, KeyframesOnlySubscriptionGetsEveryKeyframeAndNothingElse) {
  camera.gop_block_count = 25;
  start_watching({.is_keyframes_only = true});
  cluster.run_for(7s);
  ASSERT_EQ(viewer.records.size(), 4);
  for (std::size_t index = 0; index < viewer.records.size(); ++index) {
    EXPECT_EQ(viewer.records[index].first.sequence, 25 * (index + 1));
  }
  EXPECT_EQ(get_metric(cluster.get_gateway(0), "subscriber_blocks_sent_total"), 4);

  cluster.run_for(1s);
  TestViewer& full_viewer = cluster.add_viewer({GetParam()});
  full_viewer.subscribe(0);
  cluster.run_for(4s);
  EXPECT_EQ(full_viewer.records.at(0).first.sequence, 100);
  EXPECT_THAT(full_viewer.get_records(Kind::kMissing), IsEmpty());
  full_viewer.check_promises();
}

// The first viewer fails over to a gateway whose only viewer takes keyframes, and one of those passes meanwhile.
TEST(Lookback, HasNoHoleAfterAKeyframesOnlySubscription) {
  TestCluster cluster(3);
  cluster.add_camera(0, 0).gop_block_count = 3;
  TestViewer& keyframe_viewer = cluster.add_viewer({2});
  TestViewer& viewer = cluster.add_viewer({1, 2});
  cluster.run_for(3s);
  keyframe_viewer.subscribe(0, {.is_keyframes_only = true});
  viewer.subscribe(0);
  cluster.run_for(2s);
  cluster.get_status(1).is_running = false;
  cluster.run_for(3s);
  EXPECT_GT(viewer.get_records(Kind::kLive).back().time, cluster.get_time() - 200ms);
  EXPECT_THAT(viewer.get_records(Kind::kMissing), IsEmpty());
  viewer.check_promises();
  const std::vector<ViewerRecord>& keyframes = keyframe_viewer.records;
  for (std::size_t index = 1; index < keyframes.size(); ++index)
    EXPECT_EQ(keyframes[index].first.sequence, keyframes[index - 1].first.sequence + 3);
}

TEST(Lookback, RepeatsNoKeyframeWhenAFullSubscriptionRefillsTheCache) {
  TestCluster cluster(2);
  cluster.add_camera(0, 0).gop_block_count = 3;
  TestViewer& keyframe_viewer = cluster.add_viewer({1});
  TestViewer& viewer = cluster.add_viewer({1});
  cluster.run_for(3s);
  keyframe_viewer.subscribe(0, {.is_keyframes_only = true, .has_recovered_blocks = true});
  cluster.run_for(4s);
  viewer.subscribe(0);
  cluster.run_for(3s);
  EXPECT_GE(keyframe_viewer.get_records(Kind::kLive).size(), 4);
  // The client drops a repeat, so only the gateway's count shows it.
  std::size_t delivered_count = 0;
  for (const TestViewer* subscriber : {&keyframe_viewer, &viewer})
    delivered_count += subscriber->get_records(Kind::kLive).size() + subscriber->get_records(Kind::kPriming).size();
  EXPECT_EQ(get_metric(cluster.get_gateway(1), "subscriber_blocks_sent_total"), delivered_count);
}

TEST_P(Delivery, ResubscribingPrimesFromCurrentVideo) {
  start_watching();
  viewer.get_client().unsubscribe(viewer.get_time(), 0);
  viewer.records.clear();
  cluster.run_for(5s);
  EXPECT_THAT(viewer.records, IsEmpty());
  viewer.subscribe(0);
  cluster.run_for(100ms);
  EXPECT_EQ(viewer.records.at(0).first.sequence, 80);
}

TEST_P(Delivery, PausedViewerGetsNoStaleBlockAsLive) {
  start_watching();
  viewer.host.endpoint->status.is_running = false;
  cluster.run_for(4s);
  viewer.host.endpoint->status.is_running = true;
  cluster.run_for(3s);
  EXPECT_EQ(viewer.get_records(Kind::kMissing).at(0).cause, GapCause::kSlowConnection);
  EXPECT_EQ(viewer.records.back().kind, Kind::kLive);
}

TEST_P(Delivery, PauseOfTheViewerBeyondTheGatewaysTimeoutIsNoFailover) {
  start_watching();
  viewer.host.endpoint->status.is_running = false;
  cluster.run_for(14s);
  viewer.host.endpoint->status.is_running = true;
  cluster.run_for(3s);
  EXPECT_THAT(viewer.get_records(Kind::kMissing), Not(IsEmpty()));
  for (const Kind kind : {Kind::kMissing, Kind::kStall}) {
    for (const ViewerRecord& record : viewer.get_records(kind)) EXPECT_EQ(record.cause, GapCause::kSlowConnection);
  }
  EXPECT_EQ(viewer.records.back().kind, Kind::kLive);
}

TEST_P(Delivery, SubstreamThatHasNotStartedWaitsForAKeyframeBeforeItIsSilent) {
  viewer.subscribe(0, {.has_main_stream = false, .has_substream = true, .requests_substream = true});
  for (const GapCause expected : {GapCause::kWaitingForKeyframe, GapCause::kCameraSilent}) {
    viewer.records.clear();
    cluster.run_for(10s);
    EXPECT_THAT(viewer.get_records(Kind::kStall),
                ::testing::ElementsAre(::testing::Field(&ViewerRecord::cause, expected)));
  }
}

TEST_P(Delivery, SubscriberOfOnlyTheSubstreamLearnsTheCauseOfEachStall) {
  camera.substream_block_bytes = 200;
  viewer.subscribe(0, {.has_main_stream = false, .has_substream = true, .requests_substream = true});
  for (std::size_t stall_count = 1; stall_count <= 2; ++stall_count) {
    cluster.run_for(3s);
    viewer.records.clear();
    const std::optional<GatewayId> gateway = std::exchange(camera.gateway, std::nullopt);
    cluster.run_for(6s);
    ASSERT_THAT(viewer.get_records(Kind::kStall), Not(IsEmpty()));
    EXPECT_EQ(viewer.get_records(Kind::kStall).back().cause, GapCause::kNoRoute);
    camera.gateway = gateway;
  }
}

}  // namespace
}  // namespace ridgeline
