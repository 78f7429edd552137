#include "gateway/test_cluster.h"

namespace ridgeline {
namespace {

using Kind = ViewerRecord::Kind;
using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::Not;

constexpr SubscriptionOptions kEverything{
    .has_early_frames = true, .has_recovered_blocks = true, .has_substream = true};

// The camera has sent to gateway 0, and each test decodes the next blocks itself. The parameter is the viewer's
// gateway.
class ScriptedStream : public ::testing::TestWithParam<GatewayId> {
 protected:
  ScriptedStream() {
    cluster.run_for(3s);
    viewer.subscribe(0, kEverything);
    cluster.run_for(500ms);
    camera.next_capture_time = Duration::max();
    cluster.run_for(200ms);
  }

  void decode_frames(GatewayId gateway, const Block& block, int begin, int end) {
    cluster.decode_frames(gateway, block, begin, end);
    cluster.run_for(10ms);
  }
  void decode_block(GatewayId gateway, const Block& block) {
    cluster.decode_block(gateway, block);
    cluster.run_for(10ms);
  }
  int count_frames(const Block& block) { return viewer.early_frame_counts[{0, block.header.id}]; }
  double get_sent_bytes() { return get_metric(cluster.get_gateway(GetParam()), "subscriber_bytes_sent_total"); }

