#include "allocation/camera_allocation.h"

#include <gtest/gtest.h>

#include <cmath>

#include "allocation/mesh_capacity_estimator.h"
#include "support/known_bug.h"

namespace ridgeline {
namespace {

constexpr CameraAllocation::Inputs kStandingQueue{.live_delay = 1s, .total_delay = 1s};

class CameraAllocationTest : public testing::Test {
 protected:
  // The archive saves `saved_share` of the backfill at once.
  Allocation run_for(Duration duration, CameraAllocation::Inputs inputs, double saved_share = 1) {
    inputs.main_bytes_per_second = 200'000;
    inputs.is_backfilling = true;
    for (const MonotonicTime end_time = now + duration; now < end_time; now += 100ms) {
      allocation.update(now, inputs);
      allocation.record_saved_bytes(std::llround(saved_share * allocation.get().backfill_bytes_per_second / 10));
    }
    return allocation.get();
  }

  MonotonicTime now{100s};
  CameraAllocation allocation{/*is_gateway_in_control=*/true};
};

TEST_F(CameraAllocationTest, WaitsWithoutAStandingQueueCostNoShare) {
  EXPECT_EQ(run_for(20s, {.total_delay = 1s, .own_delay = 1500ms}).main_share, 1);
}

TEST_F(CameraAllocationTest, AStandingQueueLowersTheShareUntilItIsGone) {
  EXPECT_LT(run_for(5s, kStandingQueue).main_share, 0.5);
  EXPECT_EQ(run_for(4s, {}).main_share, 1);
}

TEST_F(CameraAllocationTest, AWatchedCameraYieldsOnlyIfItsOwnBlocksWait) {
  EXPECT_EQ(run_for(5s, {.live_delay = 1s, .total_delay = 1s, .own_delay = 100ms, .watcher_count = 1}).main_share, 1);
  EXPECT_LT(run_for(5s, {.live_delay = 1s, .total_delay = 1s, .own_delay = 1200ms, .watcher_count = 1}).main_share,
            0.5);
}

TEST_F(CameraAllocationTest, NoCameraIsSparedAWaitForTheCpu) {
  EXPECT_EQ(
      run_for(100ms, {.cpu_delay = 200ms, .total_delay = 200ms, .own_wait = 1200ms, .watcher_count = 255}).main_share,
      0);
}

TEST_F(CameraAllocationTest, CpuWaitsWithoutABacklogCostNoShare) {
  const Allocation result = run_for(10s, {.cpu_delay = 200ms, .total_delay = 5ms, .own_wait = 2s});
  EXPECT_EQ(result.main_share, 1);
  EXPECT_EQ(allocation.get_spare_share(), 0);
}

// Measured on a full host, whose frames took 0.5 s at the median.
TEST_F(CameraAllocationTest, ReportsNoOverloadForCpuWaitsThatMeetTheDeadline) {
  allocation.set_grant(now, {});
  EXPECT_EQ(run_for(2s, {.cpu_delay = 70ms, .total_delay = 38ms, .own_delay = 900ms, .own_wait = 1400ms}).main_share,
            1);
  EXPECT_LT(allocation.get_queue_delay(), kTargetQueueDelay);
}

TEST_F(CameraAllocationTest, APauseOfTheRelaysHostCostsNoShare) {
  EXPECT_EQ(run_for(200ms, {.cpu_delay = 200ms, .own_delay = 200ms, .own_wait = 500ms}).main_share, 1);
  EXPECT_EQ(run_for(200ms, {.own_delay = 300ms}).main_share, 1);
}

TEST_F(CameraAllocationTest, ReportsAWaitForTheCpuOnlyIfItRaisesThePrice) {
  run_for(1s, {.cpu_delay = 60ms, .total_delay = 1ms});
  EXPECT_LT(allocation.get_queue_delay(), 20ms);
  run_for(1s, {.cpu_delay = 60ms, .total_delay = 100ms});
  EXPECT_GT(allocation.get_queue_delay(), 2 * kTargetQueueDelay);
}

TEST_F(CameraAllocationTest, TheDrainingBacklogOfAFadeCostsNoShare) {
  allocation.set_grant(now, {});
  for (Duration delay = 200ms; delay <= 1s; delay += 200ms) run_for(100ms, {.total_delay = delay});
  run_for(500ms, {.total_delay = 1s});
  for (Duration delay = 850ms; delay > 0ms; delay -= 150ms)
    EXPECT_EQ(run_for(100ms, {.live_delay = delay, .total_delay = delay}).main_share, 1);
}

TEST_F(CameraAllocationTest, ReportsTheWholeRoutesDelayIfAQueueStandsNowAndThen) {
  run_for(100ms, {.live_delay = 50ms, .total_delay = 300ms});
  run_for(1s, {.total_delay = 300ms});
  EXPECT_NEAR(to_milliseconds(allocation.get_queue_delay()), 300, 1);
}

TEST_F(CameraAllocationTest, AGrantExpires) {
  allocation.set_grant(now, {.shortage = 1});
  EXPECT_LT(run_for(2s, {}).main_share, 0.5);
  EXPECT_EQ(run_for(2s, {}).main_share, 1);
}

TEST_F(CameraAllocationTest, PacedBlocksReportNoStandingDelayAboveTheTotalDelay) {
  run_for(1s, {.live_delay = 200ms, .total_delay = 0ms, .is_paced = true});
  EXPECT_EQ(allocation.get_queue_delay(), 0us);
}

TEST_F(CameraAllocationTest, BackfillExceedsTheBitrateOnlyWhileItIsSaved) {
  EXPECT_LE(run_for(20s, {}, /*saved_share=*/0).backfill_bytes_per_second, 100'000);
  EXPECT_GT(run_for(15s, {}).backfill_bytes_per_second, 2'000'000);
}

TEST_F(CameraAllocationTest, BackfillPausesInAShortageAndThenHasItsFloor) {
  EXPECT_EQ(run_for(5s, kStandingQueue).backfill_bytes_per_second, 0);
  EXPECT_EQ(run_for(10s, kStandingQueue).backfill_bytes_per_second, 1000);
  EXPECT_GT(run_for(6s, {}).backfill_bytes_per_second, 50'000);
}

TEST_F(CameraAllocationTest, AWatchedCamerasBackfillYieldsToTheOthersShortage) {
  run_for(5s, {.watcher_count = 1});
  allocation.set_grant(now, {.shortage = 1});
  const Allocation result = run_for(1s, {.watcher_count = 1});
  EXPECT_EQ(result.main_share, 1);
  EXPECT_EQ(result.backfill_bytes_per_second, 0);
}

TEST_F(CameraAllocationTest, EveryDelayLowersTheSpareShare) {
  for (const CameraAllocation::Inputs& inputs : {CameraAllocation::Inputs{.live_delay = 50ms, .total_delay = 50ms},
                                                 {.backfill_delay = 100ms},
                                                 {.cpu_delay = 10ms}}) {
    run_for(60s, {});
    EXPECT_GT(allocation.get_spare_share(), 0.99);
    run_for(20s, inputs);
    EXPECT_LT(allocation.get_spare_share(), 0.7);
  }
}

// A keyframe's block can be as large as one second of video. The checker expects a saved block within 15 s.
TEST(BackfillRateControllerTest, SendsAKeyframeBlockWithin15SecondsOfAShortageOnAFullRoute) {
  constexpr double kMainBytesPerSecond = 135'000;
  constexpr double kStepSeconds = 0.05;
  BackfillRateController controller;
  double size_bytes = 0;
  for (int step = 0; step * kStepSeconds < 15; ++step) {
    size_bytes += kStepSeconds * controller.update_rate(kStepSeconds, {.live_delay = 250ms,
                                                                       .total_delay = 250ms,
                                                                       .main_bytes_per_second = kMainBytesPerSecond,
                                                                       .is_backfilling = true});
  }
  ASSERT_GT(size_bytes, kMainBytesPerSecond / 2);
  EXPECT_KNOWN_BUG(530, size_bytes >= kMainBytesPerSecond);
}

}  // namespace
}  // namespace ridgeline
