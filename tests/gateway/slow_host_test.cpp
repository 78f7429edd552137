// Wired nodes whose hosts stall or are too slow for their load.
#include "gateway/distribution.h"
#include "gateway/test_cluster.h"

namespace ridgeline {
namespace {

constexpr CameraId kCameraCount = 12;
constexpr GatewayId kFirstViewerGateway = 2;
constexpr GatewayId kGatewayCount = 6;

// Gateway 0 decodes 19.2 Mbit/s. Each of four viewer gateways has two viewers of every camera.
class SlowHost : public ::testing::Test {
 protected:
  SlowHost() {
    cluster.run_for(1500ms);
    for (CameraId camera = 0; camera < kCameraCount; ++camera) cluster.add_camera(camera, 0).block_bytes = 20'000;
    for (GatewayId index = 0; index < 8; ++index) {
      std::vector<GatewayId> gateways{2, 3, 4, 5};
      std::ranges::rotate(gateways, gateways.begin() + index % 4);
      viewers.push_back(&cluster.add_viewer(gateways));
      for (CameraId camera = 0; camera < kCameraCount; ++camera) viewers.back()->subscribe(camera);
    }
    cluster.run_for(3s);
  }

  // The hosts stop for `stall` and run for `interval`, in turns.
  void run_with_stalls(const std::vector<WiredEndpoint::Status*>& hosts, Duration stall, Duration interval,
                       Duration duration) {
    for (const Duration end_time = cluster.get_time() + duration; cluster.get_time() < end_time;) {
      for (const bool is_stalled : {true, false}) {
        for (WiredEndpoint::Status* host : hosts) {
          host->is_stalled = is_stalled;
          host->is_running = !is_stalled;
        }
        cluster.run_for(is_stalled ? stall : interval);
      }
    }
  }

  // Of the blocks that any viewer has had since `start_time`, from their capture.
  Duration find_max_latency(Duration start_time) const {
    Duration latency{};
    for (const TestViewer* viewer : viewers) {
      for (const ViewerRecord& record : viewer->get_records(ViewerRecord::Kind::kLive)) {
        if (record.time < start_time) continue;
        latency = std::max(latency, record.time - cluster.cameras.at(record.camera).capture_times.at(record.first));
      }
    }
    return latency;
  }

  void expect_all_video(Duration start_time) const {
    for (const TestViewer* viewer : viewers) {
      viewer->check_promises();
      for (const ViewerRecord& record : viewer->get_records(ViewerRecord::Kind::kMissing))
        ASSERT_LT(record.time, start_time) << "camera " << record.camera << ", " << to_string(record.cause);
    }
  }

  double sum_metric(std::string_view name) {
    double sum = 0;
    for (GatewayId gateway = 0; gateway < kGatewayCount; ++gateway)
      sum += get_metric(cluster.get_gateway(gateway), name);
    return sum;
  }

  double get_uplink_bytes() {
    return get_metric(cluster.get_gateway(0), "archive_bytes_sent_total") +
           get_metric(cluster.get_gateway(0), "subscriber_bytes_sent_total");
  }

