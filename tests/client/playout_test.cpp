#include "client/playout.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "media/frame_record.h"

namespace ridgeline {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr Duration kFrameInterval = 250ms;

// Block N has two frames, was captured at N * 500 ms, and is a keyframe block if N is even.
class PlayoutTest : public ::testing::Test {
 protected:
  Block make_frames(std::uint32_t sequence, StreamKind stream, std::uint16_t frame_count) const {
    const bool is_keyframe = sequence % (stream == StreamKind::kMain ? main_gop_block_count : 2) == 0;
    const Codec codec = stream == StreamKind::kMain ? Codec::kH264 : substream_codec;
    Bytes media;
    for (int index = 0; index < frame_count; ++index) {
      const std::int64_t ticks = 2 * sequence + index;
      append_frame_record({codec, is_keyframe && index == 0, ticks, ticks, SharedBytes(Bytes(frame_bytes))}, media);
    }
    return {{.id = {1, sequence},
             .duration = frame_count * kFrameInterval,
             .frame_count = frame_count,
             .is_keyframe = is_keyframe,
             .stream = stream},
            SharedBytes(std::move(media))};
  }
  Duration advance_to_end_of(std::uint32_t sequence) {
    const MonotonicTime capture_time{2 * sequence * kFrameInterval};
    now = std::max(now, capture_time + 2 * kFrameInterval);
    return now - capture_time;
  }
  void add_block(std::uint32_t sequence, StreamKind stream = StreamKind::kMain) {
    const Duration age = advance_to_end_of(sequence);
    playout.handle_live_block(now, make_frames(sequence, stream, 2), age);
  }
  void add_first_frame(std::uint32_t sequence) {
    const Duration age = advance_to_end_of(sequence);
    const Block part = make_frames(sequence, StreamKind::kMain, 1);
    playout.handle_early_frame(now, {part.header, part.media}, age);
  }
  // As "m3" for frame 3 of the main stream, and "s3" for that of the substream.
  std::vector<std::string> take_frames() {
    std::vector<std::string> names;
    while (const auto piece = playout.take_piece(now)) {
      const std::vector<VideoFrame> frames = parse_frame_records(piece->frames.media).value();
      EXPECT_EQ(frames.size(), piece->frames.header.frame_count);
      EXPECT_EQ(piece->capture_time, MonotonicTime{frames[0].decode_ticks * kFrameInterval});
      for (const VideoFrame& frame : frames) {
        names.push_back(
            fmt::format("{}{}", piece->frames.header.stream == StreamKind::kMain ? 'm' : 's', frame.decode_ticks));
      }
    }
    return names;
  }

