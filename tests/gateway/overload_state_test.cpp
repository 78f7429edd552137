// What a gateway says about a healthy camera whose radio route loses or delays part of what it sends.
#include "gateway/test_cluster.h"

namespace ridgeline {
namespace {

using ::testing::Each;
using ::testing::IsEmpty;
using ::testing::Ne;
using ::testing::Not;

// The camera sends to gateway 0. The parameter is the viewer's gateway.
class OverloadState : public ::testing::TestWithParam<GatewayId> {
 protected:
  OverloadState() {
    camera.block_duration = 500ms;
    camera.gop_block_count = 4;
    cluster.run_for(4s);
    viewer.subscribe(0, {.has_early_frames = true});
    cluster.run_for(1100ms);
    camera.next_capture_time = Duration::max();
  }

  // A block whose first frame is captured now.
  Block capture_block(Duration duration) {
    camera.block_duration = 0s;
    Block block = cluster.capture_block(0);
    block.header.duration = duration;
    return block;
  }
  Block capture_stream_block(StreamKind stream, bool is_keyframe) {
    Block block = cluster.capture_block(0, stream);
    block.header.is_keyframe = is_keyframe;
    return block;
  }
  // Decodes `block_count` blocks without a keyframe at `gateway`, in real time.
  void decode_delta_blocks(GatewayId gateway, StreamKind stream, int block_count) {
    for (int index = 0; index < block_count; ++index) {
      cluster.decode_block(gateway, capture_stream_block(stream, /*is_keyframe=*/false));
      cluster.run_for(500ms);
    }
  }
  // Returns the stall cause of camera 0 at each gateway.
  std::vector<std::optional<GapCause>> list_snapshot_causes() {
    return {cluster.get_gateway(0).get_camera(cluster.get_time(0), 0).value().stall_cause,
            cluster.get_gateway(1).get_camera(cluster.get_time(1), 0).value().stall_cause};
  }
  void send_statuses(int count) {
    for (int index = 0; index < count; ++index) {
      cluster.run_for(490ms);
      cluster.send_status(0, 0);
    }
  }
  std::vector<GapCause> list_stall_causes() {
    std::vector<GapCause> causes;
    for (const ViewerRecord& record : viewer.get_records(ViewerRecord::Kind::kStall)) causes.push_back(record.cause);
    return causes;
  }
  CameraSnapshot get_snapshot() { return *cluster.get_gateway(GetParam()).get_camera(cluster.get_time(GetParam()), 0); }

