// Dates in sessions whose camera states its clock in RTP-Info or sender reports, rightly or wrongly.

#include <functional>

#include "core/random.h"
#include "media/rtp_stream_fixture.h"

namespace ridgeline {
namespace {

constexpr Duration kTolerance = 60ms;
constexpr std::size_t kFrameCount = 600;

// A parallel session that gets the frames of the same encoder, with timestamps of an unrelated origin.
struct SharedEncoder {
  // Otherwise it has no queue. If so, both sessions get each frame at the same time.
  bool shares_queue = false;
};

// What the node receives: the kind of input, its arrival time, its timestamp, and the index of a frame's data.
using Transcript = std::vector<std::tuple<std::string, MonotonicTime, std::int64_t, std::size_t>>;

// By default, frame 0 is captured at kStartTime, and 30 follow in each second.
struct Camera {
  MonotonicTime play_time = kStartTime;
  std::function<MonotonicTime(MonotonicTime capture_time)> get_send_time = std::identity{};
  // Real seconds per second of the timestamps.
  double scale = 1;
  bool has_rtp_info = true;
  // RTP-Info states this instead of the clock.
  std::optional<std::int64_t> wrong_rtp_time;
  std::int64_t rtp_time_error_ticks = 0;
  std::optional<Duration> report_interval;
  Duration first_report_delay = 100ms;
  std::int64_t report_error_ticks = 0;
  // A repeated PLAY states the last frame's timestamp plus this, instead of the clock.
  std::optional<std::int64_t> probe_offset_ticks;
  // The frame after a repeated PLAY gets its rtptime as the timestamp, and the clock moves with it.
  bool rebases_at_probe = false;
  // The time to answer a repeated PLAY varies up to this.
  Duration max_probe_latency{};
  // A parallel session has no queue, and its timestamps have this offset. Empty if the camera refuses one.
  std::optional<std::int64_t> parallel_offset_ticks;
  std::optional<SharedEncoder> shared_encoder;
  // Of every capture. The timestamps start with the first.
  Duration capture_offset{};
  // Multiplies the interval between captures.
  int capture_slowdown = 1;
};

auto make_queue(Duration stall, double speed) {
  return [=](MonotonicTime time) {
    return std::max(time, kStartTime + stall + std::chrono::round<Duration>((time - kStartTime) / speed));
  };
}

class ClockReadingTest : public RtpStreamTest {
 protected:
  ClockReadingTest() { start_stream(kFrameCount); }

  // Requests and reports bypass the camera's queue. Ends early if the clock asks for a new connection.
  void play(const Camera& camera, std::size_t first_index = 0, std::size_t end_index = kFrameCount) {
    std::int64_t base_ticks = 0;
    const MonotonicTime origin = kStartTime + camera.capture_offset;
    const auto get_capture_time = [&](std::size_t index) { return compute_capture_time(camera, index); };
    std::optional<std::pair<MonotonicTime, ParallelSessionResult>> parallel_result;
    transcript.clear();
    const auto get_ticks = [&](MonotonicTime time) {
      return base_ticks + to_ticks(std::chrono::round<Duration>((time - origin) / camera.scale) + 1h);
    };
    const auto answer_play = [&](MonotonicTime now, bool is_start) {
      const std::int64_t ticks = camera.wrong_rtp_time.value_or(get_ticks(now) + camera.rtp_time_error_ticks);
      transcript.emplace_back("rtptime", now, ticks, 0);
      send_play_reply(now, ticks, is_start);
    };
    const MonotonicTime first_send_time = camera.get_send_time(get_capture_time(first_index));
    if (camera.has_rtp_info) answer_play(camera.play_time, true);
    transcript.emplace_back("reply", camera.play_time, 0, 0);
    stream->record_reply(camera.play_time);
    stream->record_reply(std::max(camera.play_time, first_send_time - 400ms));
    MonotonicTime report_time = camera.report_interval ? camera.play_time + camera.first_report_delay : kNever;
    SourceClock& clock = ingest.get_clock();
    for (std::size_t index = first_index; index < end_index && !clock.needs_reconnection(); ++index) {
      const MonotonicTime now = camera.get_send_time(get_capture_time(index));
      for (; report_time <= now; report_time += camera.report_interval.value()) {
        transcript.emplace_back("report", report_time, get_ticks(report_time) + camera.report_error_ticks, 0);
        send_report(report_time, get_ticks(report_time) + camera.report_error_ticks);
      }
      if (parallel_result && parallel_result->first <= now) {
        stream->add_parallel_result(parallel_result->second);
        parallel_result.reset();
      }
      transcript.emplace_back("frame", now, get_ticks(get_capture_time(index)), index);
      send_frame(index, now, get_ticks(get_capture_time(index)));
      if (clock.needs_round_trip()) stream->push_input(now, RtspSession::RoundTrip{1ms});
      if (camera.parallel_offset_ticks && clock.needs_parallel_session()) {
        clock.record_parallel_session(now);
        const auto timestamp = static_cast<std::uint32_t>(get_ticks(now) + *camera.parallel_offset_ticks);
        stream->add_parallel_result({ParallelSessionReading{timestamp, now}});
      }
      if (camera.shared_encoder && clock.needs_parallel_session()) {
        clock.record_parallel_session(now);
        parallel_result = play_parallel_session(camera, *camera.shared_encoder, now);
      }
      if (clock.needs_probe()) {
        ++probe_count;
        const MonotonicTime reply_time = now + camera.max_probe_latency * (probe_count % 4) / 3;
        if (camera.probe_offset_ticks) {
          send_play_reply(reply_time, get_ticks(get_capture_time(index)) + *camera.probe_offset_ticks, false);
        } else {
          answer_play(reply_time, false);
        }
        if (camera.rebases_at_probe) base_ticks += get_ticks(reply_time) - get_ticks(get_capture_time(index + 1));
      }
    }
  }

