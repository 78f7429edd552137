#include "client/overload_policy.h"

#include <gtest/gtest.h>

namespace ridgeline {
namespace {

TEST(OverloadPolicyTest, NeedsTwoIncidentsAndDoublesTheDelayAfterAFailedRetry) {
  OverloadPolicy policy;
  for (const Duration time : {0ms, 900ms, 20'000ms}) {
    policy.record_overload(MonotonicTime{time});
    EXPECT_FALSE(policy.is_overloaded(MonotonicTime{time}));
  }
  policy.record_overload(MonotonicTime{22s});
  EXPECT_TRUE(policy.is_overloaded(MonotonicTime{51s}));
  EXPECT_FALSE(policy.is_overloaded(MonotonicTime{52s}));
  for (const Duration time : {54s, 56s}) policy.record_overload(MonotonicTime{time});
  EXPECT_TRUE(policy.is_overloaded(MonotonicTime{115s}));
  EXPECT_FALSE(policy.is_overloaded(MonotonicTime{116s}));
}

TEST(OverloadPolicyTest, ReturnsToTheMainStreamWhileTheSubstreamDoesNotArrive) {
  OverloadPolicy policy;
  for (const Duration time : {0s, 2s}) policy.record_overload(MonotonicTime{time});
  policy.restart_substream_timeout(MonotonicTime{6s});
  EXPECT_TRUE(policy.should_use_substream(MonotonicTime{20s}));
  for (Duration time = 21s; time < 32s; time += 1s) {
    policy.record_overload(MonotonicTime{time});
    EXPECT_FALSE(policy.should_use_substream(MonotonicTime{time}));
  }
  for (const Duration time : {32s, 33s}) policy.record_overload(MonotonicTime{time});
  EXPECT_TRUE(policy.should_use_substream(MonotonicTime{33s}));
}

TEST(OverloadPolicyTest, WaitsForALongGopOfAKnownSubstreamAndUsesAnUnknownOneOnceItArrives) {
  for (const bool has_substream : {true, false}) {
    OverloadPolicy policy(has_substream);
    for (const Duration time : {0s, 2s}) policy.record_overload(MonotonicTime{time});
    EXPECT_EQ(policy.should_use_substream(MonotonicTime{14s}), has_substream);
    EXPECT_FALSE(policy.should_use_substream(MonotonicTime{20s}));
    policy.restart_substream_timeout(MonotonicTime{21s});
    EXPECT_TRUE(policy.should_use_substream(MonotonicTime{21s}));
  }
}

TEST(OverloadPolicyTest, KeepsRequestingAnAbsentSubstreamUntilItArrives) {
  OverloadPolicy policy(/*has_substream=*/false);
  EXPECT_FALSE(policy.should_request_substream(MonotonicTime{0s}));
  for (const Duration time : {0s, 2s}) policy.record_overload(MonotonicTime{time});
  EXPECT_TRUE(policy.should_request_substream(MonotonicTime{2s}));
  EXPECT_TRUE(policy.should_request_substream(MonotonicTime{40s}));
  policy.restart_substream_timeout(MonotonicTime{41s});
  EXPECT_FALSE(policy.should_request_substream(MonotonicTime{41s}));
}

}  // namespace
}  // namespace ridgeline
