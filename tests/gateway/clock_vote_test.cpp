#include "gateway/test_cluster.h"

namespace ridgeline {
namespace {

TEST(ClockVote, ThatWaitedInTheGatewaysSocketDoesNotMoveItsTime) {
  TestCluster cluster{1};
  cluster.run_for(2s);
  // Each pause starts at another phase of the ping interval, so that some start with a pong in transit.
  for (Duration phase{}; phase < 120ms; phase += 1ms) {
    cluster.run_for(200ms + phase);
    cluster.get_status(0).is_running = false;
    cluster.run_for(400ms);
    cluster.get_status(0).is_running = true;
    cluster.run_for(10ms);
    ASSERT_NEAR(get_metric(cluster.get_gateway(0), "clock_error_seconds"), 0, 0.1);
  }
}

}  // namespace
}  // namespace ridgeline