  static MonotonicTime compute_capture_time(const Camera& camera, std::size_t index) {
    return kStartTime + camera.capture_offset + (get_capture_time(index) - kStartTime) * camera.capture_slowdown;
  }

  // Starts at the next keyframe after `now`. Returns when the measurement ends, and its result.
  std::pair<MonotonicTime, ParallelSessionResult> play_parallel_session(const Camera& camera, SharedEncoder encoder,
                                                                        MonotonicTime now) {
    const auto get_source_time = [&](std::size_t index) {
      const MonotonicTime capture_time = compute_capture_time(camera, index);
      return encoder.shares_queue ? camera.get_send_time(capture_time) : capture_time;
    };
    std::size_t index = 0;
    while (get_source_time(index) < now) index += 10;
    ParallelSessionMeter meter(kTicksPerSecond);
    for (;; ++index) {
      const AccessUnit unit{.presentation_ticks = static_cast<std::int64_t>(index) * kFrameTicks,
                            .arrival_time = get_source_time(index)};
      transcript.emplace_back("parallel frame", unit.arrival_time, unit.presentation_ticks, index);
      if (meter.add_frame(unit.presentation_ticks, unit.arrival_time)) {
        return {unit.arrival_time, {meter.get_reading(), meter.has_true_rate()}};
      }
    }
  }

  // Expects the same input from both cameras, and true dates for `ordinary_camera`. Leaves `other_camera`'s frames.
  void expect_identical_input(const Camera& ordinary_camera, const Camera& other_camera) {
    reset_receiver();
    play(ordinary_camera);
    reconnect();
    ASSERT_GT(frames.size(), 100);
    for (std::size_t index = 0; index < frames.size(); ++index) {
      ASSERT_LE(std::chrono::abs(frames[index].capture_time - compute_capture_time(ordinary_camera, index)), 400ms);
    }
    const Transcript first_transcript = transcript;
    probe_count = 0;
    reset_receiver();
    play(other_camera);
    reconnect();
    ASSERT_TRUE(transcript == first_transcript);
  }

  // Returns the range of the date errors, from `first_index` on.
  [[nodiscard]] std::pair<Duration, Duration> measure_errors(std::size_t first_index = 0) const {
    EXPECT_GT(frames.size(), first_index + 100);
    std::pair<Duration, Duration> errors;
    for (std::size_t index = first_index; index < frames.size(); ++index) {
      const Duration error = frames[index].capture_time - get_capture_time(index);
      errors = {std::min(errors.first, error), std::max(errors.second, error)};
    }
    return errors;
  }
  void expect_errors_within(Duration max_early, std::size_t first_index = 0) const {
    const auto [min_error, max_error] = measure_errors(first_index);
    EXPECT_GE(min_error / 1ms, -max_early / 1ms);
    EXPECT_LE(max_error / 1ms, kTolerance / 1ms);
  }
  // Plays with RTP-Info alone, with sender reports alone, and with both.
  void expect_true_dates_by_any_reading(Camera camera, Duration max_early = kTolerance) {
    for (const int evidence : {1, 2, 3}) {
      SCOPED_TRACE(evidence);
      camera.has_rtp_info = (evidence & 1) != 0;
      camera.report_interval = (evidence & 2) != 0 ? std::optional(5s) : std::nullopt;
      reset_receiver();
      play(camera);
      expect_errors_within(max_early);
    }
  }

  // Every frame whose date is off by more than `mark` allows has it. Returns their number.
  std::size_t expect_errors_marked(bool CapturedFrame::*mark) const {
    const Duration max_error = mark == &CapturedFrame::is_date_estimated ? 1s : kTolerance;
    std::size_t misdated_count = 0;
    for (std::size_t index = 0; index < frames.size(); ++index) {
      if (std::chrono::abs(frames[index].capture_time - get_capture_time(index)) <= max_error) continue;
      ++misdated_count;
      EXPECT_TRUE(frames[index].*mark) << index;
    }
    return misdated_count;
  }