  TestCluster cluster{3};
  TestCamera& camera = cluster.add_camera(0, 0);
  TestViewer& viewer = cluster.add_viewer({GetParam()});
};

INSTANTIATE_TEST_SUITE_P(ViewerGateway, ScriptedStream, ::testing::Values(0, 1));

TEST_P(ScriptedStream, FramesLeaveBeforeTheirBlockAndNoByteIsSentTwice) {
  const double initial_bytes = get_sent_bytes();
  const Block block = cluster.capture_block(0);
  decode_frames(0, block, 0, 2);
  EXPECT_EQ(count_frames(block), 2);
  decode_block(0, block);
  EXPECT_EQ(viewer.get_records(Kind::kLive).back().first, block.header.id);
  EXPECT_EQ(get_sent_bytes() - initial_bytes, block.media.size());
}

TEST_P(ScriptedStream, FramesWaitForThePreviousBlockAndLeaveWithIt) {
  const Block first = cluster.capture_block(0);
  const Block second = cluster.capture_block(0);
  decode_frames(0, second, 0, 2);
  EXPECT_EQ(count_frames(second), 0);
  decode_block(0, first);
  EXPECT_EQ(count_frames(second), 2);
  EXPECT_THAT(viewer.get_records(Kind::kMissing), IsEmpty());
}

TEST_P(ScriptedStream, FramesDoNotWaitForBlocksThatTheCameraSkipped) {
  camera.next_block.sequence += 2;
  Block block = cluster.capture_block(0);
  block.header.skipped_count = 2;
  block.header.skipped_cause = GapCause::kCongestion;
  decode_frames(0, block, 0, 1);
  EXPECT_EQ(count_frames(block), 1);
  EXPECT_EQ(viewer.get_records(Kind::kMissing).at(0).cause, GapCause::kCongestion);
}

TEST_P(ScriptedStream, OvertakenBlockIsMissingAndThenRecoveredFromItsRemainingBytes) {
  const double initial_bytes = get_sent_bytes();
  const Block overtaken = cluster.capture_block(0);
  const Block overtaking = cluster.capture_block(0);
  decode_frames(0, overtaken, 0, 1);
  decode_block(0, overtaking);
  EXPECT_EQ(viewer.get_records(Kind::kLive).back().first, overtaking.header.id);
  EXPECT_EQ(viewer.get_records(Kind::kMissing).at(0).first, overtaken.header.id);
  decode_frames(0, overtaken, 1, 2);
  decode_block(0, overtaken);
  decode_block(0, overtaken);
  EXPECT_EQ(count_frames(overtaken), 1);
  EXPECT_THAT(viewer.recovered_blocks, ElementsAre(std::pair(0U, overtaken.header.id)));
  EXPECT_EQ(get_sent_bytes() - initial_bytes, overtaken.media.size() + overtaking.media.size());
}

TEST_P(ScriptedStream, LateBlockIsRecoveredOnceALaterOneIsLive) {
  const Block late = cluster.capture_block(0);
  cluster.run_for(2s);
  decode_block(0, late);
  decode_block(0, cluster.capture_block(0));
  EXPECT_THAT(viewer.recovered_blocks, ElementsAre(std::pair(0U, late.header.id)));
  EXPECT_THAT(cluster.released_blocks, Not(Contains(late.header.id)));
}

TEST_P(ScriptedStream, LateBlockIsRecoveredFromAGatewayThatTheCameraHasLeft) {
  const Block late = cluster.capture_block(0);
  cluster.run_for(2s);
  decode_block(2, late);
  decode_block(GetParam(), cluster.capture_block(0));
  cluster.run_for(1s);
  EXPECT_THAT(viewer.recovered_blocks, ElementsAre(std::pair(0U, late.header.id)));
  EXPECT_THAT(cluster.released_blocks, Not(Contains(late.header.id)));
  viewer.check_promises();
}

TEST_P(ScriptedStream, ViewerThatFailsOverGetsTheBlocksThatWereRecoveredMeanwhile) {
  const GatewayId first_gateway = GetParam() + 1;
  TestViewer& moving_viewer = cluster.add_viewer({first_gateway, 0});
  cluster.run_for(500ms);
  moving_viewer.subscribe(0, kEverything);
  cluster.run_for(500ms);
  const Block overtaken = cluster.capture_block(0);
  decode_block(first_gateway, cluster.capture_block(0));
  cluster.run_for(200ms);
  ASSERT_EQ(moving_viewer.get_records(Kind::kMissing).at(0).first, overtaken.header.id);
  cluster.kill_gateway(first_gateway);
  cluster.decode_block(0, overtaken);
  cluster.run_for(2s);
  EXPECT_THAT(moving_viewer.recovered_blocks, ElementsAre(std::pair(0U, overtaken.header.id)));
}

TEST_P(ScriptedStream, BlockThatNeverCompletesIsMissingAtItsDeadline) {
  const Block block = cluster.capture_block(0);
  decode_frames(0, block, 0, 2);
  cluster.run_for(2s);
  const ViewerRecord range = viewer.get_records(Kind::kMissing).at(0);
  EXPECT_EQ(std::tuple(range.first, range.last, range.cause),
            std::tuple(block.header.id, block.header.id, GapCause::kNoRoute));
  EXPECT_EQ(std::tuple(viewer.records.back().kind, viewer.records.back().first),
            std::tuple(Kind::kStall, camera.next_block));
}

TEST_P(ScriptedStream, CameraMovesInTheMiddleOfABlock) {
  for (const auto& [from, to] : {std::pair(0, 1), {1, 2}, {2, 0}}) {
    const Block block = cluster.capture_block(0);
    decode_frames(from, block, 0, 1);
    decode_frames(to, block, 0, 2);
    EXPECT_EQ(count_frames(block), 2);
    decode_block(to, block);
    decode_block(from, block);
    EXPECT_EQ(viewer.get_records(Kind::kLive).back().first, block.header.id);
  }
  EXPECT_THAT(viewer.get_records(Kind::kMissing), IsEmpty());
  viewer.check_promises();
}

TEST_P(ScriptedStream, ViewerFailsOverInTheMiddleOfABlock) {
  TestViewer& moving = cluster.add_viewer({GetParam(), 2});
  moving.subscribe(0, kEverything);
  cluster.run_for(400ms);
  const Block block = cluster.capture_block(0);
  decode_frames(0, block, 0, 1);
  cluster.kill_gateway(GetParam());
  cluster.run_for(20ms);
  const double initial_bytes = get_metric(cluster.get_gateway(2), "subscriber_bytes_sent_total");
  decode_frames(2, block, 0, 2);
  decode_block(2, block);
  EXPECT_EQ((moving.early_frame_counts[{0, block.header.id}]), 2);
  EXPECT_EQ(moving.get_records(Kind::kLive).back().first, block.header.id);
  EXPECT_THAT(moving.get_records(Kind::kMissing), IsEmpty());
  if (GetParam() == 0) return;
  EXPECT_EQ(get_metric(cluster.get_gateway(2), "subscriber_bytes_sent_total") - initial_bytes,
            block.media.size() - block.media.size() / 3);
}

TEST_P(ScriptedStream, SubstreamBurstIsDeliveredOrRecoveredAndNeverArchived) {
  TestViewer& main_viewer = cluster.add_viewer({GetParam()});
  main_viewer.subscribe(0);
  const std::array blocks = {cluster.capture_block(0, StreamKind::kSubstream),
                             cluster.capture_block(0, StreamKind::kSubstream),
                             cluster.capture_block(0, StreamKind::kSubstream)};
  cluster.run_for(1400ms);
  for (const int index : {1, 0, 2}) decode_block(0, blocks[index]);
  cluster.run_for(2s);

  std::vector<Kind> kinds;
  kinds.reserve(viewer.substream_records.size());
  for (const ViewerRecord& record : viewer.substream_records) kinds.push_back(record.kind);
  EXPECT_THAT(kinds, ElementsAre(Kind::kStall, Kind::kMissing, Kind::kLive, Kind::kLive, Kind::kStall));
  EXPECT_THAT(viewer.recovered_blocks, ElementsAre(std::pair(0U, blocks[0].header.id)));
  EXPECT_THAT(main_viewer.substream_records, IsEmpty());
  EXPECT_THAT(cluster.released_blocks, Not(Contains(blocks[2].header.id)));
  EXPECT_THAT(cluster.get_receiver(0).saved, Not(Contains(std::pair(0U, blocks[2].header.id))));
}

}  // namespace
}  // namespace ridgeline
