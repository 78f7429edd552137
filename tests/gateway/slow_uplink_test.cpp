#include "gateway/test_cluster.h"

namespace ridgeline {
namespace {

// Each camera needs 0.5 Mbit/s.
constexpr std::size_t kBlockBytes = 6000;
constexpr DataRate kSlowRate{600'000};

// Two gateways, and four cameras that prefer gateway 1 unless it is a last resort.
class SlowUplink : public ::testing::Test {
 protected:
  SlowUplink() {
    for (CameraId camera = 0; camera < 4; ++camera) cluster.add_camera(camera, 1).block_bytes = kBlockBytes;
    cluster.run_for(8s);
  }

  bool is_last_resort(GatewayId gateway) { return cluster.get_receiver(gateway).isolation != Isolation::kNone; }

  // Returns the times, from the call, at which the cameras changed their gateway.
  std::vector<Duration> run_cameras(Duration duration) {
    std::vector<Duration> switch_times;
    for (Duration elapsed{}; elapsed < duration; elapsed += 100ms) {
      cluster.run_for(100ms);
      const GatewayId gateway = is_last_resort(1) && !is_last_resort(0) ? 0 : 1;
      if (cluster.cameras.at(0).gateway != gateway) switch_times.push_back(elapsed);
      for (auto& [id, camera] : cluster.cameras) camera.gateway = gateway;
    }
    return switch_times;
  }

  TestCluster cluster{2};
};

TEST_F(SlowUplink, CamerasLeaveAndRetryEverMoreRarelyUntilTheLinkHeals) {
  cluster.get_status(1).link_rate = kSlowRate;
  const std::vector<Duration> switch_times = run_cameras(140s);
  ASSERT_EQ(switch_times.size(), 3);
  EXPECT_LT(switch_times[0], 3s);
  EXPECT_LT(switch_times[2] - switch_times[1], 3s);
  EXPECT_FALSE(is_last_resort(0));

  cluster.get_status(1).link_rate.reset();
  EXPECT_EQ(run_cameras(40s).size(), 1);
  EXPECT_FALSE(is_last_resort(1));
  for (const char* text : {"avoid this gateway: its wired link carries under half", "no longer avoided"})
    EXPECT_THAT(cluster.log_lines, ::testing::Contains(::testing::HasSubstr(text)));
}

TEST_F(SlowUplink, TheOnlyRunningGatewayIsNotIsolated) {
  cluster.get_status(1).link_rate = kSlowRate;
  run_cameras(5s);
  ASSERT_TRUE(is_last_resort(1));
  cluster.get_status(1).link_rate.reset();
  cluster.kill_gateway(0);
  cluster.run_for(6s);
  EXPECT_FALSE(is_last_resort(1));
}

TEST_F(SlowUplink, CamerasReturnAndStayIfThePeerIsNoFaster) {
  for (const GatewayId gateway : {0, 1}) cluster.get_status(gateway).link_rate = kSlowRate;
  EXPECT_EQ(run_cameras(40s).size(), 2);
}

TEST_F(SlowUplink, AnArchiveOutageAndItsBacklogMoveNoCamera) {
  for (const GatewayId gateway : {0, 1})
    cluster.get_partitioned_peers(gateway) = {{Role::kArchive, 0}, {Role::kArchive, 1}};
  EXPECT_THAT(run_cameras(20s), ::testing::IsEmpty());
  cluster.get_status(1).link_rate = DataRate{4'000'000};
  for (const GatewayId gateway : {0, 1}) cluster.get_partitioned_peers(gateway).clear();
  EXPECT_THAT(run_cameras(30s), ::testing::IsEmpty());
}

TEST_F(SlowUplink, IsolationEndsWithAWiredOutageOfAnyDuration) {
  for (const Duration outage_duration : {1600ms, 2000ms, 2000ms, 4000ms, 12'000ms}) {
    cluster.get_status(1).is_isolated = true;
    cluster.run_for(outage_duration);
    cluster.get_status(1).is_isolated = false;
    cluster.run_for(2s);
    EXPECT_THAT(run_cameras(8s), ::testing::IsEmpty()) << to_seconds(outage_duration);
  }
}

// Like a gateway of 0.5.0, the peer reports nothing.
TEST_F(SlowUplink, AnArchiveOutageThatNoPeerReportsIsolatesNoGateway) {
  for (const Duration outage_duration : {2s, 8s}) {
    cluster.get_partitioned_peers(1) = {{Role::kArchive, 0}, {Role::kArchive, 1}};
    EXPECT_THAT(run_cameras(outage_duration), ::testing::IsEmpty());
    cluster.get_partitioned_peers(1).clear();
    EXPECT_THAT(run_cameras(10s), ::testing::IsEmpty());
  }
}

TEST_F(SlowUplink, ALinkOnWhichNoBlockIsSavedIsTooSlow) {
  for (auto& [id, camera] : cluster.cameras) camera.block_bytes = 100'000;
  cluster.get_status(1).link_rate = DataRate{300'000};
  EXPECT_EQ(run_cameras(30s).size(), 1);
}

TEST_F(SlowUplink, ABlockThatIsStoredTwiceAndSavedOnceIsNoStall) {
  for (auto& [id, camera] : cluster.cameras) camera.gateway = 0;
  cluster.run_for(1s);
  const Block block = cluster.capture_block(0);
  for (int count = 0; count < 2; ++count) cluster.decode_block(1, block);
  cluster.run_for(5s);
  EXPECT_FALSE(is_last_resort(1));
}

// Gateway 1 is isolated for a link that has healed since.
class HealedUplink : public SlowUplink {
 protected:
  void SetUp() override {
    cluster.get_status(1).link_rate = kSlowRate;
    run_cameras(4s);
    cluster.get_status(1).link_rate.reset();
    ASSERT_TRUE(is_last_resort(1));
  }
};

TEST_F(HealedUplink, CamerasReturnWhileThePeerLacksTheArchive) {
  cluster.get_partitioned_peers(0) = {{Role::kArchive, 0}, {Role::kArchive, 1}};
  const std::vector<Duration> switch_times = run_cameras(20s);
  ASSERT_EQ(switch_times.size(), 1);
  EXPECT_LT(switch_times[0], 4s);
}

// The parameter is the rate of the peer's link in kbit/s.
class HealedUplinkWithSlowPeer : public HealedUplink, public ::testing::WithParamInterface<int> {};

INSTANTIATE_TEST_SUITE_P(Rates, HealedUplinkWithSlowPeer, ::testing::Values(10, 20, 30, 45, 60, 80, 300),
                         ::testing::PrintToStringParamName());

TEST_P(HealedUplinkWithSlowPeer, CamerasReturnEvenIfThePeersReportsAreQueued) {
  ASSERT_THAT(run_cameras(5s), ::testing::IsEmpty());
  cluster.get_status(0).link_rate = DataRate{std::int64_t{1000} * GetParam()};
  const std::vector<Duration> switch_times = run_cameras(20s);
  ASSERT_EQ(switch_times.size(), 1);
  EXPECT_LT(switch_times[0], 5s);
}

TEST_F(SlowUplink, HeartbeatsThatTheOwnLinkDelaysDoNotSuspendTheIsolation) {
  cluster.get_status(1).link_rate = DataRate{150'000};
  EXPECT_EQ(run_cameras(28s).size(), 1);
}

TEST_F(HealedUplink, TheIsolationResumesAfterALongOutageOfThePeer) {
  ASSERT_THAT(run_cameras(5s), ::testing::IsEmpty());
  cluster.get_status(0).is_isolated = true;
  cluster.run_for(4s);
  cluster.get_status(0).is_isolated = false;
  cluster.run_for(2s);
  EXPECT_TRUE(is_last_resort(1));
}

TEST_F(HealedUplink, AnArchiveOutageDoesNotEndTheIsolation) {
  for (const GatewayId gateway : {0, 1})
    cluster.get_partitioned_peers(gateway) = {{Role::kArchive, 0}, {Role::kArchive, 1}};
  EXPECT_THAT(run_cameras(8s), ::testing::IsEmpty());
  for (const GatewayId gateway : {0, 1}) cluster.get_partitioned_peers(gateway).clear();
  EXPECT_THAT(run_cameras(8s), ::testing::IsEmpty());
}

TEST_F(HealedUplink, AnOutageDuringTheRetryStartsNoHoldDown) {
  ASSERT_EQ(run_cameras(32s).size(), 1);
  cluster.get_status(1).is_isolated = true;
  cluster.run_for(2s);
  cluster.get_status(1).is_isolated = false;
  cluster.run_for(2s);
  EXPECT_FALSE(is_last_resort(1));
}

TEST_F(HealedUplink, ARetryOnALinkThatSavesNothingEndsAfterOneSecond) {
  for (auto& [id, camera] : cluster.cameras) camera.block_bytes = 100'000;
  cluster.get_status(1).link_rate = DataRate{300'000};
  const std::vector<Duration> switch_times = run_cameras(60s);
  ASSERT_EQ(switch_times.size(), 2);
  EXPECT_LT(switch_times[1] - switch_times[0], 1500ms);
}

TEST_F(HealedUplink, ABriefWiredOutageOfThePeerDoesNotEndTheIsolation) {
  cluster.get_status(0).is_isolated = true;
  cluster.run_for(2s);
  cluster.get_status(0).is_isolated = false;
  cluster.run_for(8s);
  EXPECT_TRUE(is_last_resort(1));
  EXPECT_FALSE(is_last_resort(0));
}

}  // namespace
}  // namespace ridgeline