  int probe_count = 0;
  // Of the last session. Replies to keep-alives are always prompt, and are left out.
  Transcript transcript;
};

TEST_F(ClockReadingTest, KeepsTheAgeOfAStallBeforeTheFirstFrame) {
  for (const double speed : {1.0, 1.02, 1.2})
    expect_true_dates_by_any_reading({.get_send_time = make_queue(4s, speed)});
}

TEST_F(ClockReadingTest, ReplacesASessionThatCatchesUpTooSlowly) {
  play({.get_send_time = make_queue(4s, 1.02), .report_interval = 5s});
  EXPECT_TRUE(ingest.get_clock().needs_reconnection());
}

TEST_F(ClockReadingTest, KeepsAConstantDelayAndReconnectsEverMoreRarely) {
  expect_true_dates_by_any_reading({.play_time = kStartTime + 3s, .get_send_time = make_queue(3s, 1)});
  ASSERT_TRUE(ingest.get_clock().needs_reconnection());
  reconnect();
  play({.play_time = kStartTime + 3s, .get_send_time = make_queue(3s, 1)});
  EXPECT_FALSE(ingest.get_clock().needs_reconnection());
}

TEST_F(ClockReadingTest, WaitsForTheFirstReportOfACameraWhoseReportsHaveShownADelay) {
  Camera camera{.play_time = kStartTime + 3s,
                .get_send_time = make_queue(3s, 1),
                .has_rtp_info = false,
                .report_interval = 5s,
                .first_report_delay = 4s};
  play(camera, 0, 300);
  reconnect();
  const std::size_t first_count = frames.size();
  camera.play_time = get_capture_time(300) + 3s;
  play(camera, 300, 600);
  ASSERT_EQ(first_count, 300);
  expect_errors_within(kTolerance, 300);
}

TEST_F(ClockReadingTest, DatesACachedGopThatIsPacedOrStalls) {
  expect_true_dates_by_any_reading({.play_time = kStartTime + 3500ms, .get_send_time = make_queue(3500ms, 2)});
  expect_true_dates_by_any_reading({.play_time = kStartTime + 1s, .get_send_time = make_queue(4s, 1.2)});
}

TEST_F(ClockReadingTest, DatesAPacedCachedGopWithoutReadings) {
  for (const double speed : {2.0, 4.0}) {
    reset_receiver();
    play({.play_time = kStartTime + 3500ms, .get_send_time = make_queue(3500ms, speed), .has_rtp_info = false});
    expect_errors_within(kTolerance);
  }
}

TEST_F(ClockReadingTest, TellsAGrowingQueueFromSlowTimestamps) {
  for (const double speed : {0.6, 0.8, 0.95}) {
    expect_true_dates_by_any_reading({.get_send_time = make_queue(0s, speed)});
    EXPECT_TRUE(ingest.get_clock().needs_reconnection());
  }
  for (const double scale : {1.1, 1.5}) {
    expect_true_dates_by_any_reading({.scale = scale}, 800ms);
    expect_errors_within(kTolerance, 400);
    EXPECT_FALSE(ingest.get_clock().needs_reconnection());
  }
}

TEST_F(ClockReadingTest, FindsAQueueWithoutReadingsByAParallelSession) {
  for (const auto& get_send_time :
       {make_queue(4s, 1), make_queue(4s, 1.02), make_queue(0s, 0.8), make_queue(0s, 0.5)}) {
    reset_receiver();
    play({.get_send_time = get_send_time, .has_rtp_info = false, .parallel_offset_ticks = 0});
    expect_errors_within(kTolerance);
    EXPECT_TRUE(ingest.get_clock().needs_reconnection());
  }
}

TEST_F(ClockReadingTest, PlaysASlowStartOrSlowTimestampsWhateverAParallelSessionsOrigin) {
  for (const std::int64_t offset_ticks : {std::int64_t{0}, to_ticks(-3s), to_ticks(2h)}) {
    for (const double scale : {1.0, 1.5}) {
      reset_receiver();
      play({.play_time = kStartTime - (scale == 1 ? 3s : 0s),
            .scale = scale,
            .has_rtp_info = false,
            .parallel_offset_ticks = offset_ticks});
      EXPECT_FALSE(ingest.get_clock().needs_reconnection());
      expect_errors_within(kTolerance, 400);
    }
  }
}

TEST_F(ClockReadingTest, FindsAGrowingQueueByTheRateOfAParallelSessionWithAnotherOrigin) {
  const SharedEncoder encoder{};
  for (const double speed : {0.84, 0.8, 0.5}) {
    SCOPED_TRACE(speed);
    reset_receiver();
    play({.get_send_time = make_queue(0s, speed), .has_rtp_info = false, .shared_encoder = encoder});
    expect_errors_within(kTolerance);
    EXPECT_TRUE(ingest.get_clock().needs_reconnection());
  }
  reset_receiver();
  play({.scale = 2, .has_rtp_info = false, .shared_encoder = encoder, .capture_slowdown = 2});
  EXPECT_FALSE(ingest.get_clock().needs_reconnection());
  EXPECT_LE(ingest.get_clock().get_delay(), kTolerance);
}

TEST(ParallelSessionMeterTest, GivesAReadingOnlyIfTheTimestampsKeepUpWithRealTime) {
  for (const std::size_t cached_count : {0, 60}) {
    for (const double scale : {1.0, 1.17, 1.5}) {
      ParallelSessionMeter meter(kTicksPerSecond);
      for (std::size_t index = 0; !meter.add_frame(static_cast<std::int64_t>(index) * kFrameTicks,
                                                   get_capture_time(std::max(index, cached_count), scale));
           ++index) {
      }
      const std::optional<ParallelSessionReading> reading = meter.get_reading();
      EXPECT_EQ(meter.has_true_rate(), scale == 1 && cached_count == 0);
      ASSERT_EQ(reading.has_value(), scale == 1) << cached_count << " " << scale;
      if (reading) {
        EXPECT_LE(std::chrono::abs(reading->arrival_time - kStartTime - from_ticks(reading->timestamp)), 1ms);
      }
    }
  }
}

TEST_F(ClockReadingTest, OpensNoParallelSessionToACameraThatIsOnTimeOrStatesItsClock) {
  for (const Camera& camera : {Camera{.has_rtp_info = false}, Camera{.play_time = kStartTime - 3s}}) {
    reset_receiver();
    play(camera);
    EXPECT_FALSE(ingest.get_clock().needs_parallel_session());
  }
}

// The first camera has halved its frame rate for the night, and stamps the day's. The second queues ahead of all
// sessions.
TEST_F(ClockReadingTest, TakesAFastGrowingQueueWithoutReadingsForSlowTimestamps) {
  const SharedEncoder encoder{.shares_queue = true};
  ASSERT_NO_FATAL_FAILURE(
      expect_identical_input({.scale = 2, .has_rtp_info = false, .shared_encoder = encoder, .capture_slowdown = 2},
                             {.get_send_time = make_queue(0s, 0.5), .has_rtp_info = false, .shared_encoder = encoder}));
  EXPECT_GT(expect_errors_marked(&CapturedFrame::is_age_unverified), 100);
  expect_errors_marked(&CapturedFrame::is_date_estimated);
}

// The first camera waits 4 s for its next keyframe. The second delays the frames of all sessions by 4 s.
TEST_F(ClockReadingTest, TakesAStallBeforeTheFirstFrameWithoutReadingsForASlowStart) {
  const SharedEncoder encoder{.shares_queue = true};
  ASSERT_NO_FATAL_FAILURE(
      expect_identical_input({.has_rtp_info = false, .shared_encoder = encoder, .capture_offset = 4s},
                             {.get_send_time = make_queue(4s, 1), .has_rtp_info = false, .shared_encoder = encoder}));
  EXPECT_GT(expect_errors_marked(&CapturedFrame::is_age_unverified), 100);
}

TEST_F(ClockReadingTest, DatesASlowStart) {
  for (const double scale : {1.0, 1.5}) {
    reset_receiver();
    play({.play_time = kStartTime - 3s, .scale = scale, .report_interval = 5s});
    expect_errors_within(kTolerance);
  }
}

TEST_F(ClockReadingTest, DatesASlowStartDuringRepeatedPausesOrBeforeADisconnection) {
  for (const std::size_t frame_count : {30, 600}) {
    reset_receiver();
    send_play_reply(kStartTime - 1600ms, -to_ticks(1600ms));
    for (std::size_t index = 0; index < frame_count; ++index) {
      const std::size_t phase = (index + 45) % 120;
      send_frame(index, get_capture_time(phase < 63 ? index + 63 - phase : index));
    }
    reconnect();
    expect_true_dates(frame_count, kTolerance);
  }
}

TEST_F(ClockReadingTest, UnderstatesNoAgeInRandomSessionsOfACameraThatStatesItsClock) {
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    Random random(seed);
    const auto draw_duration = [&](Duration max) {
      return random.draw_unit() < 0.5 ? 0s : std::chrono::round<Duration>(max * random.draw_unit());
    };
    const auto draw_speed = [&] { return std::exp(std::pow(random.draw_unit(), 3) * 4 - 0.1); };
    const Duration start_offset = draw_duration(4s) - draw_duration(4s);
    const Duration stall = std::max<Duration>(start_offset, 0s) + draw_duration(4s);
    const double speed = draw_speed();
    const MonotonicTime pause_time = kStartTime + draw_duration(15s);
    const Duration pause_duration = draw_duration(5s);
    const double pause_speed = draw_speed();
    const auto get_send_time = [&](MonotonicTime capture_time) {
      const MonotonicTime time = make_queue(stall, speed)(capture_time);
      if (time < pause_time) return time;
      return std::max(time,
                      pause_time + pause_duration + std::chrono::round<Duration>((time - pause_time) / pause_speed));
    };
    const Camera camera{.play_time = kStartTime + start_offset,
                        .get_send_time = get_send_time,
                        .report_interval = seed % 3 == 0 ? std::nullopt : std::optional(5s),
                        .first_report_delay = draw_duration(5s)};
    SCOPED_TRACE(seed);
    reset_receiver();
    play(camera);
    reconnect();
    const auto [min_error, max_error] = measure_errors();
    EXPECT_GE(min_error / 1ms, -1000);
    EXPECT_LE(max_error / 1ms, 500);
  }
}

TEST_F(ClockReadingTest, DatesAStallWithSlowTimestampsOnceTheirRateIsKnown) {
  play({.get_send_time = make_queue(4s, 1.1), .scale = 1.5, .report_interval = 5s});
  expect_errors_within(kTolerance);
}

// The burst ends before a second reading can give the rate.
TEST_F(ClockReadingTest, DatesACachedGopWithSlowTimestamps) {
  play({.play_time = kStartTime + 4s, .get_send_time = make_queue(4s, 1000), .scale = 1.5, .report_interval = 5s});
  expect_errors_within(kTolerance);
}

TEST_F(ClockReadingTest, DatesAStalledCachedGopWithSlowTimestamps) {
  for (const std::optional<Duration> report_interval : {std::optional<Duration>(), std::optional<Duration>(5s)}) {
    reset_receiver();
    play({.play_time = kStartTime + 5s,
          .get_send_time = make_queue(9s, 1000),
          .scale = 1.6,
          .report_interval = report_interval,
          .first_report_delay = 3s});
    expect_errors_within(kTolerance);
  }
}

TEST_F(ClockReadingTest, RemovesTheWholeErrorOfSlowTimestampsIfReportsFollowAProbe) {
  play({.play_time = kStartTime + 7s,
        .get_send_time = make_queue(10s, 1000),
        .scale = 2,
        .report_interval = 5s,
        .first_report_delay = 4s});
  expect_errors_within(kTolerance);
}

TEST_F(ClockReadingTest, DatesTheFirstFramesOfSlowTimestampsWithoutReadings) {
  for (const double scale : {1.2, 1.5, 2.0}) {
    reset_receiver();
    play({.scale = scale, .has_rtp_info = false});
    expect_errors_within(200ms);
  }
}

// The backlog drains as much faster than real time as the timestamps are slow, so the frames seem to be on time.
TEST_F(ClockReadingTest, DatesAPacedCachedGopWhosePaceHidesSlowTimestamps) {
  play({.play_time = kStartTime + 1700ms,
        .get_send_time = make_queue(1700ms, 2.1),
        .scale = 2,
        .report_interval = 5s,
        .first_report_delay = 3400ms});
  expect_errors_within(kTolerance, 400);
  expect_errors_within(100ms);
}

TEST_F(ClockReadingTest, KeepsAMeasuredRateAfterABurstOfCachedFrames) {
  play({.play_time = kStartTime + 1500ms, .get_send_time = make_queue(1500ms, 5), .scale = 1.9});
  expect_errors_within(250ms);
}

TEST_F(ClockReadingTest, DatesRandomBacklogsWithSlowTimestamps) {
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    const double scale = seed % 3 == 0 ? 1 : 1 + random.draw_unit();
    const auto draw_duration = [&](Duration max) { return std::chrono::round<Duration>(max * random.draw_unit()); };
    const Duration cache_duration = draw_duration(seed % 2 == 1 ? 8s : 2s);
    const Duration stall = random.draw_unit() < 0.7 ? 0s : draw_duration(4s);
    // In half of the sessions, the backlog's pace nearly cancels the timestamps' error.
    const double speed = random.draw_unit() < 0.5 ? scale * (0.95 + 0.3 * random.draw_unit())
                                                  : std::exp(std::pow(random.draw_unit(), 3) * 4);
    reset_receiver();
    play({.play_time = kStartTime + cache_duration,
          .get_send_time = make_queue(cache_duration + stall, speed),
          .scale = scale,
          .report_interval = random.draw_unit() < 0.6 ? std::optional(5s) : std::nullopt,
          .first_report_delay = draw_duration(5s)});
    reconnect();
    const auto [min_error, max_error] = measure_errors();
    EXPECT_GE(min_error / 1ms, -1000);
    EXPECT_LE(max_error / 1ms, 500);
  }
}

