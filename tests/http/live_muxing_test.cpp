#include "gateway/http/live_muxing.h"

#include "http/server_fixture.h"
#include "media/frame_record.h"

namespace ridgeline {
namespace {

// A Playout and a muxer, in virtual time.
class LiveMuxingTest : public ServerFixture {
 protected:
  // `block` is captured at `time`, and arrives at once.
  void play_block(const Block& block, Duration time, bool is_complete = true) {
    const MonotonicTime now{time};
    if (is_complete) {
      playout.handle_live_block(now, block, 0s);
    } else {
      playout.handle_early_frame(now, {block.header, block.media}, 0s);
    }
    while (const auto piece = playout.take_piece(now)) mux_live_piece(*muxer, *piece, output);
  }

  Playout playout;
  std::unique_ptr<Muxer> muxer = make_muxer(Container::kMpegTs);
  Bytes output;
};

TEST_F(LiveMuxingTest, TimestampsIgnoreAStepOfUtcAcrossAReboot) {
  const std::vector<Block> blocks = make_blocks(4);
  play_block(blocks[0], 0s);
  play_block(move_to_epoch(blocks, 2, 1h)[0], 3s);
  write_file("live.ts", output);
  const std::vector<std::int64_t> ticks = probe_presentation_ticks("live.ts");
  EXPECT_NEAR(ticks.at(4) - ticks.at(0), to_ticks(3s), 2);
}

TEST_F(LiveMuxingTest, DropsLeadingPicturesAfterTheUnfinishedEndOfABlock) {
  decoder_log_level = "fatal";
  const std::vector<Block> blocks = make_blocks(36, "160x96", kH265 + ":keyint=12:bframes=3:b-adapt=0:b-pyramid=0");
  const auto keyframe =
      std::find_if(blocks.rbegin(), blocks.rend(), [](const Block& block) { return block.header.is_keyframe; }).base() -
      1;
  for (auto block = blocks.begin(); block != blocks.end(); ++block) {
    const Duration time = block->header.capture_utc - kFootageStart;
    if (block + 1 != keyframe) {
      play_block(*block, time);
      continue;
    }
    // Under 100 ms are lost.
    const std::vector<VideoFrame> frames = parse_frame_records(block->media).value();
    ASSERT_GE(frames.size(), 3);
    for (std::uint16_t count = 1; count <= block->header.frame_count - 2; ++count) {
      Block part{block->header};
      Bytes record;
      append_frame_record(frames[count - 1], record);
      part.media = SharedBytes(std::move(record));
      part.header.frame_count = count;
      part.header.duration = block->header.duration * count / block->header.frame_count;
      play_block(part, time, /*is_complete=*/false);
    }
  }
  write_file("live.ts", output);
  const Hashes pictures = hash_pictures("live.ts");
  EXPECT_GE(pictures.size(), 20);
  EXPECT_THAT(pictures, testing::IsSubsetOf(hash_pictures("source.mp4")));
  // Neither the two lost frames nor the three leading pictures.
  EXPECT_EQ(std::stoi(run_command("ffprobe -v fatal -show_entries packet=pts -of default=nw=1 live.ts | wc -l")), 31);
}

}  // namespace
}  // namespace ridgeline
