#include "camera/send_scheduler.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "camera/substream_trigger.h"

namespace ridgeline {
namespace {

constexpr Duration kFrameInterval = 100ms;

// A camera whose admitted frames are confirmed at once, unless `is_delivering` is false.
struct ScheduledCamera {
  explicit ScheduledCamera(std::uint64_t seed = 1) : scheduler({}, seed) {}

  // Returns the jobs of the admitted frames.
  std::vector<SendJob> run_gop() {
    std::vector<SendJob> jobs;
    scheduler.start_gop(now);
    for (Duration offset{}; offset < conditions.gop_duration; offset += kFrameInterval, now += kFrameInterval) {
      if (is_delivering) conditions.substream_picture_time = now;
      scheduler.set_conditions(now, conditions);
      const std::optional<SendJob> job = scheduler.admit_main_frame(now, now, offset == 0us);
      if (!job) continue;
      EXPECT_EQ(std::ssize(jobs), offset / kFrameInterval) << "a frame follows one that was shed";
      jobs.push_back(*job);
      if (is_delivering) conditions.picture_time = now + kFrameInterval;
    }
    return jobs;
  }

  // Returns the frame count of the last GOP.
  std::size_t run_gops(int gop_count) {
    for (int index = 1; index < gop_count; ++index) run_gop();
    return run_gop().size();
  }