TEST_F(ClockReadingTest, HoldsAConstantDelayForItsRateOnlyInTheFirstSession) {
  const Camera camera{.play_time = kStartTime + 800ms, .get_send_time = make_queue(800ms, 1), .report_interval = 5s};
  play(camera);
  ASSERT_TRUE(ingest.get_clock().needs_reconnection());
  reconnect();
  frames.clear();
  play({.play_time = get_capture_time(400) + 800ms, .get_send_time = camera.get_send_time, .report_interval = 5s}, 400,
       430);
  EXPECT_EQ(frames.size(), 30);
}

TEST_F(ClockReadingTest, HoldsASmallConstantDelayOnlyUntilABacklogWouldHaveDrained) {
  play({.play_time = kStartTime + 600ms, .get_send_time = make_queue(600ms, 1), .report_interval = 30s}, 0, 75);
  EXPECT_EQ(frames.size(), 75);
}

TEST_F(ClockReadingTest, HoldsTheFirstFramesOfACameraWithRightTimestampsOnlyBriefly) {
  send_play_reply(kStartTime + 2s, to_ticks(2s));
  for (std::size_t index = 0; index < 80; ++index) {
    send_frame(index, get_capture_time(std::max<std::size_t>(index, 60)) + static_cast<int>(index % 3) * 10ms);
  }
  expect_true_dates(80, kTolerance);
}

