#include "gateway/test_cluster.h"

namespace ridgeline {
namespace {

using Kind = ViewerRecord::Kind;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

// The camera sends to gateway 0. The parameter is the viewer's gateway.
class StallCause : public ::testing::TestWithParam<GatewayId> {
 protected:
  StallCause() {
    camera.sends_statuses = true;
    camera.block_duration = 500ms;
    camera.gop_block_count = 4;
    cluster.run_for(4s);
    viewer.subscribe(0, {.has_substream = true});
    cluster.run_for(1100ms);
  }

  std::set<GapCause> list_causes(Kind kind) {
    std::set<GapCause> causes;
    for (const ViewerRecord& record : viewer.get_records(kind)) causes.insert(record.cause);
    return causes;
  }
  CameraSnapshot get_snapshot() { return *cluster.get_gateway(GetParam()).get_camera(cluster.get_time(GetParam()), 0); }

  TestCluster cluster{2};
  TestCamera& camera = cluster.add_camera(0, 0);
  TestViewer& viewer = cluster.add_viewer({GetParam()});
};

INSTANTIATE_TEST_SUITE_P(ViewerGateway, StallCause, ::testing::Values(0, 1));

TEST_P(StallCause, SourceThatPausesIsSilentFromTheFirstNotice) {
  for (int round = 0; round < 5; ++round) {
    camera.next_capture_time = cluster.get_time() + 2s;
    cluster.run_for(4100ms);
  }
  EXPECT_THAT(list_causes(Kind::kStall), ElementsAre(GapCause::kCameraSilent));
}

TEST_P(StallCause, SubstreamThatResumesLongAfterARestartBlamesNoRadioLoss) {
  camera.substream_block_bytes = 100;
  cluster.run_for(3s);
  camera.substream_block_bytes.reset();
  camera.next_block = {8, 0};
  camera.next_substream_block = {8, 1'000'000};
  cluster.run_for(5s);
  camera.substream_block_bytes = 100;
  viewer.substream_records.clear();
  cluster.run_for(2s);
  ASSERT_EQ(viewer.substream_records.at(0).kind, Kind::kMissing);
  EXPECT_EQ(viewer.substream_records[0].cause, GapCause::kNoRoute);
}

TEST_P(StallCause, ResumedSourceKeepsItsCauseWhileItsFirstBlockFills) {
  camera.sends_statuses = false;
  camera.next_capture_time = Duration::max();
  for (int index = 0; index < 8; ++index) {
    cluster.send_status(0, 0, GapCause::kWaitingForKeyframe);
    cluster.run_for(250ms);
  }
  // A camera skips a block number after damage.
  cluster.capture_block(0);
  cluster.send_status(0, 0, std::nullopt);
  cluster.run_for(500ms);
  EXPECT_EQ(get_snapshot().stall_cause, GapCause::kWaitingForKeyframe);
  cluster.send_status(0, 0, std::nullopt);
  cluster.run_for(700ms);
  EXPECT_EQ(get_snapshot().stall_cause, GapCause::kRadioLoss);
}

TEST_P(StallCause, OneFrameInThreeSecondsIsNoStall) {
  camera.next_capture_time = Duration::max();
  camera.block_duration = 0s;
  for (int index = 0; index < 4; ++index) {
    Block block = cluster.capture_block(0);
    block.header.duration = 3s;
    cluster.decode_block(0, block);
    cluster.run_for(3s);
  }
  EXPECT_THAT(list_causes(Kind::kStall), IsEmpty());
}

TEST_P(StallCause, LostBlocksWithArrivingStatusesAreRadioLoss) {
  camera.transit_time = 1h;
  cluster.run_for(3s);
  EXPECT_THAT(list_causes(Kind::kStall), ElementsAre(GapCause::kRadioLoss));
}

TEST_P(StallCause, PauseOfTheCamerasGatewayIsAFailover) {
  cluster.get_status(0).is_running = false;
  cluster.run_for(1300ms);
  cluster.get_status(0).is_running = true;
  cluster.run_for(2s);
  EXPECT_THAT(list_causes(Kind::kMissing), ElementsAre(GapCause::kGatewayFailover));
  EXPECT_THAT(list_causes(Kind::kStall), ::testing::Each(GapCause::kGatewayFailover));
}

TEST_P(StallCause, StatusThatWaitedForAPausedGatewayDoesNotBlameTheSource) {
  camera.next_capture_time = Duration::max();
  camera.sends_statuses = false;
  cluster.run_for(100ms);
  cluster.get_status(0).is_running = false;
  cluster.run_for(1500ms);
  cluster.get_status(0).is_running = true;
  cluster.send_status(0, 0);
  cluster.run_for(500ms);
  EXPECT_THAT(list_causes(Kind::kStall), ElementsAre(GapCause::kGatewayFailover));
}

TEST_P(StallCause, GatewayThatResumesDoesNotBlameTheRouteOfAPeersCamera) {
  cluster.get_status(1).is_running = false;
  cluster.run_for(5s);
  cluster.get_status(1).is_running = true;
  // The peer has closed the connection, and its reports resume only over a new one.
  cluster.run_for(1ms);
  cluster.get_partitioned_peers(1).insert({Role::kGateway, 0});
  for (int count = 0; count < 100; ++count) {
    if (count == 20) cluster.get_partitioned_peers(1).clear();
    cluster.run_for(10ms);
    ASSERT_NE(cluster.get_gateway(1).get_camera(cluster.get_time(1), 0).value().stall_cause, GapCause::kNoRoute);
  }
}

TEST_P(StallCause, OutageStaysNoRouteWhenTheCameraReturnsCongestedAtAnotherGateway) {
  camera.gateway.reset();
  cluster.run_for(3s);
  cluster.send_status(1, 0, GapCause::kCongestion);
  cluster.run_for(300ms);
  camera.gateway = 1;
  cluster.run_for(1s);
  EXPECT_THAT(list_causes(Kind::kMissing), ElementsAre(GapCause::kNoRoute));
}

TEST_P(StallCause, SubstreamAloneIsReducedQualityUntilItStopsToo) {
  camera.gateway.reset();
  for (int index = 0; index < 6; ++index) {
    cluster.send_status(0, 0, GapCause::kCongestion);
    cluster.decode_block(0, cluster.capture_block(0, StreamKind::kSubstream));
    cluster.run_for(500ms);
  }
  EXPECT_EQ(get_snapshot().stall_cause, std::nullopt);
  EXPECT_EQ(get_snapshot().reduced_quality_cause, GapCause::kCongestion);
  cluster.run_for(2s);
  EXPECT_EQ(get_snapshot().stall_cause, GapCause::kNoRoute);
  EXPECT_EQ(get_snapshot().reduced_quality_cause, std::nullopt);
}

TEST_P(StallCause, RestartedCameraThatHasCapturedNothingIsNoRadioLoss) {
  camera.gateway.reset();
  camera.next_capture_time = Duration::max();
  cluster.run_for(3s);
  ++camera.next_block.epoch;
  for (int index = 0; index < 3; ++index) {
    cluster.send_status(0, 0, std::nullopt);
    cluster.run_for(400ms);
    EXPECT_EQ(get_snapshot().stall_cause, GapCause::kWaitingForKeyframe);
  }
}

TEST_P(StallCause, QuickRestartOfTheCameraIsNeitherRadioLossNorAFailover) {
  for (const GatewayId gateway : {0, 1}) {
    camera.next_block = {camera.next_block.epoch + 1, 0};
    camera.gateway = gateway;
    cluster.run_for(3s);
  }
  EXPECT_THAT(list_causes(Kind::kMissing), ElementsAre(GapCause::kNoRoute));
}

TEST(DarkCamera, StaysWithoutARouteWhenItsLastGatewayFails) {
  TestCluster cluster(2);
  TestCamera& camera = cluster.add_camera(0, 0);
  cluster.run_for(4s);
  camera.gateway.reset();
  cluster.run_for(4s);
  cluster.get_status(0).is_running = false;
  cluster.run_for(10s);
  EXPECT_EQ(cluster.get_gateway(1).get_camera(cluster.get_time(1), 0).value().stall_cause, GapCause::kNoRoute);
}

TEST(SlowViewer, LargeBlocksOnASlowLineAreNoGatewayFailure) {
  TestCluster cluster(2);
  TestCamera& camera = cluster.add_camera(0, 0);
  camera.block_duration = 500ms;
  camera.gop_block_count = 4;
  camera.block_bytes = 70'000;
  camera.extra_keyframe_bytes = 100'000;
  TestViewer& viewer = cluster.add_viewer({0, 1});
  viewer.host.endpoint->status.read_rate = {800'000};
  cluster.run_for(3s);
  viewer.subscribe(0);
  cluster.run_for(20s);
  ASSERT_THAT(viewer.get_records(Kind::kStall), ::testing::Not(IsEmpty()));
  for (const ViewerRecord& record : viewer.records) EXPECT_NE(record.cause, GapCause::kGatewayFailover);
}

}  // namespace
}  // namespace ridgeline