  TestCluster cluster{kGatewayCount, 3, {}, kGatewayCount - kFirstViewerGateway};
  std::vector<TestViewer*> viewers;
  const Duration fault_time = 4500ms;
};

TEST_F(SlowHost, ViewerGatewayThatStallsSoonDelaysNoViewerAndEachBlockCrossesTheUplinkOnce) {
  run_with_stalls({&cluster.get_status(2)}, 250ms, 100ms, 1400ms);
  const Duration start_time = cluster.get_time();
  const double initial_bytes = get_uplink_bytes();
  // Longer than the first hold-down.
  run_with_stalls({&cluster.get_status(2)}, 250ms, 100ms, 14s);
  EXPECT_LT(find_max_latency(start_time), 170ms);
  EXPECT_NEAR((get_uplink_bytes() - initial_bytes) / (140 * kCameraCount * 20'000), 1, 0.01);
  expect_all_video(fault_time);
  EXPECT_EQ(sum_metric("peer_tunnels_opened_total"), 0);
  for (const TestViewer* viewer : viewers) {
    for (CameraId camera = 1; camera < kCameraCount; ++camera)
      EXPECT_EQ(viewer->get_client().find_serving_gateway(camera), viewer->get_client().find_serving_gateway(0));
  }
}

TEST_F(SlowHost, LongStallsOfAViewerGatewayCostNoBlock) {
  run_with_stalls({&cluster.get_status(2)}, 900ms, 20ms, 6s);
  expect_all_video(fault_time);
  EXPECT_EQ(sum_metric("peer_tunnels_opened_total"), 0);
}

TEST_F(SlowHost, OverloadedViewerGatewayHandsOnWorkAndTakesItBackOnceItHasRoom) {
  // Of the 58 Mbit/s that it sends.
  cluster.get_status(2).link_rate = DataRate{30'000'000};
  cluster.run_for(4s);
  const Duration start_time = cluster.get_time();
  cluster.run_for(4s);
  EXPECT_LT(find_max_latency(start_time), 400ms);
  expect_all_video(start_time);
  EXPECT_LT(get_metric(cluster.get_gateway(2), "host_work_share"), 1);
  EXPECT_EQ(sum_metric("uplink_viewer_limits_total"), 0);

  cluster.get_status(2).link_rate.reset();
  cluster.run_for(20s);
  EXPECT_EQ(sum_metric("host_work_share"), kGatewayCount);
  expect_all_video(start_time);
  for (const char* text : {"this gateway is slow", "takes its full share"})
    EXPECT_THAT(cluster.log_lines, ::testing::Contains(::testing::HasSubstr(text)));
}

TEST_F(SlowHost, StallsOfAllHostsAtOnceMoveNothing) {
  std::vector<WiredEndpoint::Status*> hosts(kGatewayCount);
  for (GatewayId gateway = 0; gateway < kGatewayCount; ++gateway) hosts[gateway] = &cluster.get_status(gateway);
  run_with_stalls(hosts, 250ms, 100ms, 3s);
  EXPECT_EQ(sum_metric("host_work_share"), kGatewayCount);
}

TEST_F(SlowHost, StallsOfArchiveNodesLimitNoViewerAndMoveNoCamera) {
  run_with_stalls({&cluster.get_archive_host(0).endpoint->status, &cluster.get_archive_host(1).endpoint->status}, 400ms,
                  10ms, 8s);
  EXPECT_EQ(sum_metric("uplink_viewer_limits_total"), 0);
  EXPECT_EQ(sum_metric("uplink_camera_moves_total"), 0);
  expect_all_video(fault_time);
}

TEST_F(SlowHost, ArchiveNodesThatSaveUnderHalfOfTheVideoIsolateNoGateway) {
  for (const std::uint32_t node : {0, 1})
    cluster.get_archive_host(node).endpoint->status.link_rate = DataRate{3'000'000};
  for (int step = 0; step < 100; ++step) {
    cluster.run_for(100ms);
    ASSERT_EQ(cluster.get_receiver(0).isolation, Isolation::kNone) << step;
  }
  EXPECT_EQ(sum_metric("uplink_camera_moves_total"), 0);
  expect_all_video(fault_time);
}

TEST_F(SlowHost, ViewerGatewayWhoseCopiesAreDelayedDoesNotLimitItsViewers) {
  for (std::uint32_t node = 0; node < 3; ++node)
    cluster.get_archive_host(node).endpoint->peer_read_rates[{Role::kGateway, 2}] = DataRate{500'000};
  cluster.run_for(5s);
  EXPECT_EQ(sum_metric("uplink_viewer_limits_total"), 0);
  expect_all_video(fault_time);
}

TEST(Takeover, ServesALaterViewerThatIsFurtherBehindThanTheFirst) {
  TestCluster cluster(3, 3, {}, 2);
  cluster.run_for(1500ms);
  const std::array viewers{&cluster.add_viewer({1, 2}), &cluster.add_viewer({1, 2})};
  for (CameraId camera = 0; camera < kCameraCount; ++camera) {
    cluster.add_camera(camera, 0);
    for (TestViewer* viewer : viewers) viewer->subscribe(camera);
  }
  cluster.run_for(3s);
  WiredEndpoint& late_viewer = *viewers[1]->host.endpoint;
  late_viewer.partitioned_peers = {{Role::kGateway, 1}};
  cluster.run_for(250ms);
  cluster.kill_gateway(1);
  cluster.run_for(3s);
  for (const TestViewer* viewer : viewers) {
    viewer->check_promises();
    for (const ViewerRecord& record : viewer->get_records(ViewerRecord::Kind::kMissing)) EXPECT_LT(record.time, 4s);
  }
}

std::vector<double> compute_work_shares(std::vector<ViewerGateway> gateways) {
  assign_work_shares(gateways);
  std::vector<double> shares(gateways.size());
  std::ranges::transform(gateways, shares.begin(), &ViewerGateway::work_share);
  return shares;
}

TEST(Distribution, TwoThirdsOfTheGatewaysAndOfEachSiteKeepAFullShare) {
  const auto make_gateway = [](double east_m, int level) {
    return ViewerGateway{.position = {east_m, 0}, .relief_level = level};
  };
  EXPECT_EQ(compute_work_shares({make_gateway(0, 8)}), (std::vector<double>{1}));
  EXPECT_EQ(compute_work_shares({make_gateway(0, 8), make_gateway(0, 0)}), (std::vector<double>{0, 1}));
  EXPECT_EQ(compute_work_shares({make_gateway(0, 10), make_gateway(0, 8), make_gateway(0, 0)}),
            (std::vector<double>{0.5, 1, 1}));
  EXPECT_EQ(compute_work_shares({make_gateway(0, 8), make_gateway(0, 8), make_gateway(9e3, 0), make_gateway(9e3, 0),
                                 make_gateway(9e3, 0), make_gateway(9e3, 0)}),
            std::vector<double>(6, 1));
}

}  // namespace
}  // namespace ridgeline
