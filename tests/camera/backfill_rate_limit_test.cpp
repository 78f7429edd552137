#include "camera/backfill_rate_limit.h"

#include <gtest/gtest.h>

namespace ridgeline {
namespace {

constexpr MonotonicTime kDeadline{100s};

TEST(BackfillRateLimitTest, HalvesOnceForAttemptsAtOneRateAndRecoversIfTheirSaveWasOnlyLate) {
  BackfillRateLimit limit;
  for (const std::uint32_t sequence : {0, 1}) limit.record_attempt({{7, sequence}, 200'000, 80'000, kDeadline});
  EXPECT_TRUE(limit.has_pending_attempt());
  limit.expire_attempts(kDeadline);
  EXPECT_FALSE(limit.has_pending_attempt());
  EXPECT_EQ(limit.get_bytes_per_second(), 100'000);
  limit.record_saved({{7, 1}, 1});
  limit.expire_attempts(kDeadline + 1s);
  EXPECT_EQ(limit.get_bytes_per_second(), 220'000);
}

TEST(BackfillRateLimitTest, CreditsASaveToTheLastAttemptOfItsBlock) {
  BackfillRateLimit limit;
  limit.record_attempt({{7, 0}, 200'000, 80'000, kDeadline});
  limit.expire_attempts(kDeadline);
  limit.record_attempt({{7, 0}, 100'000, 80'000, kDeadline + 5s});
  limit.record_saved({{7, 0}, 1});
  EXPECT_EQ(limit.get_bytes_per_second(), 120'000);
}

}  // namespace
}  // namespace ridgeline
