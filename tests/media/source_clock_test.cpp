#include "media/source_clock.h"

#include <gmock/gmock.h>

#include "core/random.h"
#include "media/video_source.h"

namespace ridgeline {
namespace {

constexpr Duration kInterval = 40ms;
constexpr Duration kTolerance = 20ms;

// A camera and its connection in virtual time, which records how far the clock's dates are from the truth.
struct SimulatedCamera {
  // Captures frames for `duration`, or until the clock asks for a new connection.
  void send_frames(Duration duration) {
    for (const MonotonicTime end_time = capture_time + duration; capture_time < end_time;) {
      if (clock.needs_reconnection()) return;
      send_frame();
      skip_frames(interval);
    }
  }
  void skip_frames(Duration duration) {
    capture_time += duration;
    source_time += std::chrono::round<Duration>(duration / scale);
  }
  void stall(Duration duration) { free_time = capture_time + duration; }
  // The server waits for the CPU after each frame, for an exponentially distributed time.
  void send_starved_frames(Duration duration, Duration mean_wait) {
    for (Duration elapsed{}; elapsed < duration; elapsed += interval) {
      send_frames(interval);
      free_time += std::chrono::round<Duration>(mean_wait * -std::log(1 - random.draw_unit()));
    }
  }
  void reset_errors() { max_understatement = max_overstatement = 0s; }

  void send_frame() {
    const MonotonicTime send_time = std::max(capture_time, free_time);
    free_time = send_time + std::chrono::round<Duration>(interval / speed);
    arrival_time = std::max(arrival_time, send_time + std::chrono::round<Duration>(jitter * random.draw_unit()));
    const FrameTimes previous = std::exchange(times, clock.date_frame({.presentation_ticks = to_ticks(source_time),
                                                                       .nominal_interval_ticks = to_ticks(kInterval),
                                                                       .arrival_time = arrival_time}));
    max_understatement = std::max(max_understatement, times.capture_time - capture_time);
    max_overstatement = std::max(max_overstatement, capture_time - times.capture_time);
    if (previous.duration > 0s) {
      EXPECT_GT(times.timestamps.decode_ticks, previous.timestamps.decode_ticks);
      EXPECT_NEAR(times.timestamps.decode_ticks - previous.timestamps.decode_ticks,
                  to_ticks(times.capture_time - previous.capture_time), 1);
      const Duration gap = times.capture_time - previous.capture_time - previous.duration;
      if (gap >= kMinHoleDuration) holes.push_back(gap);
    }
    if (clock.needs_round_trip()) clock.add_round_trip(are_replies_prompt ? 1ms : send_time - capture_time);
    if (capture_time >= report_time) {
      report_time = capture_time + 5s;
      clock.add_reading({ClockReading::Kind::kSenderReport, to_ticks(source_time),
                         (reports_send_time ? send_time : capture_time).time_since_epoch(), arrival_time});
    }
  }

  Duration interval = kInterval;
  // Real seconds per second of the timestamps.
  double scale = 1;
  // Seconds of video that the connection carries in a second.
  double speed = 1000;
  Duration jitter = 8ms;
  // As if the queue were inside the camera.
  bool are_replies_prompt = true;
  MonotonicTime report_time = kNever;
  bool reports_send_time = false;

