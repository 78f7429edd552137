// When a gateway tells cameras that its time is confirmed.
#include <gtest/gtest.h>

#include "gateway/test_cluster.h"

namespace ridgeline {
namespace {

const std::multiset<NodeId> kArchiveNodes{{Role::kArchive, 0}, {Role::kArchive, 1}, {Role::kArchive, 2}};

TEST(ConfirmedTime, IsWithdrawnWhileAnotherGatewayMayHaveTheMajority) {
  for (const std::uint32_t gateway_count : {2, 3}) {
    TestCluster cluster(gateway_count);
    cluster.run_for(3s);
    for (const bool is_partitioned : {true, false}) {
      for (GatewayId gateway = 1; gateway < gateway_count; ++gateway) {
        std::multiset<NodeId>& peers = cluster.get_partitioned_peers(gateway);
        peers = kArchiveNodes;
        peers.insert({Role::kGateway, 0});
        if (!is_partitioned) peers.clear();
      }
      cluster.run_for(10s);
      for (GatewayId gateway = 0; gateway < gateway_count; ++gateway)
        EXPECT_EQ(cluster.get_receiver(gateway).is_clock_confirmed, gateway == 0 || !is_partitioned) << gateway;
    }
  }
}

TEST(ConfirmedTime, ReturningGatewayReportsNoQuorumUntilItHasFollowedTheMajority) {
  TestCluster cluster(2);
  cluster.run_for(3s);
  std::multiset<NodeId>& peers = cluster.get_partitioned_peers(1);
  peers = kArchiveNodes;
  peers.insert({Role::kGateway, 0});
  cluster.run_for(10s);
  cluster.utc_step = 2s;
  cluster.run_for(10s);
  peers.clear();
  const FakeReceiver& receiver = cluster.get_receiver(1);
  for (int step = 0; step < 1000 && !receiver.cameras_without_quorum.empty(); ++step) cluster.run_for(10ms);
  ASSERT_TRUE(receiver.cameras_without_quorum.empty());
  const UtcTime expected_utc = TestCluster::kStartUtc + cluster.get_time() + cluster.utc_step;
  const UtcTime utc = cluster.get_gateway(1).find_confirmed_utc(cluster.get_time(1)).value();
  EXPECT_LT(std::chrono::abs(utc - expected_utc), 500ms);
}

TEST(ConfirmedTime, OutlastsAnOutageOfTheArchive) {
  TestCluster cluster(2);
  cluster.run_for(3s);
  for (const GatewayId gateway : {0, 1}) cluster.get_partitioned_peers(gateway) = kArchiveNodes;
  cluster.run_for(10s);
  for (const GatewayId gateway : {0, 1}) EXPECT_TRUE(cluster.get_receiver(gateway).is_clock_confirmed);
}

}  // namespace
}  // namespace ridgeline
