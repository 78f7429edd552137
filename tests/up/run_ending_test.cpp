#include "testbed/up/run_ending.h"

#include <gtest/gtest.h>

namespace ridgeline {
namespace {

constexpr Duration kPhaseStart = 100s;

TEST(RunEnding, WaitsForAHostUntilItHasBeenSilentForTheWholeTimeout) {
  for (const RunPhase phase : {RunPhase::kReadingBack, RunPhase::kCollecting}) {
    // The phase has lasted longer than the timeout, and the host's silence longer than that of a lost host.
    const Duration status_time = kPhaseStart + 30s;
    EXPECT_TRUE(is_host_awaited(status_time + 3s, phase, kPhaseStart, {}, status_time));
    EXPECT_TRUE(is_host_awaited(status_time + 20s, phase, kPhaseStart, {}, status_time));
    EXPECT_FALSE(is_host_awaited(status_time + 21s, phase, kPhaseStart, {}, status_time));
  }
}

TEST(RunEnding, GivesAHostThatWasLostEarlierTheWholeTimeoutToRejoin) {
  EXPECT_TRUE(is_host_awaited(kPhaseStart + 20s, RunPhase::kCollecting, kPhaseStart, {}, /*status_time=*/10s));
  EXPECT_FALSE(is_host_awaited(kPhaseStart + 21s, RunPhase::kCollecting, kPhaseStart, {}, /*status_time=*/10s));
}

TEST(RunEnding, DoesNotWaitForAHostThatHasFinishedThePhase) {
  HostStatus status;
  status.is_read_back_finished = true;
  EXPECT_FALSE(is_host_awaited(kPhaseStart, RunPhase::kReadingBack, kPhaseStart, status, kPhaseStart));
  EXPECT_TRUE(is_host_awaited(kPhaseStart, RunPhase::kCollecting, kPhaseStart, status, kPhaseStart));
  status.is_collected = true;
  EXPECT_FALSE(is_host_awaited(kPhaseStart, RunPhase::kCollecting, kPhaseStart, status, kPhaseStart));
}

// Returns how long settling takes if a block is saved every 500 ms for `saving_duration`.
Duration measure_settling(Duration saving_duration) {
  SettlingDetector detector;
  Duration elapsed{};
  while (!detector.poll(kPhaseStart + elapsed, static_cast<double>(std::min(elapsed, saving_duration) / 500ms)))
    elapsed += 100ms;
  return elapsed;
}

TEST(RunEnding, SettlesOnceSavingHasStoppedAndInBoundedTime) {
  EXPECT_EQ(measure_settling(0s), 1s);
  EXPECT_EQ(measure_settling(7s), 8s);
  EXPECT_EQ(measure_settling(1h), 30s);
}

}  // namespace
}  // namespace ridgeline
