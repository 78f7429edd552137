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

}  // namespace
}  // namespace ridgeline
