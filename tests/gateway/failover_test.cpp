#include "gateway/test_cluster.h"

namespace ridgeline {
namespace {

using Kind = ViewerRecord::Kind;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

enum class Fault : std::uint8_t { kKill, kPause, kIsolate };

void set_fault(TestCluster& cluster, GatewayId gateway, Fault fault, bool is_active) {
  if (fault == Fault::kPause) cluster.get_status(gateway).is_running = !is_active;
  if (fault == Fault::kIsolate) cluster.get_status(gateway).is_isolated = is_active;
  if (fault == Fault::kKill) is_active ? cluster.kill_gateway(gateway) : cluster.start_gateway(gateway);
}

class Failover : public ::testing::TestWithParam<std::tuple<Fault, GatewayId>> {};

INSTANTIATE_TEST_SUITE_P(FaultAndGateway, Failover,
                         ::testing::Combine(::testing::Values(Fault::kKill, Fault::kPause, Fault::kIsolate),
                                            ::testing::Values(0, 1)));

TEST_P(Failover, ViewerMovesAndReturnsWithoutLosingASurvivingStream) {
  const auto [fault, failing] = GetParam();
  const GatewayId survivor = 1 - failing;
  TestCluster cluster(2);
  cluster.add_camera(0, survivor);
  TestViewer& viewer = cluster.add_viewer({failing, survivor});
  cluster.run_for(2s);
  viewer.subscribe(0);
  cluster.run_for(2s);
  ASSERT_EQ(viewer.get_client().get_active_gateway(), failing);

  set_fault(cluster, failing, fault, true);
  cluster.run_for(fault == Fault::kKill ? 10ms : 400ms);
  EXPECT_EQ(viewer.get_client().get_active_gateway(), survivor);
  EXPECT_THAT(cluster.get_receiver(survivor).retracted, ElementsAre(failing));
  cluster.run_for(6s);
  if (fault == Fault::kIsolate) {
    EXPECT_EQ(cluster.get_receiver(failing).isolation, Isolation::kOffline);
  }

  set_fault(cluster, failing, fault, false);
  cluster.run_for(5s);
  EXPECT_EQ(viewer.get_client().get_active_gateway(), failing);
  EXPECT_EQ(get_metric(viewer.get_client(), "failovers_total"), 2);
  EXPECT_THAT(viewer.get_records(Kind::kMissing), IsEmpty());
  EXPECT_THAT(viewer.get_records(Kind::kStall), IsEmpty());
  EXPECT_THAT(cluster.get_receiver(survivor).retracted, ElementsAre(failing));
  EXPECT_THAT(cluster.get_receiver(failing).retracted, IsEmpty());
  EXPECT_EQ(cluster.get_receiver(failing).isolation, Isolation::kNone);
  EXPECT_EQ(cluster.get_receiver(survivor).isolation, Isolation::kNone);
  viewer.check_promises();
}

TEST_P(Failover, BlocksLostWithTheCamerasGatewayNameTheFailover) {
  const auto [fault, failing] = GetParam();
  TestCluster cluster(2);
  TestCamera& camera = cluster.add_camera(0, failing);
  TestViewer& viewer = cluster.add_viewer({1 - failing});
  cluster.run_for(2s);
  viewer.subscribe(0);
  cluster.run_for(1s);
  set_fault(cluster, failing, fault, true);
  cluster.run_for(600ms);
  camera.gateway = 1 - failing;
  cluster.run_for(3s);
  ASSERT_EQ(viewer.get_records(Kind::kMissing).size(), 1);
  EXPECT_EQ(viewer.get_records(Kind::kMissing)[0].cause, GapCause::kGatewayFailover);
  viewer.check_promises();
}

TEST_P(Failover, ViewerReportsAStallItselfWhenItsOnlyGatewayFails) {
  const auto [fault, failing] = GetParam();
  TestCluster cluster(2);
  cluster.add_camera(0, 1 - failing);
  TestViewer& viewer = cluster.add_viewer({failing});
  viewer.subscribe(0);
  cluster.run_for(2s);
  set_fault(cluster, failing, fault, true);
  cluster.run_for(1700ms);
  EXPECT_EQ(viewer.records.back().kind, Kind::kStall);
  EXPECT_EQ(viewer.records.back().cause, GapCause::kGatewayFailover);
  cluster.run_for(4s);
  set_fault(cluster, failing, fault, false);
  cluster.run_for(3s);
  EXPECT_EQ(viewer.records.back().kind, Kind::kLive);
  viewer.check_promises();
}

TEST(PeerHealth, PeerWithoutRadioIsRetractedAndKeepsItsViewers) {
  TestCluster cluster(2);
  TestViewer& viewer = cluster.add_viewer({0, 1});
  cluster.run_for(2s);
  cluster.get_receiver(0).has_radio = false;
  cluster.run_for(60ms);
  EXPECT_THAT(cluster.get_receiver(1).retracted, ElementsAre(0));
  cluster.run_for(2s);
  EXPECT_EQ(viewer.get_client().get_active_gateway(), 0);
}

TEST(PeerHealth, PauseOfTheWholeHostCausesNoRetractionOrFailover) {
  TestCluster cluster(2);
  TestViewer& viewer = cluster.add_viewer({0, 1});
  cluster.run_for(2s);
  for (const GatewayId gateway : {0, 1}) cluster.get_status(gateway).is_running = false;
  cluster.run_for(900ms);
  for (const GatewayId gateway : {1, 0}) {
    cluster.get_status(gateway).is_running = true;
    cluster.run_for(150ms);
  }
  cluster.run_for(2s);
  EXPECT_THAT(cluster.get_receiver(0).retracted, IsEmpty());
  EXPECT_THAT(cluster.get_receiver(1).retracted, IsEmpty());
  EXPECT_EQ(get_metric(viewer.get_client(), "failovers_total"), 0);
}

TEST(PeerHealth, ViewerReachesTheLastOfFourGateways) {
  TestCluster cluster(4);
  TestViewer& viewer = cluster.add_viewer({0, 1, 2, 3});
  cluster.run_for(2s);
  EXPECT_EQ(get_metric(cluster.get_gateway(2), "viewer_connections"), 0);
  for (const GatewayId gateway : {0, 1, 2}) cluster.get_status(gateway).is_running = false;
  cluster.run_for(500ms);
  EXPECT_EQ(viewer.get_client().get_active_gateway(), 3);
}

TEST(PeerHealth, ViewerLeavesAGatewayThatReportsItselfIsolated) {
  TestCluster cluster(2);
  TestViewer& viewer = cluster.add_viewer({0, 1});
  cluster.run_for(2s);
  ViewerClient& client = viewer.get_client();
  client.handle_message(viewer.get_time(), {Role::kGateway, 0}, encode_viewer_message(GatewayHeartbeat{true, {1}}));
  client.poll(viewer.get_time());
  EXPECT_EQ(client.get_active_gateway(), 1);
}

TEST(RandomFaults, EveryBlockIsDeliveredInOrderAndOnTimeOrReported) {
  constexpr std::uint32_t kGatewayCount = 3;
  constexpr CameraId kCameraCount = 4;
  for (std::uint64_t seed = 0; seed < 30 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    TestCluster cluster(kGatewayCount, std::array{0, 1, 3}[seed % 3]);
    std::vector<TestViewer*> viewers;
    for (CameraId camera = 0; camera < kCameraCount; ++camera) {
      cluster.add_camera(camera, camera % kGatewayCount).has_early_frames = true;
    }
    std::map<GatewayId, Fault> faults;
    for (int round = 0; round < 40; ++round) {
      const auto gateway = static_cast<GatewayId>(random.draw_index(kGatewayCount));
      const auto [entry, is_new] = faults.emplace(gateway, static_cast<Fault>(random.draw_index(3)));
      set_fault(cluster, gateway, entry->second, is_new);
      if (!is_new) faults.erase(entry);

      std::multiset<NodeId>& partitioned_peers = cluster.get_partitioned_peers(random.draw_index(kGatewayCount));
      const Role role = random.draw_bernoulli(0.7) ? Role::kGateway : Role::kArchive;
      const NodeId peer{role, static_cast<std::uint32_t>(random.draw_index(kGatewayCount))};
      if (partitioned_peers.erase(peer) == 0) partitioned_peers.insert(peer);

      TestCamera& camera = cluster.cameras[random.draw_index(kCameraCount)];
      camera.gateway = static_cast<GatewayId>(random.draw_index(kGatewayCount));
      camera.block_duration = from_seconds(random.draw_uniform(0.1, 1));
      camera.transit_time = from_seconds(random.draw_uniform(0, 1.3));
      if (random.draw_bernoulli(0.1)) camera.next_block = {camera.next_block.epoch + 5, 0};
      if (round % 8 == 0) {
        viewers.push_back(&cluster.add_viewer({gateway, (gateway + 1) % kGatewayCount, (gateway + 2) % kGatewayCount}));
        for (CameraId id = 0; id < kCameraCount; ++id) {
          viewers.back()->subscribe(
              id, {.has_early_frames = random.draw_bernoulli(0.7), .has_recovered_blocks = random.draw_bernoulli(0.7)});
        }
      }
      cluster.run_for(from_seconds(random.draw_uniform(0.01, 1.5)));
    }
    for (const auto& [gateway, fault] : faults) set_fault(cluster, gateway, fault, false);
    for (GatewayId id = 0; id < kGatewayCount; ++id) cluster.get_partitioned_peers(id).clear();
    for (auto& [id, camera] : cluster.cameras) camera.transit_time = 50ms;
    cluster.run_for(8s);
    for (const TestViewer* viewer : viewers) {
      viewer->check_promises();
      std::map<CameraId, Duration> last_delivery_times;
      for (const ViewerRecord& record : viewer->get_records(Kind::kLive))
        last_delivery_times[record.camera] = record.time;
      for (CameraId id = 0; id < kCameraCount; ++id) EXPECT_LT(cluster.get_time() - last_delivery_times[id], 1100ms);
    }
  }
}

// The three gateways still reach most archive nodes, but only one of those of some cameras.
TEST(ArchiveQuorum, ThreeGatewaysThatLackItForSomeCamerasYieldToAFourthOnlyWhileThatHasIt) {
  TestCluster cluster(4, 5);
  const auto expect_isolation = [&](Isolation expected) {
    for (const GatewayId gateway : {0, 1, 2}) EXPECT_EQ(cluster.get_receiver(gateway).isolation, expected);
  };
  const std::multiset<NodeId> archives = {{Role::kArchive, 0}, {Role::kArchive, 1}};
  cluster.run_for(2s);
  for (const GatewayId gateway : {0, 1, 2}) cluster.get_partitioned_peers(gateway) = archives;
  cluster.run_for(8s);
  ASSERT_FALSE(cluster.get_receiver(0).cameras_without_quorum.empty());
  expect_isolation(Isolation::kNoArchive);
  cluster.get_partitioned_peers(3) = archives;
  cluster.run_for(8s);
  expect_isolation(Isolation::kNone);
  cluster.kill_gateway(3);
  for (int second = 0; second < 8; ++second) {
    cluster.run_for(1s);
    expect_isolation(Isolation::kNone);
  }
}

}  // namespace
}  // namespace ridgeline
