#include <fmt/format.h>

#include "media/ffmpeg/snapshot.h"
#include "media/synthetic_source.h"
#include "media/video_fixture.h"

namespace ridgeline {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

std::vector<Block> make_synthetic_blocks() {
  SyntheticSource source({});
  return pack_blocks(read_frames(source, 30));
}

class MuxerTest : public VideoFixture {
 protected:
  // Three GOPs of 10 frames, in 3 blocks each.
  std::vector<Block> encode_blocks(const std::string& options, const std::string& size = "160x96") {
    encode_video("video.mp4", options, 30, size);
    source_hashes = hash_pictures("video.mp4");
    return pack_blocks(read_file_frames("video.mp4", 30));
  }

  // Muxes `before` and then the same camera after a reboot, with a wall clock that is `utc_shift` later.
  void expect_step_at_reboot(const std::vector<Block>& before, Duration utc_shift, std::int64_t expected_step_ticks) {
    std::vector<Block> after = before;
    for (Block& block : after) {
      block.header.boot_id = BootId{2};
      block.header.capture_utc += utc_shift;
    }
    expect_pictures(concatenate(before, after), concatenate(source_hashes, source_hashes));
    const std::vector<std::int64_t> ticks = probe_presentation_ticks("remuxed");
    EXPECT_NEAR(ticks.at(30) - ticks.at(29), expected_step_ticks, 1);
  }

