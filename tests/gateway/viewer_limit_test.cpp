#include "gateway/reply_budget.h"
#include "gateway/test_cluster.h"

namespace ridgeline {
namespace {

// Sends heartbeats to gateway 0, whether or not it reads.
struct RawViewer final : Node {
  static constexpr NodeId kGateway{Role::kGateway, 0};

  explicit RawViewer(WiredEndpoint& viewer_endpoint) : endpoint(viewer_endpoint) { endpoint.connect(kGateway); }

  void send_message(const ViewerMessage& message) { endpoint.send(kGateway, encode_viewer_message(message)); }
  void handle_connected(MonotonicTime /*now*/, NodeId /*peer*/) override { is_connected = true; }
  MonotonicTime poll(MonotonicTime now) override {
    if (is_connected && now >= heartbeat_time) {
      send_message(ClientHeartbeat{now});
      heartbeat_time = now + 1s;
    }
    return heartbeat_time;
  }

  WiredEndpoint& endpoint;
  bool is_connected = false;
  MonotonicTime heartbeat_time = kDistantPast;
};

class ViewerLimit : public ::testing::Test {
 protected:
  std::vector<RawViewer*> add_raw_viewers(std::size_t viewer_count) {
    std::vector<RawViewer*> viewers;
    while (viewers.size() < viewer_count) {
      TestHost& host = cluster.add_viewer({0}).host;
      auto viewer = std::make_unique<RawViewer>(*host.endpoint);
      viewers.push_back(viewer.get());
      host.node = std::move(viewer);
    }
    return viewers;
  }
  // Each viewer requests a page every 100 ms, and reads nothing.
  void request_unread_pages(std::size_t viewer_count, RequestId page_count) {
    const std::vector<RawViewer*> viewers = add_raw_viewers(viewer_count);
    for (RawViewer* viewer : viewers) viewer->endpoint.status.read_rate = {80'000};
    cluster.run_for(500ms);
    for (RequestId request = 0; request < page_count; ++request) {
      for (RawViewer* viewer : viewers) viewer->send_message(ArchiveRequest{request, false, query});
      cluster.run_for(100ms);
    }
  }
  void record_footage() {
    cluster.add_camera(0, 0).block_bytes = 100'000;
    cluster.run_for(6s);
    cluster.cameras[0].gateway.reset();
  }
  double read_metric(std::string_view name) { return get_metric(cluster.get_gateway(0), name); }

  TestCluster cluster{2};
  const ArchiveQuery query{0, TestCluster::kStartUtc + 1s, TestCluster::kStartUtc + 5s};
};

TEST_F(ViewerLimit, NoFurtherPageIsReadForAViewerThatDoesNotRead) {
  record_footage();
  request_unread_pages(1, 10);
  const double sent_bytes = read_metric("subscriber_bytes_sent_total");
  EXPECT_GT(sent_bytes, 1 << 20);
  EXPECT_LT(sent_bytes, 6 << 20);
}

TEST_F(ViewerLimit, ViewersThatDoNotReadAreClosedToMakeRoomForOneThatDoes) {
  record_footage();
  request_unread_pages(700, 1);
  TestViewer& reader = cluster.add_viewer({0});
  const RequestId request = reader.get_client().read_archive(reader.get_time(), query);
  cluster.run_for(6s);
  ASSERT_TRUE(reader.pages.contains(request));
  EXPECT_EQ(reader.pages.at(request).outcome, ArchiveOutcome::kComplete);
  EXPECT_GT(read_metric("subscriber_timeouts_total"), 0);
}

TEST_F(ViewerLimit, BatchedLiveVideoOfACrowdIsNoReasonToCloseViewers) {
  WiredEndpoint network;
  SubscriberCounters counters;
  ReplyBudget budget;
  const MonotonicTime now = cluster.get_time(0);
  for (std::uint32_t index = 0; index < 8000; ++index) {
    ViewerBudget viewer_budget({});
    Subscriber viewer(now, {Role::kViewer, index}, network, counters, viewer_budget);
    ArchiveProxy proxy(cluster.get_gateway(0).get_archive(), viewer);
    budget.update_viewer(now, viewer, viewer.get_window_bytes(), proxy);
  }
  EXPECT_EQ(budget.list_evictions(now + 1min).size(), 0);
}

TEST_F(ViewerLimit, SubscriptionToAnUnknownCameraCostsNothingUntilTheCameraExists) {
  constexpr CameraId kNewCamera = 100;
  TestViewer& viewer = cluster.add_viewer({0});
  viewer.subscribe(kNewCamera, {.requests_substream = true});
  cluster.run_for(5s);
  EXPECT_EQ(viewer.get_records(ViewerRecord::Kind::kStall).size(), 1);
  for (const GatewayId gateway : {0, 1})
    EXPECT_FALSE(cluster.get_receiver(gateway).watcher_counts.contains(kNewCamera));

  // Only the other gateway has its key so far.
  cluster.get_gateway(1).set_camera_keys(cluster.get_time(1), {{kNewCamera, {}}});
  cluster.add_camera(kNewCamera, 1);
  cluster.run_for(3s);
  EXPECT_THAT(viewer.get_records(ViewerRecord::Kind::kLive), ::testing::Not(::testing::IsEmpty()));
}

TEST_F(ViewerLimit, OthersSubscriptionsToUnknownCamerasDoNotCostAViewerItsOwn) {
  constexpr CameraId kNewCamera = 100;
  constexpr CameraId kSubscriptionCount = 16384;
  TestViewer& viewer = cluster.add_viewer({0});
  const std::vector<RawViewer*> crowd = add_raw_viewers(129);
  cluster.run_for(500ms);
  const auto subscribe_to_unknown_cameras = [&](RawViewer& member) {
    for (CameraId index = 0; index < kSubscriptionCount; ++index) member.send_message(Subscribe{1000 + index, index});
    cluster.run_for(10ms);
  };
  for (RawViewer* member : std::span(crowd).first(128)) subscribe_to_unknown_cameras(*member);
  cluster.run_for(1s);
  EXPECT_EQ(read_metric("subscriber_timeouts_total"), 0);

  viewer.subscribe(kNewCamera, {});
  subscribe_to_unknown_cameras(*crowd.back());
  cluster.run_for(1s);
  EXPECT_EQ(read_metric("subscriber_timeouts_total"), 2);
  cluster.get_gateway(0).set_camera_keys(cluster.get_time(0), {{kNewCamera, {}}});
  cluster.add_camera(kNewCamera, 0);
  cluster.run_for(3s);
  EXPECT_THAT(viewer.get_records(ViewerRecord::Kind::kLive), ::testing::Not(::testing::IsEmpty()));
}

}  // namespace
}  // namespace ridgeline
