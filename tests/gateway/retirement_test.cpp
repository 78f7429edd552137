#include <gmock/gmock.h>

#include "gateway/test_cluster.h"

namespace ridgeline {
namespace {

TEST(Retirement, RetiredGatewaysAreNeitherReportedDownNorPartOfTheMajority) {
  TestCluster cluster(4, /*archive_count=*/0);
  cluster.retired_nodes = {{Role::kGateway, 0}, {Role::kGateway, 2}};
  for (GatewayId gateway = 0; gateway < 4; ++gateway) cluster.kill_gateway(gateway);
  for (const GatewayId gateway : {1, 3}) cluster.start_gateway(gateway);
  cluster.run_for(3s);
  const HealthSnapshot health = cluster.get_gateway(1).get_health(cluster.get_time(1));
  EXPECT_FALSE(health.is_isolated);
  ASSERT_EQ(health.peers.size(), 1);
  EXPECT_TRUE(health.peers[0].is_up);
}

TEST(Retirement, AGatewayIsTheLastResortWhileAPeerDoesNotAcceptIt) {
  TestCluster cluster(3);
  const auto restart_gateway = [&](GatewayId gateway) {
    cluster.kill_gateway(gateway);
    cluster.start_gateway(gateway);
    cluster.run_for(3s);
  };
  cluster.run_for(2s);
  cluster.retired_nodes = {{Role::kGateway, 2}};
  for (const GatewayId gateway : {0, 1}) {
    restart_gateway(gateway);
    EXPECT_EQ(cluster.get_receiver(2).isolation, Isolation::kMinority);
    EXPECT_EQ(cluster.get_receiver(gateway).isolation, Isolation::kNone);
  }
  cluster.retired_nodes.clear();
  restart_gateway(0);
  EXPECT_EQ(cluster.get_receiver(2).isolation, Isolation::kMinority);
  restart_gateway(1);
  EXPECT_EQ(cluster.get_receiver(2).isolation, Isolation::kNone);
}

}  // namespace
}  // namespace ridgeline
