// Gateways without a radio, and the single copy of each block that crosses a radio gateway's wired link.
#include <numeric>

#include "gateway/distribution.h"
#include "gateway/test_cluster.h"

namespace ridgeline {
namespace {

using Kind = ViewerRecord::Kind;

constexpr CameraId kCameraCount = 12;
constexpr std::size_t kBlockBytes = 20'000;
// The cameras need 19.2 Mbit/s.
constexpr DataRate kUplinkRate{25'000'000};

void expect_all_video(const TestViewer& viewer) {
  viewer.check_promises();
  // The first range ends before the cameras' epoch.
  for (const ViewerRecord& record : viewer.get_records(Kind::kMissing)) EXPECT_LT(record.last, (BlockId{7, 0}));
}

// All cameras send to gateway 0, whose link carries their video 1.3 times. The parameter is the number of viewer
// gateways, each with a viewer of every camera.
class NarrowUplink : public ::testing::TestWithParam<GatewayId> {
 protected:
  NarrowUplink() {
    cluster.run_for(1500ms);
    cluster.get_status(0).link_rate = kUplinkRate;
    for (CameraId camera = 0; camera < kCameraCount; ++camera) {
      cluster.add_camera(camera, 0).block_bytes = kBlockBytes;
      cluster.cameras[camera].has_early_frames = true;
    }
    for (GatewayId index = 0; index < GetParam(); ++index) {
      viewers.push_back(&cluster.add_viewer({1 + index, 1 + (index + 1) % GetParam()}));
      for (CameraId camera = 0; camera < kCameraCount; ++camera)
        viewers.back()->subscribe(camera, {.has_early_frames = true});
    }
    cluster.run_for(3s);
  }

  // Returns the greatest age, from its decoding, of an unsaved block.
  Duration measure_save_latency(Duration duration) {
    Duration max_age{};
    for (Duration elapsed{}; elapsed < duration; elapsed += 10ms) {
      cluster.run_for(10ms);
      for (const auto& [id, camera] : cluster.cameras) {
        for (const auto& [block, capture_time] : camera.capture_times) {
          if (cluster.saved_blocks.contains({id, block})) continue;
          max_age = std::max(max_age, cluster.get_time() - capture_time - camera.block_duration - camera.transit_time);
        }
      }
    }
    return max_age;
  }

  double get_sent_bytes() {
    return get_metric(cluster.get_gateway(0), "archive_bytes_sent_total") +
           get_metric(cluster.get_gateway(0), "subscriber_bytes_sent_total");
  }

