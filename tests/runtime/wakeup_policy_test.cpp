#include "runtime/wakeup_policy.h"

#include <gtest/gtest.h>

namespace ridgeline {
namespace {

// Returns the resulting sleep.
Duration add_samples(WakeupPolicy& policy, Duration lateness, int sample_count = 100) {
  for (int index = 0; index < sample_count; ++index) policy.add_lateness(lateness);
  return policy.get_min_sleep(0us);
}

TEST(WakeupPolicyTest, TheSleepFollowsTheLatenessUpAndDown) {
  WakeupPolicy policy;
  EXPECT_EQ(add_samples(policy, 800us), 0us);
  EXPECT_NEAR(to_milliseconds(add_samples(policy, 2ms)), 4, 1);
  EXPECT_EQ(add_samples(policy, 100ms), 8ms);
  EXPECT_EQ(add_samples(policy, 100us), 0us);
}

TEST(WakeupPolicyTest, APunctualNodeSleepsLongerOnARouteThatIsShortOfCpuTime) {
  const WakeupPolicy policy;
  EXPECT_EQ(policy.get_min_sleep(10ms), 0us);
  EXPECT_EQ(policy.get_min_sleep(70ms), 10ms);
  EXPECT_EQ(policy.get_min_sleep(250ms), 16ms);
}

TEST(WakeupPolicyTest, DoesNotSleepForStealTimeThatDelaysHalfOfTheWakeUps) {
  WakeupPolicy policy;
  for (int index = 0; index < 100; ++index) {
    EXPECT_EQ(add_samples(policy, 8ms, 3), 0us);
    add_samples(policy, 300us, 3);
  }
  EXPECT_EQ(policy.get_tick_interval(), 2ms);
}

TEST(WakeupPolicyTest, IgnoresAPauseOfTheProcess) {
  WakeupPolicy policy;
  EXPECT_EQ(add_samples(policy, 10s, 1), 0us);
  EXPECT_EQ(policy.get_tick_interval(), 1ms);
}

TEST(WakeupPolicyTest, TheTickIsShortWhileTimersArePunctualUnlessItIsFixed) {
  WakeupPolicy policy;
  WakeupPolicy fixed_policy(3ms);
  for (const auto& [lateness, tick_interval] : {std::pair{100us, 1ms}, {800us, 2ms}, {100us, 1ms}}) {
    add_samples(policy, lateness);
    add_samples(fixed_policy, lateness);
    EXPECT_EQ(policy.get_tick_interval(), tick_interval);
    EXPECT_EQ(fixed_policy.get_tick_interval(), 3ms);
  }
}

TEST(WakeupPolicyTest, PollsOnlyWhileMostInputFollowsWithinThePollInterval) {
  WakeupPolicy policy;
  MonotonicTime now{1000s};
  const auto count_polls = [&](std::initializer_list<Duration> gaps) {
    int poll_count = 0;
    for (int round = -20; round < 20; ++round) {
      for (const Duration gap : gaps) poll_count += policy.record_input(now += gap, 1ms) && round >= 0 ? 1 : 0;
    }
    return poll_count;
  };
  // An aggregate, and the ack of its forwarding.
  EXPECT_EQ(count_polls({28ms, 5ms}), 0);
  EXPECT_EQ(count_polls({1100us}), 20);
  EXPECT_EQ(count_polls({30ms, 200us, 200us, 200us}), 80);
  EXPECT_EQ(count_polls({3ms}), 0);
}

}  // namespace
}  // namespace ridgeline
