// One output that alternates between a camera's main stream and its substream.
#include "media/video_fixture.h"

namespace ridgeline {
namespace {

class StreamSwitchTest : public VideoFixture {
 protected:
  // GOPs of 10 frames in 3 blocks, whose capture times count from 0.
  std::vector<Block> encode_stream(StreamKind stream, const std::string& options, int frame_count) {
    encode_video("video.mp4", options, frame_count, stream == StreamKind::kMain ? "160x96" : "80x48");
    std::vector<Block> blocks = pack_blocks(read_file_frames("video.mp4", frame_count));
    const Duration origin = blocks.front().header.capture_time.time_since_epoch();
    for (Block& block : blocks) {
      block.header.stream = stream;
      block.header.capture_time -= origin;
      block.header.capture_utc -= origin;
    }
    return blocks;
  }
};

TEST_F(StreamSwitchTest, DropsTheLeadingPicturesOfAnOpenGop) {
  decoder_log_level = "fatal";
  const std::string options = kH264WithBFrames + " -x264-params open-gop=1:b-pyramid=none";
  const std::vector<Block> main = encode_stream(StreamKind::kMain, options, 60);
  const std::vector<Block> substream = encode_stream(StreamKind::kSubstream, options, 60);
  const auto is_keyframe = [](const Block& block) { return block.header.is_keyframe; };
  const auto keyframe = std::find_if(main.begin() + 1, main.end(), is_keyframe);
  const std::vector<Block> before = slice(substream, 0, keyframe - main.begin());
  const std::vector<Block> after(keyframe, main.end());
  // An output that starts at the keyframe has no leading pictures.
  write_file("alone.ts", mux_blocks(after, Container::kMpegTs));
  write_file("before.ts", mux_blocks(before, Container::kMpegTs));
  write_file("both.ts", mux_blocks(concatenate(before, after), Container::kMpegTs));
  const auto count_packets = [&](const std::string& name) {
    return std::stoi(run_command("ffprobe -v fatal -show_entries packet=pts -of default=nw=1 " + name + " | wc -l"));
  };
  EXPECT_EQ(count_packets("both.ts"), count_packets("before.ts") + count_packets("alone.ts"));
}

TEST_F(StreamSwitchTest, TimestampsFollowTheCaptureTimeThroughOverlapsAndUtcSteps) {
  const PerStream<std::vector<Block>> streams{encode_stream(StreamKind::kMain, kH264, 300),
                                              encode_stream(StreamKind::kSubstream, kH264, 300)};
  std::vector<Block> blocks;
  for (std::ptrdiff_t gop = 0; gop < 29; ++gop) {
    const bool is_main = gop % 2 == 0;
    // Each part of the substream overlaps the next keyframe by one block.
    for (Block block : slice(is_main ? streams.main : streams.substream, 3 * gop, 3 * gop + (is_main ? 3 : 4))) {
      if (gop > 20) block.header.capture_utc += 1h;
      blocks.push_back(block);
    }
  }
  write_file("best.ts", mux_blocks(blocks, Container::kMpegTs));
  const std::vector<std::int64_t> ticks = probe_presentation_ticks("best.ts");
  EXPECT_TRUE(std::ranges::adjacent_find(ticks, std::greater_equal()) == ticks.end());
  EXPECT_NEAR(ticks.back() - ticks.front(), 289 * kFrameTicks, 4 * kFrameTicks);
}

}  // namespace
}  // namespace ridgeline
