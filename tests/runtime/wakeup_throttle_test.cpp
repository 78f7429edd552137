#include "runtime/wakeup_throttle.h"

#include <gtest/gtest.h>

namespace ridgeline {
namespace {

Duration add_samples(WakeupThrottle& throttle, Duration lateness, int sample_count = 100) {
  for (int index = 0; index < sample_count; ++index) throttle.add_sample(lateness);
  return throttle.get_min_sleep(0us);
}

TEST(WakeupThrottleTest, TheSleepFollowsTheLatenessUpAndDown) {
  WakeupThrottle throttle;
  EXPECT_EQ(add_samples(throttle, 800us), 0us);
  EXPECT_NEAR(to_milliseconds(add_samples(throttle, 2ms)), 4, 1);
  EXPECT_EQ(add_samples(throttle, 100ms), 8ms);
  EXPECT_EQ(add_samples(throttle, 100us), 0us);
}

TEST(WakeupThrottleTest, APunctualNodeSleepsLongerOnARouteThatIsShortOfCpuTime) {
  const WakeupThrottle throttle;
  EXPECT_EQ(throttle.get_min_sleep(10ms), 0us);
  EXPECT_EQ(throttle.get_min_sleep(70ms), 10ms);
  EXPECT_EQ(throttle.get_min_sleep(250ms), 16ms);
}

TEST(WakeupThrottleTest, IgnoresStealTimeThatDelaysHalfOfTheWakeUps) {
  WakeupThrottle throttle;
  for (int index = 0; index < 100; ++index) {
    EXPECT_EQ(add_samples(throttle, 8ms, 3), 0us);
    add_samples(throttle, 300us, 3);
  }
}

TEST(WakeupThrottleTest, IgnoresAPauseOfTheProcess) {
  WakeupThrottle throttle;
  EXPECT_EQ(add_samples(throttle, 10s, 1), 0us);
}

}  // namespace
}  // namespace ridgeline
