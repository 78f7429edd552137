#include "media/backlog_estimator.h"

#include <gtest/gtest.h>

namespace ridgeline {
namespace {

TEST(BacklogEstimatorTest, BackdatesTheBurstAfterAStall) {
  BacklogEstimator estimator;
  EXPECT_EQ(estimator.estimate_delay(60ms, 40ms), 0s);
  EXPECT_EQ(estimator.estimate_delay(3040ms, 40ms), 3s);
  for (Duration expected = 2960ms; expected >= 0s; expected -= 40ms) {
    EXPECT_EQ(estimator.estimate_delay(0s, 40ms), expected);
  }
  EXPECT_EQ(estimator.estimate_delay(40ms, 40ms), 0s);
}

TEST(BacklogEstimatorTest, BackdatesABurstThatTakesSecondsToArrive) {
  BacklogEstimator estimator;
  EXPECT_EQ(estimator.estimate_delay(12040ms, 40ms), 12s);
  for (Duration expected = 11970ms; expected >= 0s; expected -= 30ms) {
    ASSERT_EQ(estimator.estimate_delay(10ms, 40ms), expected);
  }
}

TEST(BacklogEstimatorTest, ForgetsADelayThatNoBurstClears) {
  BacklogEstimator estimator;
  EXPECT_EQ(estimator.estimate_delay(3500ms, 500ms), 3s);
  EXPECT_EQ(estimator.estimate_delay(500ms, 500ms), 3s);
  EXPECT_EQ(estimator.estimate_delay(500ms, 500ms), 0s);
}

TEST(BacklogEstimatorTest, DoesNotAccumulateTheErrorOfSlowTimestamps) {
  BacklogEstimator estimator;
  for (int index = 0; index < 100; ++index) EXPECT_LE(estimator.estimate_delay(500ms, 40ms), 500ms);
}

}  // namespace
}  // namespace ridgeline