  Hashes source_hashes;
};

TEST_F(MuxerTest, MpegTsHoldsNothingBack) {
  const std::vector<Block> blocks = encode_blocks(kH264);
  const auto muxer = make_muxer(Container::kMpegTs);
  Bytes output;
  muxer->write_block(blocks[0], output);
  muxer->write_block(blocks[1], output);
  write_file("live.ts", output);
  EXPECT_EQ(hash_pictures("live.ts"), slice(source_hashes, 0, 8));
}

TEST_F(MuxerTest, Mp4PlaysFromAPipeBeforeItIsFinished) {
  const auto muxer = make_muxer(Container::kMp4);
  Bytes output;
  for (const Block& block : encode_blocks(kH264)) muxer->write_block(block, output);
  write_file("partial.mp4", output);
  EXPECT_EQ(hash_pictures("pipe:0 <partial.mp4"), slice(source_hashes, 0, 20));
}

TEST_F(MuxerTest, StartsAtTheFirstKeyframeBlock) {
  const std::vector<Block> blocks = encode_blocks(kH264);
  expect_pictures(slice(blocks, 1, 9), slice(source_hashes, 10, 30));
  EXPECT_THAT(mux_blocks(slice(blocks, 1, 3), Container::kMp4), testing::IsEmpty());
}

TEST_F(MuxerTest, KeepsTheDurationOfAGap) {
  for (const std::string& options : {kH264, kH265WithCra}) {
    const std::vector<Block> blocks = encode_blocks(options);
    expect_pictures(concatenate(slice(blocks, 0, 1), slice(blocks, 6, 9)),
                    concatenate(slice(source_hashes, 0, 4), slice(source_hashes, 20, 30)));
    const std::vector<std::int64_t> ticks = probe_presentation_ticks("remuxed");
    EXPECT_EQ(ticks.at(4) - ticks.at(0), 20 * kFrameTicks);
  }
}

TEST_F(MuxerTest, PlacesARebootByUtc) {
  expect_step_at_reboot(encode_blocks(kH264WithBFrames), 6s, 5 * kTicksPerSecond + kFrameTicks);
}

TEST_F(MuxerTest, StaysMonotonicIfUtcStepsBackAtAReboot) {
  expect_step_at_reboot(encode_blocks(kH264WithBFrames), -1h, kFrameTicks);
}

TEST_F(MuxerTest, KeepsAGapOfHours) {
  for (const std::string& options : {kH264, kH264WithBFrames, kH265WithBFrames}) {
    for (const Duration shift : {2h, 12h}) {
      expect_step_at_reboot(encode_blocks(options), shift, to_ticks(shift - 1s) + kFrameTicks);
    }
  }
}

TEST_F(MuxerTest, PlacesBlocksAtTheirPositionsAndKeepsTheDisplayOrder) {
  const std::vector<Block> blocks = encode_blocks(kH264WithBFrames);
  for (const Container container : {Container::kMpegTs, Container::kMp4}) {
    const auto muxer = make_muxer(container);
    Bytes output;
    for (std::size_t index = 0; index < blocks.size(); ++index) {
      // Forward inside the first GOP, and back by more than a frame inside the second.
      const Duration shift = index < 1 ? 0s : index < 4 ? 3s : 2950ms;
      muxer->write_block(blocks[index], output,
                         blocks[index].header.capture_utc - blocks[0].header.capture_utc + shift);
    }
    muxer->finish(output);
    write_file("placed", output);
    EXPECT_EQ(hash_pictures("placed"), source_hashes);
    const std::vector<std::int64_t> ticks = probe_presentation_ticks("placed");
    EXPECT_TRUE(std::ranges::adjacent_find(ticks, std::greater_equal()) == ticks.end());
    EXPECT_NEAR(ticks.at(10) - ticks.at(0), 10 * kFrameTicks + to_ticks(3s), 2);
    EXPECT_NEAR(ticks.at(29) - ticks.at(0), 29 * kFrameTicks + to_ticks(2950ms), 2);
  }
}

TEST_F(MuxerTest, Mp4HasTheSampleEntryThatAppleNeeds) {
  write_file("export.mp4", mux_blocks(encode_blocks(kH265WithBFrames + " -vf setsar=2"), Container::kMp4));
  EXPECT_EQ(run_command("ffprobe -v error -show_entries stream=codec_tag_string -of csv=p=0 export.mp4"), "hvc1\n");
  EXPECT_EQ(run_command("grep -c pasp export.mp4"), "1\n");
}

TEST_F(MuxerTest, Hvc1NeedsANewFileForANewResolution) {
  const Block small_block = encode_blocks(kH265WithCra).front();
  const Block large_block = encode_blocks(kH265WithCra, "320x192").front();
  for (const Container container : {Container::kMpegTs, Container::kMp4}) {
    const auto muxer = make_muxer(container);
    Bytes output;
    muxer->write_block(small_block, output);
    EXPECT_TRUE(muxer->matches_format(small_block));
    EXPECT_EQ(muxer->matches_format(large_block), container == Container::kMpegTs);
  }
}

TEST_F(MuxerTest, TagsOfAnyLengthReachBothContainers) {
  std::string title = "a";
  for (int count = 0; count < 200; ++count) title += "é";
  const Block block = encode_blocks(kH264).front();
  for (const Container container : {Container::kMpegTs, Container::kMp4}) {
    const auto muxer = make_muxer(container, {title, "2026-01-01T00:00:00.500000Z"});
    Bytes output;
    muxer->write_block(block, output);
    muxer->finish(output);
    write_file("tagged", output);
    EXPECT_THAT(run_command("ffprobe -v error -show_entries program_tags:format_tags tagged"),
                testing::AllOf(HasSubstr("=aééé"), HasSubstr("é\n"), HasSubstr("=2026-01-01T00:00:00.500000Z")));
  }
}

TEST_F(MuxerTest, PlaysAcrossAResolutionChange) {
  for (const std::string& options : {kH264, kH265WithCra}) {
    const std::vector<Block> small_blocks = encode_blocks(options);
    const Hashes small_hashes = source_hashes;
    const std::vector<Block> large_blocks = encode_blocks(options, "320x192");
    expect_pictures(concatenate(small_blocks, large_blocks), concatenate(small_hashes, source_hashes));
  }
}

TEST_F(MuxerTest, RejectsBadBlocksAndStillFinishes) {
  const Block h265_block = encode_blocks(kH265WithCra).front();
  const Block h264_block = encode_blocks(kH264).front();
  const auto muxer = make_muxer(Container::kMp4);
  Bytes output;
  const auto expect_error = [&](const Block& block, const std::string& expected_reason) {
    EXPECT_THAT([&] { muxer->write_block(block, output); }, ThrowsMessage<MediaError>(HasSubstr(expected_reason)));
  };
  expect_error(make_synthetic_blocks().front(), "synthetic");
  muxer->write_block(h264_block, output);
  expect_error(h265_block, "codec changed from h264 to hevc");
  expect_error({.media = h264_block.media.slice(0, 50)}, "malformed");
  muxer->finish(output);
  write_file("export.mp4", output);
  EXPECT_EQ(hash_pictures("export.mp4"), slice(source_hashes, 0, 4));
}

TEST_F(MuxerTest, CarriesSyntheticFramesInMpegTs) {
  SyntheticSource source({});
  const Frames frames = read_frames(source, 30);
  write_file("live.ts", mux_blocks(pack_blocks(frames), Container::kMpegTs));
  run_command("ffmpeg -nostdin -i live.ts -map 0 -c copy -f data payload");
  EXPECT_TRUE(read_file("payload") == join_frame_data(frames));
}

Bytes make_jpeg(const Block& block, int max_width = 0) {
  return make_jpeg_snapshot({&block, 1}, max_width).value().file;
}

using SnapshotTest = MuxerTest;

TEST_F(SnapshotTest, ShowsTheKeyframeInTheRightColors) {
  for (const std::string& options : {kH264 + " -colorspace bt709", kH265WithBFrames}) {
    write_file("snapshot.jpg", make_jpeg(encode_blocks(options, "640x360").at(3)));
    const std::string log = run_command(
        "ffmpeg -nostdin -i video.mp4 -i snapshot.jpg -f null - -lavfi "
        "'[0]trim=start_frame=10:end_frame=11,setpts=0,format=rgb24[a];[1]format=rgb24[b];[a][b]psnr'");
    EXPECT_GT(std::stod(log.substr(log.rfind("average:") + 8)), 32);
  }
}

TEST_F(SnapshotTest, ScalesDownButNotUp) {
  const Block block = encode_blocks(kH264).front();
  for (const auto& [max_width, expected_size] : {std::pair{80, "80,48\n"}, {1000, "160,96\n"}}) {
    write_file("snapshot.jpg", make_jpeg(block, max_width));
    EXPECT_EQ(run_command("ffprobe -v error -show_entries stream=width,height -of csv=p=0 snapshot.jpg"),
              expected_size);
  }
}

TEST_F(SnapshotTest, HasSquarePixels) {
  const std::vector<std::tuple<std::string, int, std::string>> cases{
      {"2/1", 0, "320,96\n"}, {"2/1", 160, "160,48\n"}, {"1/2", 0, "160,192\n"}};
  for (const auto& [ratio, max_width, expected_size] : cases) {
    write_file("snapshot.jpg",
               make_jpeg(encode_blocks(fmt::format("{} -vf setsar={}", kH264, ratio)).front(), max_width));
    EXPECT_EQ(run_command("ffprobe -v error -show_entries stream=width,height -of csv=p=0 snapshot.jpg"),
              expected_size);
  }
}

TEST_F(SnapshotTest, RejectsBlocksWithoutADecodablePicture) {
  const std::vector<Block> blocks = encode_blocks(kH264);
  Frames truncated = read_file_frames("video.mp4", 1);
  SharedBytes& data = truncated.front().frame.data;
  data = data.slice(0, data.size() - 500);
  EXPECT_THROW(make_jpeg(blocks.at(1)), MediaError);
  EXPECT_THROW(make_jpeg(make_synthetic_blocks().front()), MediaError);
  EXPECT_THROW(make_jpeg(pack_blocks(truncated).front()), MediaError);
}

class FrameTerminatorTest : public VideoFixture {};

// The input stays open until FFmpeg has exited, as during an outage.
TEST_F(FrameTerminatorTest, LetsFfmpegReadALargeFrameBeforeTheNextOneBegins) {
  encode_video("video.mp4", kH264 + " -vf noise=alls=100:allf=t -qp 5", 8, "640x360");
  const Frames frames = read_file_frames("video.mp4", 8);
  ASSERT_GT(frames.back().frame.data.size(), 256 << 10);
  const std::unique_ptr<Muxer> muxer = make_muxer(Container::kMpegTs);
  Bytes output;
  for (const Block& block : pack_blocks(frames)) {
    muxer->write_block(block, output);
    terminate_last_frame(output);
  }
  write_file("live.ts", output);
  EXPECT_THAT(
      run_command("mkfifo input && exec 3<>input && (cat live.ts 3>&- >input &) && timeout -s KILL 60 ffmpeg -nostdin "
                  "-v warning "
                  "-probesize 32 -fflags +noparse+nofillin -max_packet_size 16M -f mpegts -i pipe:3 -c copy "
                  "-copyinkf -frames:v 8 output.h264"),
      testing::Not(testing::HasSubstr("orrupt")));
  EXPECT_EQ(hash_pictures("output.h264"), hash_pictures("video.mp4"));
}

}  // namespace
}  // namespace ridgeline
