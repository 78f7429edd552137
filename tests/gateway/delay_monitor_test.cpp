#include "gateway/delay_monitor.h"

#include <gtest/gtest.h>

namespace ridgeline {
namespace {

class DelayMonitorTest : public ::testing::Test {
 protected:
  // Each poll is due after 50 ms, and happens `lateness` later.
  void run_for(Duration duration, const std::vector<DelayMonitor::Connection>& connections, Duration lateness = {}) {
    for (const MonotonicTime end_time = now + duration; now < end_time;) {
      now += 50ms + lateness;
      monitor.poll(now, now - lateness, connections, typical_delay);
    }
  }

  static DelayMonitor::Connection make_peer(Duration delay, double offered_bytes, double acked_bytes) {
    return {.is_peer = true, .queue_delay = delay, .offered_bytes = offered_bytes, .acked_bytes = acked_bytes};
  }

  MonotonicTime now{1h};
  Duration typical_delay{};
  DelayMonitor monitor{{}, /*can_be_relieved=*/true};
};

TEST_F(DelayMonitorTest, LinkIsBlamedOnlyForTheDelayBeyondTheHostsLostTime) {
  const std::vector peers{make_peer(200ms, 1, 1)};
  run_for(5s, peers, 1ms);
  EXPECT_EQ(monitor.get_subscriber_link_delay(), 200ms);
  run_for(5s, peers, 10ms);
  EXPECT_EQ(monitor.get_subscriber_link_delay(), 0ms);
  EXPECT_GT(monitor.discount_lost_time(1s), 600ms);
}

TEST_F(DelayMonitorTest, StarvedFlowCountsByWhatItIsOfferedUnlessItsPeerIsSlow) {
  std::vector peers{make_peer(500ms, 8, 1), make_peer(0ms, 1, 1), make_peer(0ms, 1, 1)};
  run_for(1s, peers);
  EXPECT_EQ(monitor.get_subscriber_link_delay(), 500ms);
  // One connection is no evidence against this gateway.
  EXPECT_EQ(monitor.get_own_delay(), OwnDelay{});
  peers[0].is_remote_slow = true;
  run_for(1s, peers);
  EXPECT_EQ(monitor.get_subscriber_link_delay(), 0ms);
}

TEST_F(DelayMonitorTest, BriefDelayOrOneThatOtherGatewaysShareGivesNoRelief) {
  const std::vector peers{make_peer(500ms, 1, 1), make_peer(500ms, 1, 1)};
  run_for(150ms, peers);
  run_for(50ms, {});
  typical_delay = 200ms;
  run_for(5s, peers);
  EXPECT_EQ(monitor.get_own_delay(), (OwnDelay{.is_slow = true}));
}

TEST_F(DelayMonitorTest, ReliefOutlastsTheDelayAndLongerAfterARecurrence) {
  const std::vector peers{make_peer(350ms, 1, 1), make_peer(350ms, 1, 1)};
  for (const Duration hold_down : {10s, 40s}) {
    run_for(500ms, peers);
    run_for(hold_down - 800ms, {});
    EXPECT_EQ(monitor.get_own_delay(), (OwnDelay{.relief_level = 1}));
    run_for(1s, {});
    EXPECT_EQ(monitor.get_own_delay(), OwnDelay{});
    run_for(1s, {});
  }
}

TEST_F(DelayMonitorTest, LinkThatMakesVideoLateOutranksAnyStallUntilTheHoldDownEnds) {
  const std::vector peers{make_peer(1500ms, 1, 1), make_peer(1500ms, 1, 1)};
  run_for(5s, peers, 5s);
  const int stall_level = monitor.get_own_delay().relief_level;
  run_for(10min, {});
  run_for(500ms, peers);
  run_for(9s, {});
  EXPECT_GT(monitor.get_own_delay().relief_level, stall_level);
  run_for(20s, {});
  EXPECT_EQ(monitor.get_own_delay(), OwnDelay{});
}

}  // namespace
}  // namespace ridgeline