  TestCluster cluster{1 + GetParam(), 3, {}, GetParam()};
  std::vector<TestViewer*> viewers;
};

INSTANTIATE_TEST_SUITE_P(ViewerGateways, NarrowUplink, ::testing::Values(0, 2, 3), ::testing::PrintToStringParamName());

TEST_P(NarrowUplink, EachBlockCrossesItOnceAndGetsThreeCopiesWithoutRepair) {
  const double initial_bytes = get_sent_bytes();
  EXPECT_LT(measure_save_latency(5s), 100ms);
  EXPECT_NEAR((get_sent_bytes() - initial_bytes) / (50 * kCameraCount * kBlockBytes), 1, 0.01);
  for (std::uint32_t node = 0; node < 3; ++node) {
    const Node& archive = *cluster.get_archive_host(node).node;
    EXPECT_NEAR(get_metric(archive, "archive_blocks_committed_total"), cluster.saved_blocks.size(), kCameraCount);
    EXPECT_EQ(get_metric(archive, "archive_blocks_repaired_total"), 0);
  }
  for (const TestViewer* viewer : viewers) {
    expect_all_video(*viewer);
    EXPECT_GT(viewer->early_frame_counts.size(), 70 * kCameraCount);
  }
}

TEST_P(NarrowUplink, PauseOfAnyArchiveNodeDelaysSavingBriefly) {
  for (std::uint32_t node = 0; node < 3; ++node) {
    cluster.get_archive_host(node).endpoint->status.is_running = false;
    EXPECT_LT(measure_save_latency(1500ms), 700ms) << node;
    EXPECT_LT(measure_save_latency(500ms), 100ms) << node;
    cluster.get_archive_host(node).endpoint->status.is_running = true;
    cluster.run_for(2s);
  }
}

TEST_P(NarrowUplink, SlowArchiveNodeDoesNotHoldUpTheOthers) {
  cluster.get_archive_host(1).endpoint->status.link_rate = DataRate{1'000'000};
  EXPECT_LT(measure_save_latency(3s), 1500ms);
  EXPECT_LT(measure_save_latency(5s), 700ms);
}

TEST_P(NarrowUplink, BlocksAreSavedWhileTheArchiveNodesCannotReachEachOther) {
  cluster.get_status(0).link_rate.reset();
  cluster.get_archive_host(0).endpoint->partitioned_peers = {{Role::kArchive, 1}, {Role::kArchive, 2}};
  cluster.get_archive_host(1).endpoint->partitioned_peers = {{Role::kArchive, 2}};
  EXPECT_LT(measure_save_latency(2s), 1s);
  EXPECT_LT(measure_save_latency(3s), 50ms);
}

TEST_P(NarrowUplink, NodeThatForwardsABlockCannotMakeItSavedAlone) {
  for (const std::uint32_t node : {1, 2}) cluster.get_archive_host(node).endpoint->status.is_running = false;
  cluster.run_for(50ms);
  const std::size_t saved_count = cluster.saved_blocks.size();
  cluster.run_for(2s);
  EXPECT_EQ(cluster.saved_blocks.size(), saved_count);
}

class DispatchCenter : public NarrowUplink {};

INSTANTIATE_TEST_SUITE_P(ViewerGateways, DispatchCenter, ::testing::Values(2, 3), ::testing::PrintToStringParamName());

TEST_P(DispatchCenter, FailureOfAViewerGatewayCostsNoBlock) {
  cluster.kill_gateway(1);
  EXPECT_LT(measure_save_latency(3s), 500ms);
  cluster.start_gateway(1);
  cluster.run_for(5s);
  cluster.get_status(2).is_running = false;
  EXPECT_LT(measure_save_latency(3s), 1s);
  EXPECT_THAT(cluster.get_receiver(0).retracted, ::testing::IsEmpty());
  for (const TestViewer* viewer : viewers) {
    expect_all_video(*viewer);
  }
}

TEST_P(DispatchCenter, GatewayThatIsCutOffFromTheSourceAndTheArchiveGetsVideoFromItsNeighbor) {
  cluster.get_partitioned_peers(1) = {
      {Role::kGateway, 0}, {Role::kArchive, 0}, {Role::kArchive, 1}, {Role::kArchive, 2}};
  EXPECT_LT(measure_save_latency(5s), 1s);
  for (const TestViewer* viewer : viewers) {
    expect_all_video(*viewer);
  }
}

TEST_P(DispatchCenter, ViewerThatStartsAtTheRadioGatewayIsSentBeyondItsUplink) {
  std::vector<GatewayId> gateways(1 + GetParam());
  std::iota(gateways.begin(), gateways.end(), 0);
  TestViewer& viewer = cluster.add_viewer(gateways);
  for (CameraId camera = 0; camera < 3; ++camera) viewer.subscribe(camera);
  cluster.run_for(3s);
  for (CameraId camera = 0; camera < 3; ++camera)
    EXPECT_EQ(cluster.get_gateway(0).get_camera(cluster.get_time(0), camera)->viewer_count, 0);
  viewer.check_promises();
}

TEST_P(DispatchCenter, SlowArchiveDoesNotLimitTheFeedOfTheViewerGateways) {
  cluster.get_status(0).link_rate.reset();
  for (std::uint32_t node = 0; node < 3; ++node)
    cluster.get_archive_host(node).endpoint->status.link_rate = DataRate{12'000'000};
  for (int step = 0; step < 50; ++step) {
    cluster.run_for(100ms);
    ASSERT_EQ(get_metric(cluster.get_gateway(0), "uplink_viewers_limited"), 0) << step;
  }
}

TEST(ViewerGateway, ViewerDoesNotBlameItsLineForAFaultOfTheSourcesLink) {
  for (const Duration duration : {2500ms, 6000ms}) {
    for (const bool is_cut : {true, false}) {
      TestCluster cluster(2, 3, {}, 1);
      cluster.add_camera(0, 0).block_bytes = kBlockBytes;
      TestViewer& viewer = cluster.add_viewer({1});
      cluster.run_for(2s);
      viewer.subscribe(0);
      cluster.run_for(3s);
      cluster.get_status(0).is_isolated = is_cut;
      cluster.get_status(0).link_rate = DataRate{1'000'000};
      cluster.run_for(duration);
      cluster.get_status(0).is_isolated = false;
      cluster.get_status(0).link_rate.reset();
      cluster.run_for(5s);
      ASSERT_TRUE(!is_cut || !viewer.get_records(Kind::kMissing).empty());
      for (const ViewerRecord& record : viewer.get_records(Kind::kMissing)) {
        EXPECT_THAT(record.cause, ::testing::AnyOf(GapCause::kGatewayFailover,
                                                   is_cut ? GapCause::kGatewayFailover : GapCause::kCongestion))
            << "is_cut " << is_cut << ", " << to_milliseconds(duration) << " ms, block " << record.first.sequence;
      }
    }
  }
}

TEST(ViewerGateway, SlowLinkOfOneMovesNoCameraOfARadioGateway) {
  for (const std::int64_t rate_mbit_s : {4, 8, 12, 16}) {
    TestCluster cluster(6, 3, {}, 3);
    cluster.run_for(1500ms);
    for (CameraId camera = 0; camera < kCameraCount; ++camera) cluster.add_camera(camera, 0).block_bytes = kBlockBytes;
    for (const GatewayId gateway : {3, 4, 5}) {
      TestViewer& viewer = cluster.add_viewer({gateway});
      for (CameraId camera = 0; camera < kCameraCount; ++camera) viewer.subscribe(camera);
    }
    cluster.run_for(3s);
    cluster.get_status(3).link_rate = DataRate{rate_mbit_s * 1'000'000};
    cluster.run_for(10s);
    EXPECT_THAT(cluster.get_receiver(0).turned_away_cameras, ::testing::IsEmpty()) << rate_mbit_s << " Mbit/s";
  }
}

TEST(Distribution, VideoEntersEachSiteOnceAndStartsAtTheNearest) {
  const std::vector<ViewerGateway> gateways{{1, {0, 0}}, {2, {10, 0}}, {3, {50e3, 0}}, {4, {50e3, 0}}, {5, {90e3, 0}}};
  std::set<GatewayId> roots;
  for (CameraId camera = 0; camera < 50; ++camera) {
    int remote_request_count = 0;
    for (const ViewerGateway& gateway : gateways) {
      const auto distributor = choose_distributor(gateway.id, gateway.position, camera, {40e3, 0}, gateways);
      if (!distributor) roots.insert(gateway.id);
      if (!distributor || std::abs(gateways[*distributor - 1].position.x_m - gateway.position.x_m) > 100)
        ++remote_request_count;
    }
    EXPECT_EQ(remote_request_count, 3);
  }
  EXPECT_THAT(roots, ::testing::ElementsAre(3, 4));
}

}  // namespace
}  // namespace ridgeline
