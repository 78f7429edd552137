// Frames that a camera omits before it numbers its packets, and pauses of its encoder that look alike.

#include "core/random.h"
#include "media/rtp_stream_fixture.h"

namespace ridgeline {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

constexpr int kFrameCount = 120;

class OmittedFrameTest : public RtpStreamTest {
 protected:
  // Sends all frames but `omitted_count` from `first_index` on, with the timestamps of the encoder.
  void send_frames_except(std::size_t first_index, std::size_t omitted_count) {
    reset_receiver();
    for (std::size_t index = 0; index < source_frames.size(); ++index) {
      if (index >= first_index && index < first_index + omitted_count) continue;
      send_frame(index, get_capture_time(index), source_frames[index].frame.presentation_ticks);
    }
    frames = concatenate(frames, stream->take_held_frames());
  }
};

class OmittedFrameByEncoderTest : public OmittedFrameTest, public testing::WithParamInterface<std::string> {};

TEST_P(OmittedFrameByEncoderTest, DeliversOnlyTheEncodersPictures) {
  encoder_options = GetParam();
  start_stream(kFrameCount);
  const Hashes source_hashes = hash_pictures("video.mp4");
  send_frames_except(0, 0);
  EXPECT_THAT(find_damage_indexes(frames), IsEmpty());
  EXPECT_EQ(join_frame_data(frames), join_frame_data(source_frames));

  // One reference frame, an IDR, 400 ms, a period of frame_num, and a GOP.
  const std::size_t gop_index = find_keyframe_indexes(source_frames).at(1);
  const std::size_t next_gop_index = find_keyframe_indexes(source_frames).at(2);
  for (const auto& [first_index, count] :
       std::vector<std::pair<std::size_t, std::size_t>>{{gop_index + 1, 1},
                                                        {next_gop_index, 1},
                                                        {gop_index + 5, 12},
                                                        {gop_index + 9, 16},
                                                        {gop_index + 9, gop_index}}) {
    SCOPED_TRACE(testing::Message() << count << " frames from " << first_index);
    send_frames_except(first_index, count);
    EXPECT_THAT(find_damage_indexes(frames), SizeIs(1));
    EXPECT_THAT(hash_remuxed_pictures(pack_blocks(frames)), testing::IsSubsetOf(source_hashes));
    EXPECT_GE(frames.size(), kFrameCount - 2 * gop_index);
  }
}

// A GOP of 33 frames makes frame_num continue across a lost IDR.
INSTANTIATE_TEST_SUITE_P(Encoders, OmittedFrameByEncoderTest,
                         testing::Values(kH264 + " -g 33", kH264 + " -g 34 -profile:v baseline",
                                         kH264WithBFrames + " -g 33",
                                         kH264WithBFrames +
                                             " -g 33 -bf 2 -b-pyramid none -refs 4 -weightp 2 -flags +ildct",
                                         kH265 + ":keyint=33:scenecut=0:bframes=0:open-gop=0",
                                         kH265WithBFrames + ":keyint=33:scenecut=0:b-adapt=0:scaling-list=default"));

TEST_F(OmittedFrameTest, KeepsEveryFrameOfAnOpenGop) {
  for (const std::string& options : {kH264WithBFrames + " -x264-params open-gop=1", kH265 + ":bframes=3"}) {
    encoder_options = options;
    start_stream(60);
    send_frames_except(0, 0);
    EXPECT_THAT(frames, SizeIs(60));
    EXPECT_THAT(warnings, IsEmpty());
  }
}

TEST_F(OmittedFrameTest, KeepsEveryFrameAfterAPauseThatIsNoPeriodOfFrameNum) {
  // With 16 reference frames, frame_num has 5 bits.
  encoder_options = kH264 + " -g 40 -refs 16";
  start_stream(80);
  for (std::size_t index = 0; index < 80; ++index) {
    const std::size_t slot = index + (index + 30) / 40 * 16;
    send_frame(index, get_capture_time(slot), static_cast<std::int64_t>(slot) * kFrameTicks);
  }
  EXPECT_THAT(frames, SizeIs(80));
  EXPECT_THAT(warnings, IsEmpty());
}

TEST_F(OmittedFrameTest, KeepsEveryFrameAtAVariableFrameRate) {
  encoder_options = kH264 + " -g 50";
  start_stream(150);
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    reset_receiver();
    Random random(seed);
    Duration elapsed{};
    for (std::size_t index = 0; index < 150; ++index) {
      send_frame(index, kStartTime + elapsed, to_ticks(elapsed));
      elapsed += 40ms + std::chrono::round<Duration>(960ms * random.draw_unit());
    }
    EXPECT_THAT(frames, SizeIs(150)) << seed;
  }
}

TEST_F(OmittedFrameTest, WaitsForTheParameterSetsOfAnIntraRefreshStream) {
  encoder_options = kH264 + " -refs 1 -intra-refresh 1";
  start_stream(60);
  const std::size_t complete_index = find_keyframe_indexes(source_frames).at(3);
  for (std::size_t index = 5; index < complete_index; ++index) {
    Bytes slices;
    for (const ByteView nal_unit : split_annex_b(source_frames[index].frame.data.view())) {
      if (!is_parameter_set(classify_nal_unit(Codec::kH264, nal_unit))) append_nal_unit(nal_unit, slices);
    }
    source_frames[index].frame.data = SharedBytes(std::move(slices));
  }
  for (std::size_t index = 5; index < 60; ++index) send_frame(index, get_capture_time(index));
  // Without an IDR the marker bit is not trusted, so the last frame stays incomplete.
  EXPECT_EQ(join_frame_data(frames),
            join_frame_data(slice(source_frames, static_cast<std::ptrdiff_t>(complete_index), 59)));
  EXPECT_THAT(warnings, testing::Contains(HasSubstr("cannot decode the keyframe")));
}

}  // namespace
}  // namespace ridgeline