  SendScheduler scheduler;
  MonotonicTime now{100s};
  SendScheduler::Conditions conditions{.is_connected = true, .has_substream = true, .gop_duration = 2s};
  bool is_delivering = true;
};

TEST(SendSchedulerTest, CamerasTakeEvenTurnsOfWholeGopsAndNotAllAtOnce) {
  constexpr int kCameraCount = 200;
  std::array<int, 20> sender_counts{};
  for (int seed = 0; seed < kCameraCount; ++seed) {
    ScheduledCamera camera(seed);
    camera.conditions.main_share = 0.3;
    int turn_count = 0;
    for (int& sender_count : sender_counts) {
      const std::size_t frame_count = camera.run_gop().size();
      ASSERT_THAT(frame_count, testing::AnyOf(0, 20));
      turn_count += frame_count > 0 ? 1 : 0;
      sender_count += frame_count > 0 ? 1 : 0;
    }
    EXPECT_EQ(turn_count, 6);
  }
  for (const int sender_count : sender_counts) EXPECT_NEAR(sender_count, 0.3 * kCameraCount, 20);
}

TEST(SendSchedulerTest, TakesNoTurnWhileTheSubstreamDoesNotArrive) {
  ScheduledCamera camera;
  camera.conditions.main_share = 0;
  camera.is_delivering = false;
  camera.run_gops(2);
  camera.conditions.main_share = 0.9;
  for (int count = 0; count < 5; ++count) EXPECT_EQ(camera.run_gops(1), 0);
}

TEST(SendSchedulerTest, ALateBlockEndsTheGopOnlyInOverload) {
  ScheduledCamera camera;
  camera.conditions.confirmation_wait = 1500ms;
  EXPECT_EQ(camera.run_gops(2), 20);
  camera.conditions.queue_delay = 1s;
  EXPECT_EQ(camera.run_gops(1), 1);
}

TEST(SendSchedulerTest, ASlowConfirmationEndsNoGopWhileRelaysOnlyWaitForTheCpu) {
  ScheduledCamera camera;
  camera.conditions.cpu_delay = 40ms;
  camera.conditions.confirmation_wait = 1500ms;
  EXPECT_EQ(camera.run_gops(2), 20);
}

TEST(SendSchedulerTest, AConfirmationThatIsAsSlowAsUsualEndsNoGop) {
  ScheduledCamera camera;
  camera.conditions.price = 600ms;
  camera.conditions.confirmation_wait = 1500ms;
  camera.conditions.confirmation_delay = 1200ms;
  EXPECT_EQ(camera.run_gops(2), 20);
  camera.conditions.confirmation_wait = 1800ms;
  EXPECT_EQ(camera.run_gops(1), 1);
}

TEST(SendSchedulerTest, WithoutASubstreamSendsTheStartOfEveryGop) {
  ScheduledCamera camera;
  camera.conditions.has_substream = false;
  camera.conditions.main_share = 0.52;
  EXPECT_EQ(camera.run_gops(5), 11);
  camera.conditions.main_share = 0;
  EXPECT_EQ(camera.run_gops(5), 1);
  EXPECT_TRUE(camera.run_gop().at(0).is_essential);
}

TEST(SendSchedulerTest, VideoThatPreventsALongFreezeNeedsNoShareAndOutbidsOnlyUnwatchedVideo) {
  ScheduledCamera camera;
  camera.conditions = {.main_share = 0, .is_connected = true, .gop_duration = 8s};
  EXPECT_EQ(camera.run_gops(3), 35);
  const Bid bid = camera.scheduler.classify_job({.freeze = 6s}).bid;
  EXPECT_GT(bid, camera.scheduler.classify_job({.freeze = 4s}).bid + 500ms);
  camera.conditions.watcher_count = 1;
  camera.conditions.queue_delay = 1s;
  EXPECT_EQ(camera.run_gops(1), 1);
  EXPECT_GE(camera.scheduler.classify_job({}).bid, bid);
}

TEST(SendSchedulerTest, EssentialKeyframesBecomeRareWhileNoneIsConfirmed) {
  ScheduledCamera camera;
  camera.conditions = {.main_share = 0, .is_connected = true, .gop_duration = 2s};
  camera.is_delivering = false;
  for (int count = 0; count < 5; ++count) EXPECT_TRUE(camera.run_gop().at(0).is_essential);
  camera.run_gops(30);
  int essential_count = 0;
  for (int count = 0; count < 30; ++count) essential_count += camera.run_gop().at(0).is_essential ? 1 : 0;
  EXPECT_EQ(essential_count, 2);
}

TEST(SendSchedulerTest, AKeyframeOvertakesNoBlocksThatAreOnlyQueued) {
  ScheduledCamera camera;
  camera.conditions = {.is_connected = true, .gop_duration = 6s};
  camera.run_gops(2);
  camera.conditions.picture_time = camera.now - 1s;
  EXPECT_FALSE(camera.run_gop().at(0).is_essential);
  camera.conditions.picture_time = camera.now - 2s;
  EXPECT_TRUE(camera.run_gop().at(0).is_essential);
}

TEST(SendSchedulerTest, BidsRiseWithWatchers) {
  SendScheduler scheduler({}, 1);
  Bid previous_bid = scheduler.classify_job({}).bid;
  for (const int watcher_count : {1, 2, 10, 255}) {
    scheduler.set_conditions({}, {.watcher_count = watcher_count});
    const Bid bid = scheduler.classify_job({}).bid;
    EXPECT_GT(bid, std::exchange(previous_bid, bid));
  }
}

TEST(SendSchedulerTest, BurstsLengthenWithoutWatchersAndWithTheCpuDelay) {
  SendScheduler scheduler({}, 1);
  EXPECT_EQ(scheduler.get_burst_policy().interval, 120ms);
  scheduler.set_conditions({}, {.watcher_count = 1});
  EXPECT_EQ(scheduler.get_burst_policy().interval, 0ms);
  scheduler.set_conditions({}, {.cpu_delay = 60ms, .watcher_count = 1});
  EXPECT_GT(scheduler.get_burst_policy().interval, kBlockDuration);
}

TEST(SendSchedulerTest, RepairsOnlyALittleInCongestionAndNothingWithoutRetransmission) {
  SendScheduler scheduler({}, 1);
  EXPECT_TRUE(scheduler.may_repair({}, /*is_small=*/false));
  scheduler.set_conditions({}, {.queue_delay = 200ms});
  EXPECT_FALSE(scheduler.may_repair({}, /*is_small=*/false));
  EXPECT_TRUE(scheduler.may_repair({}, /*is_small=*/true));
  EXPECT_FALSE(SendScheduler({.link_retry_limit = 0}, 1).may_repair({}, /*is_small=*/true));
  EXPECT_FALSE(SendScheduler({.switches = {{"repair", "off"}}}, 1).may_repair({}, /*is_small=*/true));
}

TEST(SubstreamTriggerTest, EndsWithTheBreakInAShortGop) {
  const MonotonicTime now{100s};
  SubstreamTrigger trigger;
  EXPECT_TRUE(trigger.update(now, {.has_break = true, .has_overdue_block = true}));
  EXPECT_FALSE(trigger.update(now + 1s, {}));
}

TEST(SubstreamTriggerTest, InALongGopOutlastsAKeyframeThatCloselyFollowsAnInterruption) {
  const MonotonicTime now{100s};
  SubstreamTrigger trigger;
  EXPECT_TRUE(trigger.update(now, {.has_break = true, .gop_duration = 10s, .gop_start_time = now - 9s}));
  EXPECT_TRUE(trigger.update(now + 2s, {.gop_duration = 10s, .gop_start_time = now + 1s}));
  EXPECT_FALSE(trigger.update(now + 12s, {.gop_duration = 10s, .gop_start_time = now + 11s}));
}

}  // namespace
}  // namespace ridgeline