TEST_F(ClockReadingTest, PlaysDespiteWrongReadings) {
  for (const std::int64_t rtp_time : {std::int64_t{0}, to_ticks(1h), to_ticks(1h - 1400ms), to_ticks(5h)}) {
    for (const std::int64_t report_error_ticks : {to_ticks(-2s), to_ticks(2h), to_ticks(-2h)}) {
      for (const bool has_reports : {false, true}) {
        SCOPED_TRACE(testing::Message() << rtp_time << " " << report_error_ticks << " " << has_reports);
        reset_receiver();
        play({.play_time = kStartTime - 3s,
              .wrong_rtp_time = rtp_time,
              .report_interval = has_reports ? std::optional(5s) : std::nullopt,
              .report_error_ticks = report_error_ticks});
        EXPECT_EQ(frames.size(), kFrameCount);
        expect_errors_within(400ms);
        expect_errors_within(kTolerance, 400);
      }
    }
  }
}

TEST_F(ClockReadingTest, RetractsTheDelayOfAnRtpTimeThatNeverAdvances) {
  for (const Duration lead : {3s, 38s}) {
    for (const Duration start_delay : {0s, 1s}) {
      for (const bool has_reports : {false, true}) {
        SCOPED_TRACE(testing::Message() << lead.count() << " " << start_delay.count() << " " << has_reports);
        reset_receiver();
        ingest.set_start_time(kStartTime - 2s);
        play({.play_time = kStartTime - start_delay,
              .wrong_rtp_time = to_ticks(1h + lead),
              .report_interval = has_reports ? std::optional(5s) : std::nullopt});
        EXPECT_EQ(frames.size(), kFrameCount);
        expect_errors_within(400ms);
        expect_errors_within(kTolerance, 400);
      }
    }
  }
}

