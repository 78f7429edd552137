// Outputs of H.264 whose keyframes are not IDRs, or whose parameter sets are unusual.

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "media/ffmpeg/snapshot.h"
#include "media/nal_unit.h"
#include "media/video_fixture.h"
#include "support/known_bug.h"

namespace ridgeline {
namespace {

class RecoveryPointTest : public VideoFixture {
 protected:
  // Returns each decoded picture's index in the source, or -1.
  std::vector<std::ptrdiff_t> find_source_indexes(const Frames& frames, const Hashes& source_hashes) {
    std::vector<std::ptrdiff_t> indexes;
    for (const std::string& hash : hash_remuxed_pictures(pack_blocks(frames))) {
      const auto match = std::ranges::find(source_hashes, hash);
      indexes.push_back(match == source_hashes.end() ? -1 : match - source_hashes.begin());
    }
    return indexes;
  }
};

// The order count wraps after 32 frames or fewer, so the gaps reach all of its phases.
TEST_F(RecoveryPointTest, ResumesAnOpenGopWithTheSourcesPicturesInOrder) {
  decoder_log_level = "fatal";
  for (const char* options : {"-g 48", "-g 50 -slices 2", "-g 47 -b-pyramid none -coder vlc"}) {
    encode_video("video.mp4", fmt::format("{} -x264-params open-gop=1 {}", kH264WithBFrames, options), 220);
    const Hashes source_hashes = hash_pictures("video.mp4");
    const Frames frames = read_file_frames("video.mp4", 220);
    const std::vector<std::size_t> keyframe_indexes = find_keyframe_indexes(frames);
    const auto second_index = static_cast<std::ptrdiff_t>(keyframe_indexes.at(2));
    const auto third_index = static_cast<std::ptrdiff_t>(keyframe_indexes.at(4));
    for (std::ptrdiff_t end_index = 52; end_index < 85; end_index += 5) {
      SCOPED_TRACE(testing::Message() << options << ", up to frame " << end_index);
      const Frames resumed =
          concatenate(concatenate(slice(frames, 0, end_index), slice(frames, second_index, end_index + 100)),
                      slice(frames, third_index, 220));
      const std::vector<std::ptrdiff_t> indexes = find_source_indexes(resumed, source_hashes);
      EXPECT_THAT(indexes, testing::Each(testing::Ge(0)));
      EXPECT_TRUE(std::ranges::is_sorted(indexes)) << testing::PrintToString(indexes);
      // Each gap costs up to three leading pictures.
      EXPECT_GE(indexes.size() + 6, resumed.size());
    }
  }
}

class IdrKeyframeTest : public VideoFixture {
 protected:
  static constexpr std::size_t kPictureBytes = std::size_t{160} * 96;

  // The luma planes, in display order.
  Bytes decode_pictures(const std::string& name) {
    run_command(
        fmt::format("ffmpeg -nostdin -y -v fatal -i {} -fps_mode passthrough -pix_fmt gray -f rawvideo luma", name));
    return read_file("luma");
  }

