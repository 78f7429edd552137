#include "testbed/model/steal_model.h"

#include <gtest/gtest.h>

namespace ridgeline {
namespace {

TEST(StealModel, StallsForItsShareOfTheTimeInBurstsOfTheGivenLengths) {
  StealModel model(1, {Role::kGateway, 0});
  const StealSettings settings{0.4, {50ms, 500ms}};
  Duration stalled_time{};
  Duration now{};
  while (now < 2000s) {
    const Duration end_time = model.find_stall_end(now, settings);
    if (end_time <= now) {
      now += 1ms;
      continue;
    }
    ASSERT_GE(end_time - now, 49ms);
    ASSERT_LE(end_time - now, 500ms);
    stalled_time += end_time - now;
    now = end_time;
  }
  EXPECT_NEAR(to_seconds(stalled_time) / to_seconds(now), 0.4, 0.02);
  EXPECT_LT(model.find_stall_end(now, {}), now);
}

}  // namespace
}  // namespace ridgeline