// Its packets, reports and replies are those of the next test's camera, so both get the answer that is safe for this
// one.
TEST_F(ClockReadingTest, KeepsAReportedDelayIfRtpTimeIsExtrapolatedFromTheLastPacket) {
  play({.play_time = kStartTime + 5s,
        .get_send_time = make_queue(5s, 1),
        .rtp_time_error_ticks = to_ticks(-5s),
        .report_interval = 5s,
        .max_probe_latency = 3ms});
  expect_errors_within(kTolerance);
}

TEST_F(ClockReadingTest, TakesReportsThatAreAheadOfARunningRtpTimeForADelay) {
  ASSERT_NO_FATAL_FAILURE(
      expect_identical_input({.get_send_time = [](MonotonicTime time) { return time + 5s; },
                              .rtp_time_error_ticks = -to_ticks(5s),
                              .report_interval = 5s,
                              .max_probe_latency = 3ms,
                              .capture_offset = -5s},
                             {.report_interval = 5s, .report_error_ticks = to_ticks(5s), .max_probe_latency = 3ms}));
  EXPECT_GT(expect_errors_marked(&CapturedFrame::is_date_estimated), 100);
}

// The first rtptime is the first frame's timestamp, so only the reports show the delay.
TEST_F(ClockReadingTest, KeepsAReportedDelayWhateverARepeatedPlayStates) {
  Camera camera{.play_time = kStartTime + 3s,
                .get_send_time = make_queue(3s, 1),
                .wrong_rtp_time = to_ticks(1h),
                .report_interval = 5s,
                .max_probe_latency = 3ms};
  for (const std::int64_t offset_ticks :
       {std::int64_t{0}, std::int64_t{1}, std::int64_t{900}, kFrameTicks, -kFrameTicks, to_ticks(3s)}) {
    SCOPED_TRACE(offset_ticks);
    camera.probe_offset_ticks = offset_ticks;
    reset_receiver();
    play(camera);
    expect_errors_within(kTolerance);
  }
}

TEST_F(ClockReadingTest, KeepsTheAgeIfAProbeRebasesTheTimestamps) {
  for (const auto& get_send_time : {make_queue(4s, 1), make_queue(0s, 0.8), make_queue(0s, 0.6)}) {
    reset_receiver();
    play({.get_send_time = get_send_time, .rebases_at_probe = true});
    expect_errors_within(kTolerance);
  }
}

// The first camera sends every frame 5 s after its capture, and says so. The second is live, and its reports are wrong.
TEST_F(ClockReadingTest, TakesReportsThatAreWronglyAheadForADelay) {
  ASSERT_NO_FATAL_FAILURE(
      expect_identical_input({.get_send_time = [](MonotonicTime time) { return time + 5s; },
                              .has_rtp_info = false,
                              .report_interval = 5s,
                              .capture_offset = -5s},
                             {.has_rtp_info = false, .report_interval = 5s, .report_error_ticks = to_ticks(5s)}));
  EXPECT_GT(expect_errors_marked(&CapturedFrame::is_date_estimated), 100);
}

TEST_F(ClockReadingTest, MeasuresSlowTimestampsWithoutReportsOnceTheReportsHaveStopped) {
  send_report(kStartTime - 2min, 0);
  send_frame(0, kStartTime - 2min, 0);
  reconnect();
  play({.scale = 1.25, .has_rtp_info = false});
  EXPECT_FALSE(ingest.get_clock().needs_reconnection());
  EXPECT_NEAR(ingest.get_clock().get_scale(), 1.25, 0.01);
}

TEST_F(ClockReadingTest, DoesNotProbeACameraThatIsOnTimeOrSendsReports) {
  play({});
  reset_receiver();
  play({.get_send_time = make_queue(0s, 0.8), .report_interval = 5s});
  EXPECT_EQ(probe_count, 0);
}

TEST_F(ClockReadingTest, KeepsASessionWithSlowTimestampsAndRareReports) {
  for (const Duration first_report_delay : {3s, 9s}) {
    reset_receiver();
    play({.scale = 1.5, .has_rtp_info = false, .report_interval = 10s, .first_report_delay = first_report_delay});
    EXPECT_FALSE(ingest.get_clock().needs_reconnection());
    reconnect();
    play({.scale = 1.5, .has_rtp_info = false, .report_interval = 10s, .first_report_delay = 10s});
    EXPECT_FALSE(ingest.get_clock().needs_reconnection());
    EXPECT_LE(ingest.get_clock().get_delay(), kTolerance);
  }
}

TEST_F(ClockReadingTest, DatesSlowTimestampsWithASingleReport) {
  for (const bool has_rtp_info : {true, false}) {
    for (const double scale : {1.2, 1.5, 2.0}) {
      for (const Duration first_report_delay : {100ms, 1000ms, 4000ms}) {
        SCOPED_TRACE(testing::Message() << has_rtp_info << " " << scale << " " << first_report_delay.count());
        reset_receiver();
        play({.play_time = kStartTime - 20ms,
              .scale = scale,
              .has_rtp_info = has_rtp_info,
              .report_interval = 1h,
              .first_report_delay = first_report_delay});
        EXPECT_FALSE(ingest.get_clock().needs_reconnection());
        EXPECT_EQ(frames.size(), kFrameCount);
        expect_errors_within(800ms);
        expect_errors_within(kTolerance, 450);
        EXPECT_EQ(frames.back().is_age_unverified, !has_rtp_info);
      }
    }
  }
}

