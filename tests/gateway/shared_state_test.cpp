#include "gateway/test_cluster.h"

namespace ridgeline {
namespace {

using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::Pair;

TEST(Demand, FollowsViewersOnAnyGatewayButNotRecorders) {
  TestCluster cluster(2);
  cluster.add_camera(0, 0);
  TestViewer& recorder = cluster.add_viewer({1});
  TestViewer& dispatcher = cluster.add_viewer({1});
  const std::map<CameraId, bool>& watched = cluster.get_receiver(0).watched;
  recorder.subscribe(0, {.is_recording = true});
  cluster.run_for(1s);
  EXPECT_FALSE(watched.at(0));

  dispatcher.subscribe(0);
  cluster.run_for(10ms);
  EXPECT_TRUE(watched.at(0));
  EXPECT_EQ(cluster.get_gateway(1).get_camera(cluster.get_time(1), 0)->viewer_count, 1);
  dispatcher.get_client().unsubscribe(dispatcher.get_time(), 0);
  cluster.run_for(10ms);
  EXPECT_FALSE(watched.at(0));

  dispatcher.subscribe(0);
  cluster.run_for(10ms);
  dispatcher.host.endpoint->status.is_running = false;
  cluster.run_for(11s);
  EXPECT_FALSE(watched.at(0));
  recorder.check_promises();
}

TEST(Demand, PinSurvivesTheRestartOfTheGatewayThatSetIt) {
  TestCluster cluster(2);
  cluster.run_for(1s);
  EXPECT_FALSE(cluster.get_gateway(1).set_pinned(cluster.get_time(1), TestCluster::kCameraCount, true));
  EXPECT_TRUE(cluster.get_gateway(1).set_pinned(cluster.get_time(1), 3, true));
  cluster.run_for(60ms);
  EXPECT_TRUE(cluster.get_receiver(0).watched.at(3));

  cluster.kill_gateway(1);
  cluster.start_gateway(1);
  cluster.run_for(500ms);
  EXPECT_TRUE(cluster.get_receiver(1).watched.at(3));
  cluster.get_gateway(0).set_pinned(cluster.get_time(0), 3, false);
  cluster.run_for(60ms);
  EXPECT_FALSE(cluster.get_receiver(1).watched.at(3));
}

TEST(Demand, PinSurvivesACrashDirectlyAfterItWasSet) {
  TestCluster cluster(2);
  cluster.run_for(1010ms);
  cluster.get_gateway(1).set_pinned(cluster.get_time(1), 3, true);
  cluster.kill_gateway(1);
  cluster.run_for(10ms);
  EXPECT_TRUE(cluster.get_receiver(0).watched.at(3));
}

TEST(Demand, LatestPinChangeWinsEvenIfItsGatewayMissedEarlierOnes) {
  for (const bool is_pinned : {true, false}) {
    TestCluster cluster(2);
    cluster.get_status(1).is_isolated = true;
    for (const bool value : {true, false, !is_pinned}) cluster.get_gateway(0).set_pinned(cluster.get_time(0), 3, value);
    cluster.run_for(1s);
    cluster.get_gateway(1).set_pinned(cluster.get_time(1), 3, is_pinned);
    cluster.get_status(1).is_isolated = false;
    cluster.run_for(1s);
    EXPECT_EQ(cluster.get_receiver(0).watched.at(3), is_pinned);
    EXPECT_EQ(cluster.get_receiver(1).watched.at(3), is_pinned);
  }
}

TEST(Peers, ForwardBlocksOnlyToGatewaysWithASubscriber) {
  TestCluster cluster(4);
  cluster.add_camera(0, 0);
  cluster.add_camera(1, 0);
  cluster.add_viewer({2}).subscribe(0);
  cluster.run_for(5s);
  const auto count_sent = [&](GatewayId gateway) {
    return get_metric(cluster.get_gateway(gateway), "subscriber_blocks_sent_total");
  };
  EXPECT_THAT((std::array{count_sent(0), count_sent(1), count_sent(2), count_sent(3)}), ElementsAre(49, 0, 49, 0));
}

TEST(Peers, ShareCameraStatusAndRelayTelemetry) {
  TestCluster cluster(2);
  cluster.add_camera(4, 0);
  cluster.run_for(2s);
  const NodeId relay{Role::kRelay, 17};
  CameraReceiver::Listener& listener = cluster.get_receiver(0).listener;
  listener.handle_camera_status(cluster.get_time(0), {.camera = 4, .route = {relay}, .gop_duration = 2s});
  for (std::uint32_t index = 0; index < 30'000; ++index) {
    listener.handle_relay_telemetry(cluster.get_time(0), {{Role::kRelay, index}, 0.5, 3, {{relay, 0.8, 1}}});
  }
  cluster.run_for(300ms);

  const Gateway& gateway = cluster.get_gateway(1);
  const CameraSnapshot camera = gateway.get_cameras(cluster.get_time(1)).at(4);
  EXPECT_EQ(camera.stall_cause, std::nullopt);
  EXPECT_EQ(camera.gateway, 0);
  EXPECT_LT(camera.last_picture_age.value(), 600ms);
  EXPECT_THAT(camera.route, ElementsAre(relay));
  EXPECT_EQ(camera.gop_duration, 2s);
  const std::vector<RelaySnapshot> relays = gateway.get_relays(cluster.get_time(1));
  ASSERT_EQ(relays.size(), 30'000);
  EXPECT_EQ(relays[17].telemetry.links.at(0).reception_rate, 0.8);
  EXPECT_NEAR(to_milliseconds(relays[17].age), 300, 5);
}

TEST(Epochs, RestartedGatewayLearnsThemFromAPeerBeforeItGrantsAny) {
  TestCluster cluster(2, 0);
  cluster.add_camera(4, 0);
  cluster.run_for(1s);
  cluster.kill_gateway(1);
  cluster.start_gateway(1);
  cluster.run_for(1100ms);
  EXPECT_THAT(cluster.get_receiver(1).epochs_at_first_grant.value(), Contains(Pair(4, 7)));
}

TEST(Epochs, AreGrantedAfterATimeoutIfNoOtherNodeAnswers) {
  TestCluster cluster(2);
  cluster.get_status(0).is_isolated = true;
  cluster.run_for(900ms);
  EXPECT_FALSE(cluster.get_receiver(0).epochs_at_first_grant);
  cluster.run_for(200ms);
  EXPECT_TRUE(cluster.get_receiver(0).epochs_at_first_grant);
}

}  // namespace
}  // namespace ridgeline
