// Dates and damage in sessions whose camera does not state its clock.

#include "media/rtp_stream_fixture.h"

namespace ridgeline {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

TEST_F(RtpStreamTest, DatesACachedGopAndAStallByTheirTimestamps) {
  start_stream(90);
  for (std::size_t index = 0; index < 90; ++index) {
    // The first 20 frames arrive at once, and so do those from 30 to 70.
    send_frame(index, get_capture_time(std::max<std::size_t>(index, index < 30 ? 20 : 70)));
    if (index == 30) {
      EXPECT_EQ(ingest.get_pause_cause(), GapCause::kSourceLate);
    }
  }
  expect_true_dates(90);
  EXPECT_THAT(warnings, ElementsAre(HasSubstr("video arrives 1.3 s late")));
}

TEST_F(RtpStreamTest, DatesTheFirstFramesOfASlowStartWithoutReplies) {
  start_stream(60);
  ingest.get_clock().set_earliest_start(kStartTime - 7s);
  for (std::size_t index = 0; index < 60; ++index) send_frame(index, get_capture_time(index));
  expect_true_dates(60);
}

// The camera captures 25 frames a second and stamps them as 30. After a stall of 3 s, they arrive 2% faster than that.
TEST_F(RtpStreamTest, KeepsTheDatesOfHeldFramesIfTheTimestampsAreSlow) {
  start_stream(240);
  ingest.get_clock().set_earliest_start(kStartTime - 3s);
  for (std::size_t index = 0; index < 240; ++index) {
    send_frame(index, get_capture_time(index, 1.2 / 1.02));
    ingest.get_clock().add_round_trip(1ms);
  }
  ASSERT_EQ(frames.size(), 240);
  for (std::size_t index = 0; index < 60; ++index) {
    EXPECT_LT(to_seconds(frames[index].capture_time - (get_capture_time(index, 1.2) - 3s)), 0.1) << index;
  }
}

TEST_F(RtpStreamTest, DatesASlowStartDuringAPauseOfTheReceiver) {
  start_stream(210);
  ingest.get_clock().set_earliest_start(kStartTime - 1600ms);
  for (std::size_t index = 0; index < 210; ++index) {
    send_frame(index, std::max(get_capture_time(index), get_capture_time(65) + 10ms));
  }
  expect_true_dates(210, 11ms);
}

// The receiver is paused for 7 s, from before the first frame or from the tenth.
TEST_F(RtpStreamTest, DatesASlowStartDuringALongPauseWithoutReconnecting) {
  for (const std::size_t first_paused_index : {0, 10}) {
    ingest.get_clock() = {};
    frames.clear();
    start_stream(420);
    ingest.get_clock().set_earliest_start(kStartTime - 1700ms);
    for (std::size_t index = 0; index < 420; ++index) {
      send_frame(index, get_capture_time(index < first_paused_index ? index : std::max<std::size_t>(index, 210)));
      ASSERT_FALSE(ingest.get_clock().needs_reconnection()) << first_paused_index << " " << index;
    }
    expect_true_dates(420, 11ms);
  }
}

TEST_F(RtpStreamTest, RepeatedPausesDoNotProlongTheHold) {
  start_stream(540);
  ingest.get_clock().set_earliest_start(kStartTime - 3s);
  for (std::size_t index = 0; index < 540; ++index) send_frame(index, get_capture_time((index + 89) / 90 * 90));
  EXPECT_EQ(frames.size(), 540);
}

TEST_F(RtpStreamTest, KeepsTheAgeOfAStallBeforeTheFirstFrame) {
  start_stream(400);
  ingest.get_clock().set_earliest_start(kStartTime);
  for (std::size_t index = 0; index < 400; ++index) send_frame(index, get_capture_time(index, 1 / 1.2) + 4s);
  expect_true_dates(400, 5ms);
}

TEST_F(RtpStreamTest, KeepsTheAgeOfAFirstBurstThatHasAHole) {
  start_stream(300);
  ingest.get_clock().set_earliest_start(kStartTime);
  for (std::size_t index = 0; index < 300; ++index) {
    if (index < 30 || index >= 120) send_frame(index, get_capture_time(std::max<std::size_t>(index, 120)));
  }
  frames.resize(30);
  expect_true_dates(30);
}

TEST_F(RtpStreamTest, KeepsTheAgeOfASlowCatchUpAfterAFirstBurst) {
  start_stream(400);
  ingest.get_clock().set_earliest_start(kStartTime);
  for (std::size_t index = 0; index < 400; ++index) {
    send_frame(index, get_capture_time(std::max<std::size_t>(index, 30) - 30, 1 / 1.02) + 4s);
  }
  expect_true_dates(400, 5ms);
}

TEST_F(RtpStreamTest, ReturnsTheWaitingFramesWhenTheSessionEnds) {
  start_stream(30);
  ingest.get_clock().set_earliest_start(kStartTime);
  for (std::size_t index = 0; index < 30; ++index) send_frame(index, get_capture_time(index, 1 / 1.2) + 4s);
  EXPECT_THAT(frames, IsEmpty());
  frames = stream->take_held_frames();
  expect_true_dates(30);
}

TEST_F(RtpStreamTest, DiscardsACachedGopIfTheSessionEndsWithIt) {
  start_stream(20);
  for (std::size_t index = 0; index < 20; ++index) send_frame(index, kStartTime);
  EXPECT_THAT(concatenate(frames, stream->take_held_frames()), IsEmpty());
}

TEST_F(RtpStreamTest, CorrectsSlowTimestampsBySenderReports) {
  start_stream(300);
  for (std::size_t index = 0; index < 300; ++index) {
    const MonotonicTime now = get_capture_time(index, 1.1);
    send_frame(index, now);
    if (index % 60 == 5) send_report(now, static_cast<std::int64_t>(index) * kFrameTicks);
  }
  EXPECT_LE(std::chrono::abs(frames.back().capture_time - get_capture_time(299, 1.1)), 20ms);
  EXPECT_THAT(warnings, ElementsAre(HasSubstr("timestamps run too slowly")));
}

TEST_F(RtpStreamTest, DropsFramesWhoseReferencesTheCameraDroppedWithoutAGapInTheNumbers) {
  start_stream(60);
  for (std::size_t index = 0; index < 60; ++index) {
    // The second hole is as long as two GOPs, so the order counts continue across it.
    if (index < 12 || (index >= 17 && index < 24) || index >= 44) send_frame(index, get_capture_time(index));
  }
  EXPECT_THAT(find_damage_indexes(frames), ElementsAre(12, 16));
  const Hashes hashes = hash_pictures("video.mp4");
  expect_pictures(pack_blocks(frames),
                  concatenate(concatenate(slice(hashes, 0, 12), slice(hashes, 20, 24)), slice(hashes, 50, 60)));
}

TEST_F(RtpStreamTest, KeepsEveryFrameOfAnEncoderThatPauses) {
  start_stream(30);
  source_frames.insert(source_frames.begin() + 15, 63, {});
  for (std::size_t index = 0; index < 93; ++index) {
    if (index < 15 || index >= 78) send_frame(index, get_capture_time(index));
  }
  expect_pictures(pack_blocks(frames), hash_pictures("video.mp4"));
  EXPECT_NEAR(frames[15].frame.decode_ticks - frames[14].frame.decode_ticks, 64 * kFrameTicks, 10);
  EXPECT_THAT(warnings, IsEmpty());
}

TEST_F(RtpStreamTest, DiscardsDeclaredParameterSetsThatTheStreamContradicts) {
  start_stream(20, {0, 0, 0, 1, 0x67, 0x64, 0, 0x1F, 0x23, 0xFF, 0, 0, 0, 1, 0x68, 0x23, 0xFF});
  for (std::size_t index = 3; index < 20; ++index) send_frame(index, get_capture_time(index));
  EXPECT_EQ(join_frame_data(frames), join_frame_data(slice(source_frames, 10, 20)));
}

}  // namespace
}  // namespace ridgeline