TEST_F(ClockReadingTest, FindsAGrowingQueueWithASingleReportByAProbeOrAParallelSession) {
  for (const bool has_rtp_info : {true, false}) {
    reset_receiver();
    play({.get_send_time = make_queue(0s, 0.7),
          .has_rtp_info = has_rtp_info,
          .report_interval = 1h,
          .shared_encoder = SharedEncoder{}});
    expect_errors_within(kTolerance);
  }
}

TEST_F(ClockReadingTest, WaitsForRareReportsOnceTheyHaveShownAQueue) {
  const Camera camera{.get_send_time = make_queue(0s, 0.7), .has_rtp_info = false, .report_interval = 20s};
  play(camera);
  ASSERT_TRUE(ingest.get_clock().needs_reconnection());
  expect_errors_marked(&CapturedFrame::is_date_estimated);
  reconnect();
  play(camera);
  EXPECT_EQ(ingest.get_clock().get_scale(), 1);
}

TEST_F(ClockReadingTest, VerifiesTheAgeOnlyByAReadingThatIsNoCopyOfATimestamp) {
  const MonotonicTime play_time = kStartTime - 20ms;
  const std::vector<std::pair<Camera, bool>> cases{
      {{.play_time = play_time}, true},
      {{.play_time = play_time, .has_rtp_info = false, .report_interval = 5s}, true},
      {{.has_rtp_info = false}, false},
      {{.play_time = play_time, .wrong_rtp_time = to_ticks(1h)}, false},
      {{.play_time = play_time, .wrong_rtp_time = 0}, false},
      {{.has_rtp_info = false, .report_interval = 5s, .report_error_ticks = to_ticks(2h)}, false},
      {{.has_rtp_info = false,
        .report_interval = 5s,
        .first_report_delay = 110ms,
        .report_error_ticks = -to_ticks(10ms)},
       false}};
  for (std::size_t index = 0; index < cases.size(); ++index) {
    reset_receiver();
    play(cases[index].first);
    EXPECT_EQ(!frames.back().is_age_unverified, cases[index].second) << index;
    EXPECT_TRUE(std::ranges::none_of(frames, &CapturedFrame::is_date_estimated)) << index;
  }
}

TEST_F(ClockReadingTest, KeepsTheAgeOfAStallInWhichTheTimestampsJump) {
  for (const bool has_reports : {false, true}) {
    reset_receiver();
    for (std::size_t index = 0; index < 400; ++index) {
      const std::int64_t jump_ticks = index >= 180 ? to_ticks(2500ms) : 0;
      const MonotonicTime now = index < 180
                                    ? get_capture_time(index)
                                    : std::max(get_capture_time(index), get_capture_time(index - 180, 0.5) + 9s);
      send_frame(index, now, static_cast<std::int64_t>(index) * kFrameTicks + jump_ticks);
      if (has_reports && index % 100 == 0) send_report(now, to_ticks(now - kStartTime) + jump_ticks);
    }
    expect_errors_within(kTolerance);
  }
}

TEST_F(ClockReadingTest, DatesAFrameByItsOwnArrivalWithoutAMarkerBit) {
  sets_marker = false;
  for (std::size_t index = 0; index < 10; ++index) {
    send_frame(index, get_capture_time(index, 60), static_cast<std::int64_t>(index) * 60 * kFrameTicks);
  }
  reconnect();
  ASSERT_EQ(frames.size(), 9);
  for (std::size_t index = 0; index < 9; ++index) {
    EXPECT_LE(std::chrono::abs(frames[index].capture_time - get_capture_time(index, 60)), kTolerance) << index;
  }
}

TEST_F(ClockReadingTest, UsesTheDeclaredClockRate) {
  ticks_per_second = 3000;
  open_session();
  for (std::size_t index = 0; index < 150; ++index) {
    send_frame(index, get_capture_time(index), static_cast<std::int64_t>(index) * 100);
  }
  expect_true_dates(150);
}

TEST_F(RtpStreamTest, DatesAChangeOfTheFrameRateWithAnUnusedReorderDepth) {
  encoder_options = kH264WithBFrames + " -x264-params b-adapt=1:b-bias=-100";
  start_stream(90);
  std::vector<Duration> offsets;
  for (std::size_t index = 0; index < 90; ++index) {
    offsets.push_back(index == 0 ? 0s : offsets.back() + (index > 30 && index < 50 ? 1000ms : 40ms));
    send_frame(index, kStartTime + offsets.back(), to_ticks(offsets.back()));
  }
  ASSERT_EQ(frames.size(), 90);
  for (std::size_t index = 0; index < 90; ++index) {
    EXPECT_LE(std::chrono::abs(frames[index].capture_time - kStartTime - offsets[index]), kTolerance) << index;
  }
  expect_pictures(pack_blocks(frames), hash_pictures("video.mp4"));
}

