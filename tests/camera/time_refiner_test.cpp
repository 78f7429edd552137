#include "camera/time_refiner.h"

#include <gtest/gtest.h>

#include "camera/utc_anchor.h"

namespace ridgeline {
namespace {

class TimeRefinerTest : public testing::Test {
 protected:
  using ErrorRange = std::pair<Duration, Duration>;

  // Adds a sample after `delay`. Both ranges are relative to the true time.
  std::optional<ErrorRange> add_sample(Duration delay, ErrorRange errors, bool is_confirmed = true) {
    now += delay;
    const UtcTime utc{now.time_since_epoch() + 1'800'000'000s};
    const auto time = refiner.add_sample(now, {utc + errors.first, errors.second - errors.first}, is_confirmed);
    if (!time) return std::nullopt;
    return ErrorRange{time->utc - utc, time->utc - utc + time->uncertainty};
  }

  MonotonicTime now{100s};
  TimeRefiner refiner;
};

TEST_F(TimeRefinerTest, TimeoutKeepsThePrecisionOfEarlierSamples) {
  EXPECT_FALSE(add_sample(0s, {-400ms, 400ms}));
  EXPECT_FALSE(add_sample(5s, {-350ms, 850ms}));
  EXPECT_TRUE(refiner.is_waiting(now + 6s));
  EXPECT_FALSE(refiner.is_waiting(now + 15s));
  EXPECT_EQ(add_sample(6s, {-400ms, 850ms}), ErrorRange(-350ms, 400ms));
  EXPECT_FALSE(refiner.is_waiting(now));
  EXPECT_FALSE(add_sample(1s, {-400ms, 400ms}));
}

// Each way takes 700 ms.
TEST_F(TimeRefinerTest, LeavesUnderASecondOfDriftIfEveryExchangeIsSlow) {
  const auto get_utc = [&] { return UtcTime{now.time_since_epoch() + 1'800'000'000s}; };
  UtcAnchor anchor;
  anchor.add_sample(now, 0, get_utc() + 1150ms, /*is_confirmed=*/true);
  now += 4h;
  ASSERT_FALSE(add_sample(0s, {-700ms, 700ms}));
  const ErrorRange errors = add_sample(TimeRefiner::kTimeout, {-700ms, 700ms}).value_or(ErrorRange{});
  anchor.add_sample(now, 0, get_utc() + errors.first, /*is_confirmed=*/true, errors.second - errors.first);
  EXPECT_EQ(anchor.limit_error(now, get_utc() + errors.first, errors.second - errors.first), 700ms);
  EXPECT_EQ(anchor.convert(now), get_utc());
}

TEST_F(TimeRefinerTest, PreciseIntersectionEndsTheWait) {
  EXPECT_FALSE(add_sample(0s, {-3s, 100ms}));
  EXPECT_EQ(add_sample(1s, {-100ms, 600ms}), ErrorRange(-100ms, 100ms));
}

TEST_F(TimeRefinerTest, DiscardsSamplesOfAnotherClockOrOutage) {
  EXPECT_FALSE(add_sample(0s, {300ms, 900ms}, /*is_confirmed=*/false));
  EXPECT_FALSE(add_sample(1s, {-400ms, 400ms}));
  EXPECT_FALSE(add_sample(1s, {2s, 3s}));
  EXPECT_FALSE(add_sample(1h, {2900ms, 3900ms}));
  EXPECT_EQ(add_sample(10s, {2800ms, 4s}), ErrorRange(2900ms, 3900ms));
}

}  // namespace
}  // namespace ridgeline