  MonotonicTime now;
  std::size_t frame_bytes = 10;
  std::uint32_t main_gop_block_count = 2;
  Codec substream_codec = Codec::kH264;
  Playout playout;
};

TEST_F(PlayoutTest, NeedsTheSubstreamFromAGapInALongGopToTheNextKeyframe) {
  main_gop_block_count = 20;
  std::vector<std::uint32_t> sequences;
  // Neither the wait for the first keyframe nor an intact GOP needs it. Block 23 is lost.
  for (std::uint32_t sequence = 10; sequence < 50; ++sequence) {
    if (sequence != 23) add_block(sequence);
    take_frames();
    if (playout.needs_substream()) sequences.push_back(sequence);
  }
  EXPECT_THAT(sequences, ElementsAre(27, 28, 29, 30, 31, 32, 33, 34, 35, 36, 37, 38, 39));
}

TEST_F(PlayoutTest, NeedsNoSubstreamWhileANewSubscriptionAwaitsItsKeyframe) {
  main_gop_block_count = 20;
  add_block(0);
  take_frames();
  playout.handle_new_subscription();
  add_block(65);
  EXPECT_FALSE(playout.needs_substream());
}

TEST_F(PlayoutTest, ReturnsAnEarlyFrameAtOnceAndNotAgainWithItsBlock) {
  add_first_frame(0);
  EXPECT_THAT(take_frames(), ElementsAre("m0"));
  add_block(0);
  EXPECT_THAT(take_frames(), ElementsAre("m1"));
}

TEST_F(PlayoutTest, HoldsFramesBehindAGapUntilItIsRecovered) {
  add_first_frame(0);
  add_block(1);
  EXPECT_THAT(take_frames(), ElementsAre("m0"));
  add_block(0);
  EXPECT_THAT(take_frames(), ElementsAre("m1", "m2", "m3"));
}

TEST_F(PlayoutTest, ResumesAtAKeyframeAndNeverGoesBack) {
  add_first_frame(0);
  add_block(1);
  add_block(2);
  EXPECT_THAT(take_frames(), ElementsAre("m0", "m4", "m5"));
  add_block(0);
  EXPECT_THAT(take_frames(), IsEmpty());
}

TEST_F(PlayoutTest, DoesNotSkipTheRestOfAnExpiredBlockThatIsRecovered) {
  // Another gateway's bound can make the block younger than it was.
  for (const Duration age : {2100ms, 1900ms}) {
    playout = {};
    now = {};
    add_first_frame(0);
    add_block(1);
    EXPECT_THAT(take_frames(), ElementsAre("m0"));
    now = MonotonicTime{2100ms};
    EXPECT_THAT(take_frames(), IsEmpty());
    playout.handle_recovered_block(now, make_frames(0, StreamKind::kMain, 2), age);
    EXPECT_THAT(take_frames(), IsEmpty());
    add_block(2);
    EXPECT_THAT(take_frames(), ElementsAre("m4", "m5"));
  }
}

TEST_F(PlayoutTest, IgnoresAnEarlyFrameWhosePredecessorHasExpired) {
  add_first_frame(0);
  now = MonotonicTime{2010ms};
  EXPECT_THAT(take_frames(), IsEmpty());
  const Block block = make_frames(0, StreamKind::kMain, 2);
  const std::size_t record_size = block.media.size() / 2;
  playout.handle_early_frame(now, {block.header, block.media.slice(record_size, record_size)}, 1950ms);
  EXPECT_FALSE(playout.take_piece(now));
}

TEST_F(PlayoutTest, SlowConsumerSkipsToAKeyframeThatIsStillLive) {
  add_block(0);
  EXPECT_THAT(take_frames(), ElementsAre("m0", "m1"));
  for (std::uint32_t sequence = 1; sequence <= 6; ++sequence) add_block(sequence);
  EXPECT_THAT(take_frames(), ElementsAre("m8", "m9", "m10", "m11", "m12", "m13"));
}

TEST_F(PlayoutTest, PlaysTheSubstreamOnlyWhileTheMainStreamIsAbsent) {
  for (const std::uint32_t sequence : {0, 1}) {
    for (const StreamKind stream : kStreamKinds) add_block(sequence, stream);
  }
  add_block(2, StreamKind::kSubstream);
  EXPECT_THAT(take_frames(), ElementsAre("m0", "m1", "m2", "m3"));
  add_block(3, StreamKind::kSubstream);
  // Frame s4 may precede m3, since the streams' dates can be skewed.
  EXPECT_THAT(take_frames(), IsEmpty());
  for (const std::uint32_t sequence : {4, 5}) add_block(sequence, StreamKind::kSubstream);
  EXPECT_THAT(take_frames(), ElementsAre("s8", "s9"));
  // No frame has arrived sooner than kFrameInterval after its date, so the dates may be that early.
  EXPECT_EQ(playout.get_release_time(), now + 700ms + kFrameInterval);
  add_block(6, StreamKind::kSubstream);
  add_block(6);
  EXPECT_THAT(take_frames(), ElementsAre("s10", "s11", "m12", "m13"));
}

// After a slow start, ingest dates a stream early, and then removes that error gradually.
TEST_F(PlayoutTest, APromptSubstreamFrameDoesNotVouchForTheDatesOfEarlierOnes) {
  playout.handle_live_block(MonotonicTime{650ms}, make_frames(0, StreamKind::kSubstream, 2), 650ms);
  // Frame s3 is dated 750 ms, and may have been captured at 1,150 ms, which is after m4.
  playout.handle_live_block(MonotonicTime{1150ms}, make_frames(1, StreamKind::kSubstream, 2), 650ms);
  playout.handle_live_block(MonotonicTime{1260ms}, make_frames(2, StreamKind::kSubstream, 2), 260ms);
  now = MonotonicTime{1700ms};
  EXPECT_THAT(take_frames(), ElementsAre("s0", "s1"));
  add_block(2);
  EXPECT_THAT(take_frames(), ElementsAre("m4", "m5"));
}

TEST_F(PlayoutTest, DelaysTheSubstreamOnlyIfTheMainStreamCanReplaceIt) {
  add_block(0, StreamKind::kSubstream);
  EXPECT_THAT(take_frames(), IsEmpty());
  now = playout.get_release_time();
  EXPECT_THAT(take_frames(), ElementsAre("s0", "s1"));
  playout = Playout(StreamChoice::kSubstream);
  add_block(2, StreamKind::kSubstream);
  EXPECT_THAT(take_frames(), ElementsAre("s4", "s5"));
}

TEST_F(PlayoutTest, SlowConsumerStartsNoFrameOfALargeBlockAfterItsDeadline) {
  frame_bytes = 20'000;
  add_block(0);
  add_block(1);
  for (std::int64_t index = 0; index < 3; ++index) {
    const Block frames = playout.take_piece(now).value().frames;
    EXPECT_EQ(frames.header.frame_count, 1);
    EXPECT_EQ(frames.header.is_keyframe, index == 0);
    EXPECT_THAT(parse_frame_records(frames.media).value(),
                ElementsAre(testing::Field(&VideoFrame::decode_ticks, index)));
  }
  now += kLiveDeadline;
  EXPECT_THAT(take_frames(), IsEmpty());
}

TEST_F(PlayoutTest, NeverMixesCodecs) {
  substream_codec = Codec::kH265;
  add_block(0);
  EXPECT_THAT(take_frames(), ElementsAre("m0", "m1"));
  for (const std::uint32_t sequence : {2, 3}) add_block(sequence, StreamKind::kSubstream);
  EXPECT_THAT(take_frames(), IsEmpty());
}

TEST_F(PlayoutTest, DoesNotStartOnASubstreamWhoseCodecDiffersFromAnExpiredMainKeyframe) {
  substream_codec = Codec::kH265;
  advance_to_end_of(6);
  add_block(0);
  for (const std::uint32_t sequence : {6, 7, 8, 9}) {
    add_block(sequence, StreamKind::kSubstream);
    EXPECT_THAT(take_frames(), IsEmpty());
  }
  add_block(10);
  EXPECT_THAT(take_frames(), ElementsAre("m20", "m21"));
}

TEST_F(PlayoutTest, StartsOnASubstreamOfAnotherCodecOnlyAfterTheMainStreamHasStopped) {
  substream_codec = Codec::kH265;
  advance_to_end_of(6);
  add_block(0);
  for (std::uint32_t sequence = 7; sequence < 40; ++sequence) {
    // A long GOP continues until block 29.
    if (sequence < 30 && sequence % 2 == 1) add_block(sequence);
    add_block(sequence, StreamKind::kSubstream);
    EXPECT_THAT(take_frames(), IsEmpty());
  }
  std::vector<std::string> frames;
  for (std::uint32_t sequence = 40; sequence < 44; ++sequence) {
    add_block(sequence, StreamKind::kSubstream);
    std::ranges::copy(take_frames(), std::back_inserter(frames));
  }
  EXPECT_THAT(frames, testing::Contains("s80"));
}

TEST_F(PlayoutTest, CannotPlayASubstreamWhileItsCodecDiffers) {
  add_block(0);
  take_frames();
  EXPECT_TRUE(playout.can_play_substream());
  substream_codec = Codec::kH265;
  add_block(2, StreamKind::kSubstream);
  EXPECT_FALSE(playout.can_play_substream());
  substream_codec = Codec::kH264;
  add_block(4, StreamKind::kSubstream);
  EXPECT_TRUE(playout.can_play_substream());
}

TEST_F(PlayoutTest, ReturnsToALateMainStreamWithoutGoingBack) {
  // The main stream resumes at block 6, and is one or two blocks behind the substream.
  for (const std::uint32_t lag : {1, 2}) {
    playout = {};
    now = {};
    std::vector<std::string> frames;
    for (std::uint32_t sequence = 0; sequence < 12; ++sequence) {
      add_block(sequence, StreamKind::kSubstream);
      std::ranges::copy(take_frames(), std::back_inserter(frames));
      if (sequence >= 6 + lag) add_block(sequence - lag);
      std::ranges::copy(take_frames(), std::back_inserter(frames));
    }
    const int first_main_index = lag == 1 ? 12 : 16;
    std::vector<std::string> expected(24 - 2 * lag);
    for (int index = 0; index < std::ssize(expected); ++index) {
      expected[index] = fmt::format("{}{}", index < first_main_index ? 's' : 'm', index);
    }
    EXPECT_EQ(frames, expected);
  }
}

TEST_F(PlayoutTest, ReturnsWithoutGoingBackFromASubstreamThatIsDatedEarly) {
  // Frame N of the substream has the date of main frame N, but was captured after main frame N + 1.
  std::vector<std::string> frames;
  for (std::uint32_t sequence = 2; sequence < 10; ++sequence) {
    now = MonotonicTime{650ms + sequence * 500ms};
    add_block(sequence, StreamKind::kSubstream);
    if (sequence >= 6) add_block(sequence);
    for (int step = 0; step < 5; ++step, now += 100ms) std::ranges::copy(take_frames(), std::back_inserter(frames));
  }
  const auto first_main_frame = std::ranges::find(frames, "m12");
  ASSERT_NE(first_main_frame, frames.end());
  EXPECT_THAT(std::vector(frames.begin(), first_main_frame), ElementsAre("s4", "s5", "s6", "s7", "s8", "s9"));
}

}  // namespace
}  // namespace ridgeline