TEST_F(RtpStreamTest, KeepsTheTimesOfBFramesAfterJoiningAGopWithoutItsParameterSets) {
  for (const std::string& options : {kH264WithBFrames + " -g 90", kH265WithBFrames + ":keyint=90:scenecut=0"}) {
    encoder_options = options;
    start_stream(180);
    for (std::size_t first_index = 8; first_index < 12; ++first_index) {
      SCOPED_TRACE(testing::Message() << options << " from " << first_index);
      reset_receiver();
      for (std::size_t index = first_index; index < 180; ++index) {
        send_frame(index, get_capture_time(index), source_frames[index].frame.presentation_ticks);
      }
      ASSERT_EQ(frames.size(), 90);
      for (std::size_t index = 0; index < 90; ++index) {
        EXPECT_NEAR(frames[index].frame.presentation_ticks - frames[0].frame.presentation_ticks,
                    source_frames[90 + index].frame.presentation_ticks - source_frames[90].frame.presentation_ticks,
                    200);
      }
      EXPECT_LE(std::chrono::abs(frames[0].capture_time - get_capture_time(90)), 200ms);
      EXPECT_THAT(warnings, testing::IsEmpty());
    }
  }
}

// At 5 frames a second, after joining at each position of a GOP.
TEST_F(RtpStreamTest, FindsNoDelayInPunctualBFramesAfterJoiningAGop) {
  constexpr int kSlowdown = 6;
  for (const char* options : {" -bf 2 -b-pyramid none", " -bf 2", " -bf 3"}) {
    encoder_options = kH264WithBFrames + options + " -r 5";
    start_stream(60);
    for (std::size_t first_index = 0; first_index < 10; ++first_index) {
      SCOPED_TRACE(testing::Message() << options << " from " << first_index);
      reset_receiver();
      for (std::size_t index = first_index; index < 60; ++index) {
        send_frame(index, get_capture_time(index, kSlowdown), source_frames[index].frame.presentation_ticks);
      }
      ASSERT_EQ(frames.size(), first_index == 0 ? 60 : 50);
      for (std::size_t index = 0; index < frames.size(); ++index) {
        const Duration error = frames[index].capture_time - get_capture_time(60 - frames.size() + index, kSlowdown);
        ASSERT_LE(std::chrono::abs(error) / 1ms, kTolerance / 1ms) << index;
      }
    }
  }
}

// A server that paces by presentation time sends each reference frame together with the B-frames before it.
TEST_F(RtpStreamTest, TakesNoBurstsOfBFramesForFastTimestamps) {
  constexpr int kSlowdown = 6;
  for (const char* options : {" -bf 2 -b-pyramid none", " -bf 2", " -bf 3"}) {
    encoder_options = kH264WithBFrames + options + " -r 5";
    start_stream(120);
    for (const Duration first_gop_delay : {0ms, 100ms, 200ms}) {
      SCOPED_TRACE(testing::Message() << options << " " << first_gop_delay / 1ms);
      reset_receiver();
      std::int64_t max_ticks = 0;
      for (std::size_t index = 0; index < 120; ++index) {
        const std::int64_t ticks =
            source_frames[index].frame.presentation_ticks - source_frames[0].frame.presentation_ticks;
        max_ticks = std::max(max_ticks, ticks);
        const MonotonicTime now = kStartTime + from_ticks(max_ticks) + (index < 10 ? first_gop_delay : 0s);
        send_frame(index, now, ticks);
        if (index % 25 == 9) send_report(now, to_ticks(now - kStartTime));
      }
      ASSERT_EQ(frames.size(), 120);
      EXPECT_THAT(warnings, testing::IsEmpty());
      for (std::size_t index = 0; index < frames.size(); ++index) {
        ASSERT_LE(std::chrono::abs(frames[index].capture_time - get_capture_time(index, kSlowdown)) / 1ms, 250)
            << index;
      }
    }
  }
}

TEST_F(RtpStreamTest, KeepsTheAgeOfAStallAmongBFramesBeforeTheFirstKeyframe) {
  encoder_options = kH264WithBFrames + " -r 5";
  start_stream(40);
  for (std::size_t index = 1; index < 40; ++index) {
    send_frame(index, get_capture_time(index, 6) + (index > 6 ? 3s : 0s),
               source_frames[index].frame.presentation_ticks);
  }
  reconnect();
  ASSERT_EQ(frames.size(), 30);
  EXPECT_LE(std::chrono::abs(frames.back().capture_time - get_capture_time(39, 6)), kTolerance);
}

TEST_F(RtpStreamTest, KeepsTheDisplayOrderWhileItCorrectsFastTimestamps) {
  encoder_options = kH264WithBFrames;
  start_stream(240);
  for (std::size_t index = 0; index < 240; ++index) {
    const std::size_t fast_count = std::max<std::size_t>(index, 60) - 60;
    send_frame(index, get_capture_time(index) - static_cast<int>(fast_count) * 22ms,
               source_frames[index].frame.presentation_ticks);
  }
  expect_pictures(pack_blocks(frames), hash_pictures("video.mp4"));
}

TEST(SourceClockRestartTest, ThePreviousStreamsFrameRateHidesNoDelay) {
  SourceClock clock;
  clock.reserve_reorder_depth(2);
  for (int index = 0; index < 10; ++index) {
    clock.date_frame({to_ticks(index * 1s), to_ticks(20ms), 0, index == 0, MonotonicTime{index * 1s}});
  }
  clock.restart();
  clock.set_earliest_start(MonotonicTime{10s});
  for (int index = 0; index < 100; ++index) {
    const MonotonicTime arrival_time{13s + index * 15ms};
    const FrameTimes times = clock.date_frame({to_ticks(index * 20ms), to_ticks(20ms), 0, index == 0, arrival_time});
    ASSERT_LE(times.capture_time - MonotonicTime{10s + index * 20ms}, kTolerance) << index;
  }
}

}  // namespace
}  // namespace ridgeline
