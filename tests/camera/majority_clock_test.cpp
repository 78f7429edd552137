#include "gateway/radio/majority_clock.h"

#include <gtest/gtest.h>

namespace ridgeline {
namespace {

constexpr Duration kTrueOffset = 1'800'000'000s;

struct WrongClock final : WallClock {
  [[nodiscard]] UtcTime get_utc(MonotonicTime now) const override {
    return UtcTime{now.time_since_epoch() + kTrueOffset + error};
  }
  Duration error{};
};

class MajorityClockTest : public testing::Test {
 protected:
  // `errors` are those of the other nodes that are reachable. Returns the clock's error.
  Duration run_for(Duration duration, const std::vector<Duration>& errors) {
    for (const MonotonicTime end_time = now + duration; now < end_time; now += 50ms) {
      for (std::uint32_t index = 0; index < errors.size(); ++index) {
        clock.add_vote({Role::kArchive, index}, now, UtcTime{now.time_since_epoch() + kTrueOffset + errors[index]});
      }
      clock.count_votes(now, can_save);
    }
    return clock.get_utc(now).time_since_epoch() - now.time_since_epoch() - kTrueOffset;
  }

  double get_metric(std::string_view expected_name) {
    std::optional<double> result;
    clock.visit_metrics([&](std::string_view name, double value) { result = name == expected_name ? value : result; });
    return result.value();
  }

  MonotonicTime now{100s};
  bool can_save = false;
  WrongClock own_clock;
  MajorityClock clock{own_clock, 5};
};

TEST_F(MajorityClockTest, OutvotesTwoWrongClocksFromTheStartAndReportsThem) {
  own_clock.error = 2h;
  EXPECT_EQ(run_for(50ms, {2h, 0s, 0s, 0s}), 0s);
  EXPECT_TRUE(clock.is_confirmed());
  EXPECT_EQ(get_metric("clock_error_seconds"), 7200);
  EXPECT_EQ(get_metric("clock_disagreeing_nodes"), 2);
}

TEST_F(MajorityClockTest, KeepsTheConfirmedTimeWhileOnlyAWrongMinorityIsReachable) {
  run_for(1s, {0s, 0s, 0s, 0s});
  own_clock.error = -40s;
  EXPECT_EQ(run_for(10min, {-40s}), 0s);
  EXPECT_EQ(run_for(10min, {}), 0s);
}

TEST_F(MajorityClockTest, IsUnconfirmedWithoutAMajorityAndThenFollowsItAtOnce) {
  own_clock.error = 2h;
  EXPECT_EQ(run_for(10s, {0s}), 2h);
  EXPECT_FALSE(clock.is_confirmed());
  EXPECT_EQ(run_for(50ms, {0s, 0s, 0s}), 0s);
}

TEST_F(MajorityClockTest, IsDisputedInATieUntilAMissingNodeVotes) {
  can_save = true;
  own_clock.error = -1h;
  EXPECT_EQ(run_for(50s, {-1h, 0s, 0s}), -1h);
  EXPECT_TRUE(clock.is_disputed());
  EXPECT_EQ(run_for(50ms, {-1h, 0s, 0s, 0s}), 0s);
  EXPECT_FALSE(clock.is_disputed());
  run_for(5s, {-1h, 0s, 0s});
  EXPECT_FALSE(clock.is_disputed());
}

TEST_F(MajorityClockTest, IsDisputedInATieOnlyUntilTheTimeoutWhichStartsOnceItCanSave) {
  own_clock.error = -1h;
  run_for(2min, {0s});
  can_save = true;
  run_for(MajorityClock::kTieTimeout, {-1h, 0s, 0s});
  EXPECT_TRUE(clock.is_disputed());
  run_for(50ms, {-1h, 0s, 0s});
  EXPECT_FALSE(clock.is_disputed());
}

TEST_F(MajorityClockTest, IsNotDisputedWithoutATieOrAMissingNode) {
  can_save = true;
  own_clock.error = -1h;
  EXPECT_EQ(run_for(1s, {0s, 0s}), 0s);
  EXPECT_FALSE(clock.is_disputed());
  run_for(1s, {0s, 0s, -1h, 1h});
  EXPECT_FALSE(clock.is_disputed());
}

TEST_F(MajorityClockTest, IsNotCurrentAfterALongHoldoverUntilItHasFollowedTheMajority) {
  run_for(1s, {0s, 0s, 0s, 0s});
  run_for(40min, {});
  EXPECT_TRUE(clock.is_current());
  run_for(3min, {});
  EXPECT_FALSE(clock.is_current());
  EXPECT_EQ(run_for(1s, {2s, 2s, 2s}), 0s);
  EXPECT_FALSE(clock.is_current());
  EXPECT_EQ(run_for(2s, {2s, 2s, 2s}), 2s);
  EXPECT_TRUE(clock.is_current());
}

TEST_F(MajorityClockTest, FollowsMostOfTheReachableClocksAfterALongHoldoverOnlyIfItSaves) {
  run_for(1s, {0s, 0s, 0s, 0s});
  own_clock.error = 1h;
  can_save = true;
  EXPECT_EQ(run_for(10s, {2s, 2s}), 0s);
  EXPECT_EQ(run_for(43min, {}), 0s);
  EXPECT_EQ(run_for(10s, {1h, 2s, 2s}), 0s);
  can_save = false;
  run_for(3s, {});
  EXPECT_EQ(run_for(10s, {2s, 2s}), 0s);
  EXPECT_FALSE(clock.is_disputed());
  can_save = true;
  EXPECT_EQ(run_for(1s, {2s, 2s}), 0s);
  EXPECT_TRUE(clock.is_disputed());
  EXPECT_EQ(run_for(2s, {2s, 2s}), 2s);
  EXPECT_FALSE(clock.is_disputed());
  EXPECT_FALSE(clock.is_current());
}

TEST_F(MajorityClockTest, StepsOnlyWithAMajorityThatPersists) {
  run_for(1s, {0s, 0s, 0s, 0s});
  EXPECT_EQ(run_for(1s, {-5s, -5s, -5s, -5s}), 0s);
  run_for(1s, {0s, 0s, 0s, 0s});
  EXPECT_EQ(run_for(1500ms, {1h, 1h, 1h, 0s}), 0s);
  EXPECT_EQ(run_for(1s, {1h, 1h, 1h, 0s}), 1h);
}

TEST_F(MajorityClockTest, IsNotPulledByVotesThatWaitedInAQueue) {
  for (const Duration delay : {1700ms, 900ms, 0ms, 900ms, 1700ms}) {
    for (const MonotonicTime end_time = now + 10s; now < end_time; now += 50ms) {
      for (std::uint32_t index = 0; index < 3; ++index) {
        clock.add_vote({Role::kArchive, index}, now, own_clock.get_utc(now - delay), delay + 1ms);
      }
      clock.count_votes(now);
      ASSERT_EQ(clock.get_utc(now), own_clock.get_utc(now));
    }
  }
  EXPECT_TRUE(clock.is_confirmed());
}

TEST_F(MajorityClockTest, IsNotPulledByAClockThatDriftsAway) {
  for (Duration error{}; error < 5s; error += 10ms) {
    own_clock.error = error;
    ASSERT_EQ(run_for(100ms, {0s, 0s, 0s, 0s}), 0s);
  }
}

}  // namespace
}  // namespace ridgeline