  TestCluster cluster{2};
  TestCamera& camera = cluster.add_camera(0, 0);
  TestViewer& viewer = cluster.add_viewer({GetParam()});
};

INSTANTIATE_TEST_SUITE_P(ViewerGateway, OverloadState, ::testing::Values(0, 1));

TEST_P(OverloadState, StatusBetweenTheFramesOfASlowSourceDoesNotShowThatItIsSilent) {
  cluster.decode_block(0, capture_block(2s));
  send_statuses(4);
  // The next block and all later statuses are lost.
  cluster.run_for(3s);
  EXPECT_THAT(list_stall_causes(), Not(IsEmpty()));
  EXPECT_THAT(list_stall_causes(), Each(Ne(GapCause::kCameraSilent)));
}

TEST_P(OverloadState, StatusThatWaitedOutAFadeDoesNotShowThatTheSourceIsSilent) {
  for (const Duration fade_duration : {750ms, 1000ms, 1300ms, 1700ms}) {
    cluster.decode_block(0, cluster.capture_block(0));
    cluster.run_for(fade_duration);
    // It was sent before the next block closed, and has overtaken that block.
    cluster.send_status(0, 0);
    cluster.run_for(1500ms);
  }
  EXPECT_THAT(list_stall_causes(), Not(IsEmpty()));
  EXPECT_THAT(list_stall_causes(), Each(Ne(GapCause::kCameraSilent)));
}

TEST_P(OverloadState, SlowSourceThatMissesAFrameIsSilent) {
  cluster.decode_block(0, capture_block(2s));
  send_statuses(6);
  // The first periodic status after the camera's timeout, 1 s after the end of the frame.
  cluster.run_for(490ms);
  cluster.send_status(0, 0, GapCause::kCameraSilent);
  cluster.run_for(1s);
  EXPECT_THAT(list_stall_causes(), ::testing::ElementsAre(GapCause::kCameraSilent));
}

TEST_P(OverloadState, CameraIsLiveWhileTheFramesOfItsNextBlockArriveInTime) {
  cluster.decode_block(0, capture_block(500ms));
  const Block block = capture_block(500ms);
  for (int index = 0; index < 2; ++index) {
    cluster.run_for(700ms);
    cluster.decode_frames(0, block, index, index + 1);
  }
  cluster.run_for(100ms);
  ASSERT_EQ((viewer.early_frame_counts[{0, block.header.id}]), 2);
  ASSERT_THAT(list_stall_causes(), IsEmpty());
  EXPECT_EQ(get_snapshot().stall_cause, std::nullopt);
  EXPECT_EQ(get_snapshot().reduced_quality_cause, std::nullopt);
  // The block never completes.
  cluster.run_for(300ms);
  EXPECT_THAT(list_stall_causes(), Not(IsEmpty()));
  EXPECT_NE(get_snapshot().stall_cause, std::nullopt);
}

TEST_P(OverloadState, FramesAfterALostBlockAreLiveOnlyFromAKeyframeOn) {
  cluster.run_for(3s);
  capture_block(500ms);
  for (const bool is_keyframe : {false, true}) {
    Block block = capture_block(500ms);
    block.header.is_keyframe = is_keyframe;
    cluster.decode_frames(0, block, 0, 2);
    cluster.run_for(100ms);
    EXPECT_EQ(!get_snapshot().stall_cause, is_keyframe);
  }
}

TEST_P(OverloadState, BlocksAfterALostBlockAreLiveOnlyOnceItIsRecoveredOrAKeyframeArrives) {
  const auto capture_delta_block = [&] {
    Block block = capture_block(500ms);
    block.header.is_keyframe = false;
    return block;
  };
  for (const bool is_recovered : {true, false}) {
    cluster.run_for(300ms);
    const Block lost_block = capture_delta_block();
    for (int index = 0; index < 3; ++index) {
      cluster.decode_block(0, capture_delta_block());
      cluster.run_for(500ms);
    }
    EXPECT_EQ(get_snapshot().stall_cause, GapCause::kRadioLoss);
    Block block = capture_block(500ms);
    block.header.is_keyframe = !is_recovered;
    if (is_recovered) cluster.decode_block(0, lost_block);
    cluster.decode_block(0, block);
    cluster.run_for(300ms);
    EXPECT_EQ(get_snapshot().stall_cause, std::nullopt);
  }
}

TEST_P(OverloadState, CameraThatChangesItsGatewayWithinAGopStaysLive) {
  camera.gop_block_count = 1000;
  camera.next_capture_time = cluster.get_time();
  cluster.run_for(2s);
  camera.gateway = 1;
  for (int index = 0; index < 30; ++index) {
    cluster.run_for(100ms);
    EXPECT_EQ(get_snapshot().stall_cause, std::nullopt);
  }
}

TEST_P(OverloadState, CameraThatChangesItsGatewayAfterALostBlockIsLiveOnlyAtAKeyframe) {
  const auto decode_block = [&](GatewayId gateway, bool is_keyframe) {
    Block block = capture_block(500ms);
    block.header.is_keyframe = is_keyframe;
    cluster.decode_block(gateway, block);
    cluster.run_for(500ms);
  };
  decode_block(0, /*is_keyframe=*/true);
  std::ignore = capture_block(500ms);
  for (int index = 0; index < 4; ++index) decode_block(0, /*is_keyframe=*/false);
  // The first gateway now reports a stall.
  cluster.run_for(1s);
  for (int index = 0; index < 4; ++index) {
    decode_block(1, /*is_keyframe=*/false);
    EXPECT_NE(get_snapshot().stall_cause, std::nullopt);
  }
  decode_block(1, /*is_keyframe=*/true);
  EXPECT_EQ(get_snapshot().stall_cause, std::nullopt);
}

TEST_P(OverloadState, CameraThatChangesItsGatewayJustAfterALostBlockIsNotLive) {
  cluster.decode_block(0, capture_stream_block(StreamKind::kMain, /*is_keyframe=*/true));
  std::ignore = capture_stream_block(StreamKind::kMain, /*is_keyframe=*/false);
  decode_delta_blocks(0, StreamKind::kMain, 1);
  cluster.send_status(1, 0);
  decode_delta_blocks(1, StreamKind::kMain, 5);
  EXPECT_THAT(list_snapshot_causes(), Each(Ne(std::nullopt)));
}

TEST_P(OverloadState, BlockAfterALostOneThatAStandbyGatewayDecodesIsNotLive) {
  cluster.decode_block(0, capture_stream_block(StreamKind::kMain, /*is_keyframe=*/true));
  cluster.run_for(2s);
  std::ignore = capture_stream_block(StreamKind::kMain, /*is_keyframe=*/false);
  cluster.send_status(1, 0);
  cluster.run_for(100ms);
  decode_delta_blocks(0, StreamKind::kMain, 1);
  decode_delta_blocks(1, StreamKind::kMain, 5);
  EXPECT_THAT(list_snapshot_causes(), Each(Ne(std::nullopt)));
}

TEST_P(OverloadState, BlockThatThePreviousGatewayDecodesLastKeepsTheCameraLive) {
  decode_delta_blocks(0, StreamKind::kMain, 1);
  const Block overtaken_block = capture_stream_block(StreamKind::kMain, /*is_keyframe=*/true);
  cluster.send_status(1, 0);
  decode_delta_blocks(1, StreamKind::kMain, 1);
  cluster.decode_block(0, overtaken_block);
  decode_delta_blocks(1, StreamKind::kMain, 5);
  EXPECT_THAT(list_snapshot_causes(), Each(std::nullopt));
}

TEST_P(OverloadState, CameraThatReturnsToAGatewayIsLiveDespiteAnEarlierLossThere) {
  std::ignore = capture_stream_block(StreamKind::kMain, /*is_keyframe=*/false);
  decode_delta_blocks(0, StreamKind::kMain, 4);
  ASSERT_THAT(list_snapshot_causes(), Each(Ne(std::nullopt)));
  cluster.send_status(1, 0);
  cluster.decode_block(1, capture_stream_block(StreamKind::kMain, /*is_keyframe=*/true));
  decode_delta_blocks(1, StreamKind::kMain, 4);
  cluster.kill_gateway(1);
  cluster.send_status(0, 0);
  decode_delta_blocks(0, StreamKind::kMain, 5);
  EXPECT_EQ(cluster.get_gateway(0).get_camera(cluster.get_time(0), 0).value().stall_cause, std::nullopt);
}

TEST_P(OverloadState, SubstreamThatChangesItsGatewayIsLiveUntilABlockIsLost) {
  viewer.subscribe(0, {.has_early_frames = true, .has_substream = true});
  cluster.run_for(500ms);
  cluster.decode_block(0, capture_stream_block(StreamKind::kSubstream, /*is_keyframe=*/true));
  decode_delta_blocks(0, StreamKind::kSubstream, 4);
  cluster.send_status(1, 0, GapCause::kCongestion);
  decode_delta_blocks(1, StreamKind::kSubstream, 5);
  EXPECT_THAT(list_snapshot_causes(), Each(std::nullopt));
  std::ignore = capture_stream_block(StreamKind::kSubstream, /*is_keyframe=*/false);
  cluster.send_status(0, 0, GapCause::kCongestion);
  decode_delta_blocks(0, StreamKind::kSubstream, 5);
  EXPECT_THAT(list_snapshot_causes(), Each(Ne(std::nullopt)));
}

TEST_P(OverloadState, BlockThatIsRecoveredAfterItsDeadlineMakesLaterBlocksLive) {
  for (const StreamKind stream : kStreamKinds) {
    const Block late_block = capture_stream_block(stream, /*is_keyframe=*/true);
    cluster.run_for(1s);
    decode_delta_blocks(0, stream, 4);
    ASSERT_THAT(list_snapshot_causes(), Each(Ne(std::nullopt)));
    cluster.decode_block(0, late_block);
    decode_delta_blocks(0, stream, 1);
    EXPECT_THAT(list_snapshot_causes(), Each(std::nullopt));
  }
}

TEST_P(OverloadState, LateBlockThatRepairsOnlyPartOfAGapIsNotLive) {
  const Block late_block = capture_stream_block(StreamKind::kMain, /*is_keyframe=*/true);
  std::ignore = capture_stream_block(StreamKind::kMain, /*is_keyframe=*/false);
  decode_delta_blocks(0, StreamKind::kMain, 5);
  cluster.decode_block(0, late_block);
  decode_delta_blocks(0, StreamKind::kMain, 1);
  EXPECT_THAT(list_snapshot_causes(), Each(Ne(std::nullopt)));
}

TEST_P(OverloadState, FramesPastTheirDeadlineAreNotLive) {
  const Block block = capture_block(500ms);
  cluster.run_for(kLiveDeadline);
  cluster.decode_frames(0, block, 0, 2);
  cluster.run_for(50ms);
  EXPECT_NE(get_snapshot().stall_cause, std::nullopt);
}

TEST_P(OverloadState, SubstreamThatNoViewerCanShowIsNotLive) {
  const Block late_block = cluster.capture_block(0, StreamKind::kSubstream);
  cluster.run_for(3s);
  cluster.decode_frames(0, late_block, 0, 2);
  cluster.decode_block(0, late_block);
  cluster.run_for(300ms);
  EXPECT_NE(get_snapshot().stall_cause, std::nullopt);
  cluster.run_for(2s);
  for (const bool is_keyframe : {false, true}) {
    Block block = cluster.capture_block(0, StreamKind::kSubstream);
    block.header.is_keyframe = is_keyframe;
    cluster.decode_frames(0, block, 0, 2);
    cluster.run_for(300ms);
    EXPECT_EQ(!get_snapshot().stall_cause, is_keyframe);
  }
}

TEST_P(OverloadState, SubstreamBlockThatNeverCompletesDoesNotShowThatItsSourceIsSilent) {
  camera.next_capture_time = cluster.get_time();
  viewer.subscribe(0, {.has_early_frames = true, .has_main_stream = false, .has_substream = true});
  cluster.run_for(1s);
  cluster.decode_block(0, cluster.capture_block(0, StreamKind::kSubstream));
  cluster.run_for(500ms);
  cluster.send_status(0, 0, GapCause::kCongestion);
  const Block block = cluster.capture_block(0, StreamKind::kSubstream);
  cluster.decode_frames(0, block, 0, 2);
  cluster.run_for(2s);
  std::vector<GapCause> causes;
  for (const ViewerRecord& record : viewer.substream_records) {
    if (record.kind == ViewerRecord::Kind::kMissing && record.last == block.header.id) causes.push_back(record.cause);
  }
  EXPECT_THAT(causes, ::testing::ElementsAre(GapCause::kCongestion));
}

}  // namespace
}  // namespace ridgeline
