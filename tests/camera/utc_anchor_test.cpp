#include "camera/utc_anchor.h"

#include <gtest/gtest.h>

#include "core/random.h"

namespace ridgeline {
namespace {

class UtcAnchorTest : public testing::Test {
 protected:
  // Gateway 0 answers every 500 ms and gateway 1 every 5 s, unless its error is empty. Returns the largest date error.
  Duration run_for(Duration duration, std::optional<Duration> primary_error, std::optional<Duration> standby_error) {
    Duration max_error{};
    for (int index = 0; index < duration / 500ms; ++index) {
      now += 500ms;
      if (primary_error) add_sample(0, *primary_error);
      if (standby_error && index % 10 == 0) add_sample(1, *standby_error);
      max_error = std::max(max_error, get_error());
    }
    return max_error;
  }
  void add_sample(GatewayId gateway, Duration error, bool is_confirmed = true) {
    anchor.add_sample(now, gateway, get_true_utc() + error - from_seconds(random.draw_uniform(0, 0.1)), is_confirmed);
  }
  // The camera's clock is 100 ppm slow.
  [[nodiscard]] UtcTime get_true_utc() const {
    return UtcTime{1'800'000'000s} + now.time_since_epoch() + now.time_since_epoch() / 10'000;
  }
  [[nodiscard]] Duration get_error() const { return std::chrono::abs(anchor.convert(now) - get_true_utc()); }

  Random random{220760};
  UtcAnchor anchor;
  MonotonicTime now{100s};
};

TEST_F(UtcAnchorTest, FollowsDriftAndIgnoresABriefStep) {
  EXPECT_LT(run_for(6h, 0s, 0s), 200ms);
  EXPECT_LT(run_for(55s, 1h, 1h), 200ms);
}

TEST_F(UtcAnchorTest, IsNotPulledByAWrongPrimaryWhileTheStandbyIsRight) {
  run_for(10s, 0s, 0s);
  EXPECT_LT(run_for(6h, 1h, 0s), 1s);
}

TEST_F(UtcAnchorTest, IgnoresAWrongClockAtTheEndOfAnOutage) {
  run_for(100s, 0s, 0s);
  run_for(100s, 1h, 0s);
  run_for(10min, std::nullopt, std::nullopt);
  EXPECT_LT(run_for(100s, 1h, 0s), 300ms);
}

TEST_F(UtcAnchorTest, StepsAsSoonAsTheWrongGatewayIsCorrectedToASteadyOne) {
  run_for(100s, -1h, 0s);
  EXPECT_GT(get_error(), 59min);
  run_for(500ms, 0s, 0s);
  EXPECT_LT(get_error(), 200ms);
}

TEST_F(UtcAnchorTest, PrefersATimeThatTheWiredMajorityHasConfirmed) {
  add_sample(0, 2h, false);
  add_sample(1, 0s);
  EXPECT_LT(get_error(), 200ms);
  for (int count = 0; count < 1000; ++count) {
    now += 500ms;
    add_sample(0, 2h, false);
  }
  EXPECT_LT(get_error(), 200ms);
}

TEST_F(UtcAnchorTest, FirstConfirmedTimeCorrectsAnErrorOfOverHalfASecond) {
  add_sample(0, 900ms, false);
  EXPECT_LT(run_for(1s, 0s, std::nullopt), 200ms);
}

TEST_F(UtcAnchorTest, CorrectsTheDriftOfAnOutageAtOnce) {
  run_for(10s, 0s, 0s);
  now += 4h;
  ASSERT_GT(get_error(), 1s);
  EXPECT_LT(run_for(1s, 0s, 0s), 200ms);
}

TEST_F(UtcAnchorTest, UnconfirmedTimeCorrectsOnlyDriftAndYieldsToAConfirmedOne) {
  run_for(10s, 0s, 0s);
  EXPECT_FALSE(anchor.correct_drift(now, get_true_utc(), 0s));
  now += 4h;
  EXPECT_FALSE(anchor.correct_drift(now, get_true_utc() + 1h, 0s));
  EXPECT_TRUE(anchor.correct_drift(now, get_true_utc() + 1s, 0s));
  EXPECT_LT(run_for(1s, 0s, std::nullopt), 200ms);
}

TEST_F(UtcAnchorTest, SlewsByAtMostAThousandthWithTwoGateways) {
  run_for(10s, 0s, 0s);
  const UtcTime previous_origin = anchor.convert({});
  run_for(100s, 400ms, 400ms);
  EXPECT_GT(anchor.convert({}) - previous_origin, 50ms);
  EXPECT_LE(anchor.convert({}) - previous_origin, 100ms);
}

TEST_F(UtcAnchorTest, IsNotPulledByFeedbackThatMayHaveBeenDelayed) {
  run_for(10s, 0s, std::nullopt);
  for (int count = 0; count < 4000; ++count) {
    now += 500ms;
    anchor.add_sample(now, 0, get_true_utc() - 1500ms, true, 2200ms);
  }
  EXPECT_LT(get_error(), 400ms);
}

TEST_F(UtcAnchorTest, StepsOnceTheOnlyGatewayHasKeptItsNewTime) {
  run_for(100s, 3s, std::nullopt);
  run_for(61s, 0s, std::nullopt);
  EXPECT_LT(get_error(), 200ms);
}

}  // namespace
}  // namespace ridgeline
