#include "mesh/standing_queue.h"

#include <gtest/gtest.h>

namespace ridgeline {
namespace {

TEST(StandingQueueTest, CountsOnlyADelayThatLastsWhileTheQueueIsServed) {
  StandingQueue queue;
  MonotonicTime now{100s};
  const auto run_for = [&](Duration duration, Duration delay, bool is_served) {
    for (const MonotonicTime end_time = now + duration; now < end_time; now += 5ms)
      queue.add_sample(now, delay, is_served);
    return queue.get_delay();
  };
  EXPECT_EQ(run_for(1s, 0ms, true), 0ms);
  EXPECT_EQ(run_for(2s, 900ms, false), 0ms);
  EXPECT_EQ(run_for(50ms, 900ms, true), 0ms);
  EXPECT_EQ(run_for(300ms, 400ms, true), 400ms);
  EXPECT_EQ(run_for(5ms, 0ms, true), 0ms);
}

}  // namespace
}  // namespace ridgeline