  SourceClock clock;
  Random random{1};
  MonotonicTime capture_time{100s};
  MonotonicTime free_time;
  MonotonicTime arrival_time;
  Duration source_time = 7h;
  FrameTimes times;
  Duration max_understatement{};
  Duration max_overstatement{};
  std::vector<Duration> holes;
};

void expect_true_dates(const SimulatedCamera& camera, Duration tolerance = kTolerance) {
  EXPECT_LE(camera.max_understatement, tolerance);
  EXPECT_LE(camera.max_overstatement, tolerance);
}

TEST(SourceClockTest, KeepsTheDelayOfAStallWhileFramesCatchUpAtAnySpeed) {
  for (const double speed : {1.05, 1.2, 1.5, 3.0, 1000.0}) {
    for (const Duration stall : {300ms, 1000ms, 4000ms}) {
      SCOPED_TRACE(testing::Message() << "speed " << speed << ", stall " << stall.count());
      SimulatedCamera camera{.speed = speed, .jitter = 2ms};
      camera.send_frames(5s);
      camera.stall(stall);
      camera.send_frames(100s);
      expect_true_dates(camera);
      EXPECT_FALSE(camera.clock.needs_reconnection());
      EXPECT_THAT(camera.holes, testing::IsEmpty());
    }
  }
}

TEST(SourceClockTest, TellsAStallBeforeTheFirstFrameFromASlowStart) {
  SimulatedCamera stalled{.speed = 1.2};
  stalled.clock.set_earliest_start(stalled.capture_time);
  stalled.stall(4s);
  stalled.send_frames(30s);
  expect_true_dates(stalled);

  SimulatedCamera slow;
  slow.clock.set_earliest_start(slow.capture_time - 7s);
  slow.send_frames(2s);
  EXPECT_LE(slow.max_understatement, kTolerance);
  slow.reset_errors();
  slow.send_frames(30s);
  expect_true_dates(slow);
}

TEST(SourceClockTest, RecognizesASlowStartDespiteALateFirstFrameOrAnEarlyStall) {
  for (const Duration stall_start : {0ms, 600ms}) {
    SimulatedCamera camera;
    camera.clock.set_earliest_start(camera.capture_time - 150ms);
    camera.send_frames(stall_start);
    camera.stall(stall_start == 0s ? 80ms : 500ms);
    camera.send_frames(8s);
    EXPECT_LE(camera.max_understatement, kTolerance);
    camera.reset_errors();
    camera.send_frames(10s);
    expect_true_dates(camera);
  }
}

TEST(SourceClockTest, KeepsTheDelayOfAStarvedServerThatRepliesPromptlyAndSendsNoReports) {
  for (const Duration start_stall : {0ms, 1000ms}) {
    for (const Duration mean_wait : {40ms, 50ms, 60ms, 100ms, 400ms}) {
      Duration max_understatement{};
      for (std::uint64_t seed = 0; seed < 200; ++seed) {
        SimulatedCamera camera{.random = Random{seed}};
        camera.clock.set_earliest_start(camera.capture_time);
        camera.stall(start_stall);
        if (start_stall == 0s) camera.send_frames(5s);
        camera.send_starved_frames(6s, mean_wait);
        camera.send_frames(5s);
        max_understatement = std::max(max_understatement, camera.max_understatement);
      }
      EXPECT_LE(max_understatement / 1ms, kTolerance / 1ms)
          << "start_stall " << start_stall / 1ms << " ms, mean_wait " << mean_wait / 1ms << " ms";
    }
  }
}

TEST(SourceClockTest, LearnsSlowTimestampsDespiteJitterAndLateKeyframes) {
  for (std::uint64_t seed = 0; seed < 50; ++seed) {
    SCOPED_TRACE(seed);
    SimulatedCamera camera{.interval = 60ms, .scale = 1.5, .jitter = 30ms, .random = Random{seed}};
    for (int gop_index = 0; gop_index < 30; ++gop_index) {
      camera.send_frames(1s);
      camera.stall(90ms);
    }
    EXPECT_FALSE(camera.clock.needs_reconnection());
    EXPECT_LT(camera.clock.get_delay(), 500ms);
  }
}

TEST(SourceClockTest, KeepsTheConnectionThroughASecondStallDuringACatchUp) {
  SimulatedCamera camera{.speed = 1.2};
  camera.send_frames(1s);
  camera.stall(4s);
  camera.send_frames(5s);
  camera.free_time += 4s;
  camera.send_frames(60s);
  expect_true_dates(camera);
  EXPECT_FALSE(camera.clock.needs_reconnection());
}

TEST(SourceClockTest, KeepsTheDurationOfFramesThatTheCameraDroppedAfterAStall) {
  SimulatedCamera camera;
  camera.send_frames(5s);
  camera.stall(4500ms);
  camera.send_frames(1s);
  camera.skip_frames(3500ms);
  camera.send_frames(5s);
  expect_true_dates(camera);
  ASSERT_EQ(camera.holes.size(), 1);
  EXPECT_NEAR(to_seconds(camera.holes[0]), 3.5, 0.01);
}

TEST(SourceClockTest, DatesFramesOfASlowLinkTrulyUntilItAsksForANewConnection) {
  const std::vector<SimulatedCamera> cameras{
      {.speed = 0.97}, {.speed = 0.9}, {.speed = 0.5, .are_replies_prompt = false}, {.speed = 0.5, .report_time = {}}};
  for (SimulatedCamera camera : cameras) {
    SCOPED_TRACE(camera.speed);
    camera.are_replies_prompt &= camera.speed < 0.95;
    camera.send_frames(40s);
    expect_true_dates(camera);
    EXPECT_TRUE(camera.clock.needs_reconnection());
  }
}

TEST(SourceClockTest, AsksForANewConnectionIfADelayStaysAfterAStall) {
  SimulatedCamera camera{.speed = 1};
  camera.send_frames(5s);
  camera.stall(3s);
  camera.send_frames(11s);
  expect_true_dates(camera);
  ASSERT_TRUE(camera.clock.needs_reconnection());

  camera.clock.restart();
  camera.skip_frames(4s);
  camera.source_time = 0s;
  camera.send_frames(5s);
  expect_true_dates(camera);
  EXPECT_EQ(camera.holes.size(), 1);
}

TEST(SourceClockTest, LearnsTheRateOfWrongTimestampsAndItsChanges) {
  for (const bool has_reports : {false, true}) {
    SimulatedCamera camera{.report_time = has_reports ? MonotonicTime{102s} : kNever};
    for (const double scale : {1.5, 1.0, 1.2, 6.0, 1.0, 0.67, 1.0}) {
      SCOPED_TRACE(testing::Message() << "scale " << scale << ", has_reports " << has_reports);
      camera.scale = scale;
      camera.interval = std::chrono::round<Duration>(kInterval * scale);
      camera.send_frames(40s);
      EXPECT_LE(camera.max_understatement, kTolerance);
      camera.reset_errors();
      camera.send_frames(60s);
      expect_true_dates(camera, 300ms);
      ASSERT_FALSE(camera.clock.needs_reconnection());
    }
  }
}

TEST(SourceClockTest, MeasuresAStallAlthoughTimestampsAreWrong) {
  for (const double scale : {0.67, 1.5}) {
    SimulatedCamera camera{.scale = scale, .speed = 1.5};
    camera.send_frames(20s);
    camera.stall(4s);
    camera.send_frames(20s);
    EXPECT_LE(camera.max_understatement, 100ms) << scale;
  }
}

TEST(SourceClockTest, NeedsSenderReportsToAcceptSlightlySlowTimestamps) {
  SimulatedCamera camera{.scale = 1.1, .report_time = {}};
  camera.send_frames(20s);
  camera.reset_errors();
  camera.send_frames(100s);
  expect_true_dates(camera, 300ms);
  EXPECT_FALSE(camera.clock.needs_reconnection());
}

TEST(SourceClockTest, WaitsForTwoSenderReportsAfterASlowStart) {
  SimulatedCamera camera{.scale = 1.2};
  camera.report_time = camera.capture_time + 5100ms;
  camera.clock.set_earliest_start(camera.capture_time - 1s);
  camera.send_frames(30s);
  EXPECT_FALSE(camera.clock.needs_reconnection());
  EXPECT_LT(camera.clock.get_delay(), 200ms);
}

TEST(SourceClockTest, SenderReportsRefuteAScaleThatRestedOnPromptReplies) {
  SimulatedCamera camera{.speed = 0.6, .report_time = MonotonicTime{103s}};
  camera.send_frames(9s);
  EXPECT_TRUE(camera.clock.needs_reconnection());
}

TEST(SourceClockTest, IgnoresASenderReportThatWouldHideAStall) {
  SimulatedCamera camera{.speed = 1.2, .report_time = {}, .reports_send_time = true};
  camera.send_frames(8s);
  camera.stall(4s);
  camera.send_frames(30s);
  expect_true_dates(camera);
}

TEST(SourceClockTest, FollowsADriftingClockForHoursByItsSenderReports) {
  for (const double scale : {0.999, 1.0001, 1.001, 1.01}) {
    SimulatedCamera camera{.interval = 200ms, .scale = scale, .report_time = {}};
    camera.send_frames(3h);
    expect_true_dates(camera, 250ms);
    EXPECT_FALSE(camera.clock.needs_reconnection()) << scale;
  }
}

TEST(SourceClockTest, FollowsAFastClockAndACrystalsDriftForHoursWithoutReadings) {
  for (const double scale : {0.999, 1.0001}) {
    SimulatedCamera camera{.interval = 200ms, .scale = scale};
    camera.send_frames(3h);
    expect_true_dates(camera, 250ms);
    EXPECT_FALSE(camera.clock.needs_reconnection()) << scale;
  }
}

// Without readings, the two cameras send the same timestamps at the same times.
TEST(SourceClockTest, TakesASlowClockWithoutReadingsForAGrowingQueue) {
  SimulatedCamera drifting{.scale = 1.01, .jitter = 0s};
  SimulatedCamera queueing{.speed = 1 / 1.01, .jitter = 0s};
  for (SimulatedCamera* camera : {&drifting, &queueing}) {
    camera->send_frames(1h);
    EXPECT_LE(camera->max_understatement, kTolerance);
    EXPECT_LE(camera->max_overstatement, 700ms);
    EXPECT_TRUE(camera->clock.needs_reconnection());
    EXPECT_TRUE(camera->clock.can_drain_backlog());
  }
}

TEST(SourceClockTest, KeepsTheDelayOfASlowlyGrowingQueueWithSenderReports) {
  for (const double growth : {0.002, 0.01, 0.018}) {
    SimulatedCamera camera{.speed = 1 / (1 + growth), .report_time = {}};
    camera.send_frames(10min);
    expect_true_dates(camera, 70ms);
    EXPECT_TRUE(camera.clock.needs_reconnection()) << growth;
  }
}

TEST(SourceClockTest, KeepsTheRateIfAKnownDelayIsCaughtUpJustAsTheHoldEnds) {
  for (Duration stall = 2s; stall < 3s; stall += 10ms) {
    SimulatedCamera camera{.speed = 1.5, .jitter = 0s};
    camera.clock.set_earliest_start(camera.capture_time);
    camera.stall(stall);
    camera.send_frames(20s);
    expect_true_dates(camera);
  }
}

TEST(SourceClockTest, ReturnsToTheTimestampsRateWithoutRepliesAfterALongCatchUpOfUnknownDelay) {
  SourceClock clock;
  for (int index = 0; index < 750; ++index) {
    clock.date_frame({.presentation_ticks = to_ticks(index * kInterval),
                      .nominal_interval_ticks = to_ticks(kInterval),
                      .arrival_time = MonotonicTime{std::max(4s + index * kInterval * 2 / 3, index * kInterval)}});
  }
  EXPECT_EQ(clock.get_scale(), 1);
  EXPECT_LE(clock.get_delay(), kTolerance);
}

TEST(SourceClockTest, AJumpOfTheTimestampsNeitherHidesADelayNorMakesAHole) {
  for (const Duration jump : {-1h, 1h}) {
    SimulatedCamera camera{.speed = 1.2};
    camera.send_frames(5s);
    camera.stall(4s);
    camera.send_frames(2s);
    camera.source_time += jump;
    camera.send_frames(30s);
    expect_true_dates(camera);
    EXPECT_THAT(camera.holes, testing::IsEmpty());
  }
}

TEST(SourceClockTest, DatesAReorderedKeyframeAfterTheHoleBeforeIt) {
  SourceClock clock;
  clock.reserve_reorder_depth(1);
  const auto date_frame = [&](int decode_index, int display_index, bool is_idr = false) {
    return clock.date_frame({to_ticks(display_index * kInterval), to_ticks(kInterval), decode_index == 2 ? 1U : 0U,
                             is_idr, MonotonicTime{decode_index * kInterval}});
  };
  date_frame(0, 0, true);
  date_frame(1, 2);
  date_frame(2, 1);
  EXPECT_EQ(date_frame(100, 100, true).capture_time, MonotonicTime{100 * kInterval});
}

}  // namespace
}  // namespace ridgeline