  // Writes output.ts. Expects the pictures and times of the untranscoded output, except for `omitted_count` that
  // precede the last `compared_count`, and an IDR picture for each of `idr_count` keyframes.
  void expect_transcoded_pictures(const Frames& frames, std::size_t idr_count, std::size_t omitted_count = 0,
                                  std::optional<std::size_t> compared_count = std::nullopt) {
    write_file("original.ts", mux_blocks(pack_blocks(frames), Container::kMpegTs));
    write_file("output.ts", mux_blocks(pack_blocks(frames), Container::kMpegTsWithIdrKeyframes));
    const Bytes expected = decode_pictures("original.ts");
    const Bytes actual = decode_pictures("output.ts");
    ASSERT_GT(actual.size(), 20 * kPictureBytes);
    ASSERT_EQ(actual.size() / kPictureBytes + omitted_count, expected.size() / kPictureBytes);
    for (std::size_t count = 1; count <= compared_count.value_or(actual.size() / kPictureBytes); ++count) {
      double squared_error = 0;
      for (std::size_t offset = 0; offset < kPictureBytes; ++offset) {
        squared_error += std::pow(actual[actual.size() - count * kPictureBytes + offset] -
                                      expected[expected.size() - count * kPictureBytes + offset],
                                  2);
      }
      // A PSNR of 35 dB.
      EXPECT_LT(squared_error / kPictureBytes, 20) << count << " pictures from the end";
    }
    EXPECT_EQ(probe_presentation_ticks("output.ts").back(), probe_presentation_ticks("original.ts").back());

    run_command("ffmpeg -nostdin -y -v fatal -i output.ts -c copy output.h264");
    const Bytes stream = read_file("output.h264");
    EXPECT_EQ(std::ranges::count_if(split_annex_b(stream),
                                    [](ByteView nal_unit) {
                                      return classify_nal_unit(Codec::kH264, nal_unit) == NalKind::kIdrSlice &&
                                             is_first_slice(Codec::kH264, nal_unit);
                                    }),
              idr_count);
  }
};

// MediaMTX starts an HLS segment only at an IDR picture.
TEST_F(IdrKeyframeTest, GivesAnIdrPictureForEachKeyframeOfAnOpenGopStream) {
  decoder_log_level = "fatal";
  encode_video("video.mp4", kH264WithBFrames + " -x264-params open-gop=1", 90);
  const Frames frames = read_file_frames("video.mp4", 90);
  const std::vector<std::size_t> indexes = find_keyframe_indexes(frames);
  const auto get_index = [&](std::size_t gop_index) { return static_cast<std::ptrdiff_t>(indexes.at(gop_index)); };
  expect_transcoded_pictures(slice(frames, get_index(1), 90), 8);
  expect_transcoded_pictures(
      concatenate(slice(frames, get_index(1), get_index(3) + 5), slice(frames, get_index(5), 90)), 7);
  // The first GOP is closed, and is copied. Only the second one's leading picture is omitted.
  expect_transcoded_pictures(frames, 9, 1, 80);
}

TEST_F(IdrKeyframeTest, GivesNoPictureFromBeforeAGapAfterIt) {
  decoder_log_level = "fatal";
  encode_video("video.mp4", kH264WithBFrames + " -x264-params open-gop=1", 150);
  const Frames frames = read_file_frames("video.mp4", 150);
  const std::vector<std::size_t> indexes = find_keyframe_indexes(frames);
  const auto get_index = [&](std::size_t gop_index) { return static_cast<std::ptrdiff_t>(indexes.at(gop_index)); };
  // The second part is a lone keyframe, as in an overload.
  const Frames first_part = slice(frames, get_index(1), get_index(3));
  const Frames two_parts = concatenate(first_part, slice(frames, get_index(7), get_index(7) + 1));
  const auto probe_unfinished_output = [&](const Frames& input, Container container) {
    const std::unique_ptr<Muxer> muxer = make_muxer(container);
    Bytes output;
    for (const Block& block : pack_blocks(input)) muxer->write_block(block, output);
    write_file("output.ts", output);
    return probe_presentation_ticks("output.ts");
  };
  std::vector<std::int64_t> expected_ticks = probe_unfinished_output(first_part, Container::kMpegTsWithIdrKeyframes);
  expected_ticks.push_back(std::ranges::max(probe_unfinished_output(two_parts, Container::kMpegTs)));
  EXPECT_EQ(probe_unfinished_output(two_parts, Container::kMpegTsWithIdrKeyframes), expected_ticks);

  // The pictures that the decoder held at the gap are omitted.
  const Frames last_part = slice(frames, get_index(11), 150);
  expect_transcoded_pictures(concatenate(first_part, last_part), 6, 2, 30);
}

TEST_F(IdrKeyframeTest, GivesIdrPicturesForAnIntraRefreshStream) {
  decoder_log_level = "fatal";
  encode_video("video.mp4", kH264 + " -g 20 -refs 1 -intra-refresh 1", 100);
  expect_transcoded_pictures(slice(read_file_frames("video.mp4", 100), 20, 100), 4);
}

TEST_F(IdrKeyframeTest, FollowsAChangeOfResolution) {
  encode_video("small.h264", kH264WithBFrames + " -x264-params open-gop=1", 30);
  encode_video("large.h264", kH264WithBFrames + " -x264-params open-gop=1", 30, "320x192");
  run_command("cat small.h264 large.h264 >video.h264");
  write_file("output.ts",
             mux_blocks(pack_blocks(read_file_frames("video.h264", 60)), Container::kMpegTsWithIdrKeyframes));
  const std::string widths = run_command("ffprobe -v error -show_entries frame=width -of default=nw=1:nk=1 output.ts");
  EXPECT_THAT(widths, testing::MatchesRegex("(160\n){29}(320\n){30}"));
}

// MediaMTX ends its HLS stream at a BLA picture. The order count wraps at 64 here, so the gaps reach its phases.
TEST_F(IdrKeyframeTest, ResumesH265WithoutABlaPicture) {
  decoder_log_level = "fatal";
  for (const std::string& options : {kH265WithCra, kH265 + ":bframes=3:b-adapt=0"}) {
    encode_video("video.mp4", options + ":log2-max-poc-lsb=6", 120);
    const Frames frames = read_file_frames("video.mp4", 120);
    const std::vector<std::size_t> indexes = find_keyframe_indexes(frames);
    const auto get_index = [&](std::size_t gop_index) { return static_cast<std::ptrdiff_t>(indexes.at(gop_index)); };
    for (std::size_t gop_index = 3; gop_index < 10; ++gop_index) {
      SCOPED_TRACE(testing::Message() << options << ", from GOP " << gop_index);
      const std::vector<Block> blocks =
          pack_blocks(concatenate(slice(frames, 0, get_index(2)), slice(frames, get_index(gop_index), 120)));
      write_file("output.ts", mux_blocks(blocks, Container::kMpegTsWithIdrKeyframes));
      EXPECT_EQ(hash_pictures("output.ts"), hash_remuxed_pictures(blocks));
      run_command("ffmpeg -nostdin -y -v fatal -i output.ts -c copy output.h265");
      const Bytes stream = read_file("output.h265");
      for (const ByteView nal_unit : split_annex_b(stream)) EXPECT_NE(nal_unit[0] >> 1, 18);
    }
  }
}

TEST_F(IdrKeyframeTest, CopiesClosedGopsAndH265) {
  for (const std::string& options : {kH264WithBFrames, kH265WithCra}) {
    encode_video("video.mp4", options);
    const std::vector<Block> blocks = pack_blocks(read_file_frames("video.mp4", 30));
    EXPECT_EQ(mux_blocks(blocks, Container::kMpegTsWithIdrKeyframes), mux_blocks(blocks, Container::kMpegTs));
  }
}

TEST_F(RecoveryPointTest, ShowsNoPartlyRefreshedPictureAfterAGap) {
  for (const char* options : {"", "-vf setsar=0", "-vf setsar=4/3 -flags +ildct", "-vf setsar=7/5,crop=150:90"}) {
    SCOPED_TRACE(options);
    encode_video("video.mp4", fmt::format("{} -g 20 -refs 1 -intra-refresh 1 {}", kH264, options), 160);
    const Frames frames = read_file_frames("video.mp4", 160);
    ASSERT_THAT(find_keyframe_indexes(frames), testing::IsSupersetOf({60, 120}));
    const Frames resumed =
        concatenate(concatenate(slice(frames, 0, 25), slice(frames, 60, 95)), slice(frames, 120, 160));
    const std::vector<std::ptrdiff_t> indexes = find_source_indexes(resumed, hash_pictures("video.mp4"));
    EXPECT_THAT(indexes, testing::Each(testing::Ge(0)));
    EXPECT_THAT(indexes, testing::IsSupersetOf({24, 85, 94, 145, 159}));
    write_file("export.mp4", mux_blocks(pack_blocks(resumed), Container::kMp4));
    EXPECT_EQ(hash_pictures("export.mp4"), hash_remuxed_pictures(pack_blocks(resumed)));
  }
}

// frame_num wraps at 16, so the recovery points reach all of its values.
TEST_F(RecoveryPointTest, ShowsNoPartlyRefreshedPictureAtAnyFrameNumber) {
  decoder_log_level = "fatal";
  for (const char* options : {"", "-flags +ildct"}) {
    encode_video("video.mp4", fmt::format("{} -g 11 -refs 1 -intra-refresh 1 {}", kH264, options), 220);
    const Hashes source_hashes = hash_pictures("video.mp4");
    const Frames frames = read_file_frames("video.mp4", 220);
    for (std::ptrdiff_t index = 22; index < 198; index += 11) {
      SCOPED_TRACE(testing::Message() << options << ", from frame " << index);
      ASSERT_TRUE(frames.at(index).frame.is_keyframe);
      const Frames part = slice(frames, index, index + 22);
      std::vector<std::ptrdiff_t> indexes;
      for (const Frames& output : {concatenate(slice(frames, 0, 1 + index % 16), part), part}) {
        indexes = find_source_indexes(output, source_hashes);
        EXPECT_THAT(indexes, testing::Each(testing::Ge(0)));
        ASSERT_THAT(indexes, testing::Contains(index + 21));
      }
      const Snapshot snapshot = make_idr_snapshot(pack_blocks(part)).value_or(Snapshot{});
      write_file("snapshot.h264", snapshot.file);
      const std::string report = run_command(fmt::format(
          "ffmpeg -nostdin -i snapshot.h264 -i video.mp4 -lavfi '[1]trim=start_frame={}:end_frame={},setpts=0[source];"
          "[0]setpts=0[snapshot];[snapshot][source]psnr' -f null -",
          indexes.front(), indexes.front() + 1));
      EXPECT_GT(std::stod(report.substr(report.find("average:") + 8)), 35) << "PSNR in dB";
    }
  }
}

TEST_F(RecoveryPointTest, ShowsPartlyRefreshedPicturesAfterAGapWithBFrames) {
  decoder_log_level = "fatal";
  encode_video("video.mp4", kH264WithBFrames + " -bf 2 -g 30 -refs 1 -intra-refresh 1", 300);
  const Hashes source_hashes = hash_pictures("video.mp4");
  const Frames frames = read_file_frames("video.mp4", 300);
  std::ptrdiff_t garbled_count = 0;
  for (const std::size_t index : slice(find_keyframe_indexes(frames), 2, 8)) {
    const auto begin_index = static_cast<std::ptrdiff_t>(index);
    const Frames resumed = concatenate(slice(frames, 0, 40), slice(frames, begin_index, begin_index + 66));
    const std::vector<std::ptrdiff_t> indexes = find_source_indexes(resumed, source_hashes);
    ASSERT_THAT(indexes, testing::Contains(begin_index + 60)) << index;
    garbled_count += std::ranges::count(indexes, -1);
  }
  EXPECT_KNOWN_BUG(360, garbled_count == 0);
}

TEST_F(RecoveryPointTest, HidesNoPictureAfterAPauseOfAnIntraRefreshEncoder) {
  encode_video("video.mp4", kH264 + " -g 20 -refs 1 -intra-refresh 1", 60);
  Frames frames = read_file_frames("video.mp4", 60);
  for (std::size_t index = find_keyframe_indexes(frames).at(1); index < 60; ++index) frames[index].capture_time += 1s;
  expect_pictures(pack_blocks(frames), hash_pictures("video.mp4"));
}

TEST_F(RecoveryPointTest, StartsAnOutputBehindStoredKeyframesWithoutParameterSets) {
  encode_video("video.mp4", kH264, 30);
  Frames frames = read_file_frames("video.mp4", 30);
  Bytes slice_data;
  append_nal_unit(split_annex_b(frames.front().frame.data.view()).back(), slice_data);
  frames.front().frame.data = SharedBytes(std::move(slice_data));
  expect_pictures(pack_blocks(frames), slice(hash_pictures("video.mp4"), 10, 30));
}

TEST_F(RecoveryPointTest, ExportsAStreamThatHasUsedEverySequenceParameterSetId) {
  std::string command = "ffmpeg -nostdin -v error -f lavfi -i testsrc2=s=160x96:r=30";
  for (int id = 0; id < 32; ++id) {
    command += fmt::format(" {} -threads 1 -frames:v 2 -x264-params sps-id={} part{:02}.h264", kH264, id, id);
  }
  run_command(command + " && cat part*.h264 part*.h264 >video.h264");
  expect_pictures(pack_blocks(slice(read_file_frames("video.h264", 80), 70, 80)),
                  slice(hash_pictures("video.h264"), 70, 80));
}

}  // namespace
}  // namespace ridgeline
