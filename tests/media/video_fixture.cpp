#include "media/video_fixture.h"

#include <fmt/format.h>

#include <fstream>
#include <numeric>
#include <sstream>

#include "core/byte_io.h"
#include "media/frame_record.h"

namespace ridgeline {
namespace {

template <typename Predicate>
std::vector<std::size_t> find_indexes(const Frames& frames, Predicate predicate) {
  std::vector<std::size_t> indexes;
  for (std::size_t index = 0; index < frames.size(); ++index) {
    if (predicate(frames[index])) indexes.push_back(index);
  }
  return indexes;
}

}  // namespace

Frames read_frames(VideoSource& source, std::size_t frame_count) {
  Frames frames;
  for (MonotonicTime now{1000s}; frames.size() < frame_count; now = source.get_next_read_time(now)) {
    frames.push_back(source.read_frame(now).value());
  }
  return frames;
}

std::vector<std::size_t> find_keyframe_indexes(const Frames& frames) {
  return find_indexes(frames, [](const CapturedFrame& captured) { return captured.frame.is_keyframe; });
}

std::vector<std::size_t> find_damage_indexes(const Frames& frames) {
  return find_indexes(frames, [](const CapturedFrame& captured) { return captured.follows_damage; });
}

std::vector<std::int64_t> compute_presentation_steps(const Frames& frames) {
  std::vector<std::int64_t> ticks;
  for (const CapturedFrame& captured : frames) ticks.push_back(captured.frame.presentation_ticks);
  std::ranges::sort(ticks);
  std::adjacent_difference(ticks.begin(), ticks.end(), ticks.begin());
  return slice(ticks, 1, std::ssize(ticks));
}

Bytes join_frame_data(const Frames& frames) {
  Bytes bytes;
  for (const CapturedFrame& captured : frames) ByteWriter(bytes).write_bytes(captured.frame.data.view());
  return bytes;
}

std::vector<Block> pack_blocks(const Frames& frames) {
  std::vector<Block> blocks;
  for (auto next = frames.begin(); next != frames.end();) {
    BlockHeader header{.capture_time = next->capture_time,
                       .capture_utc = UtcTime{next->capture_time.time_since_epoch()},
                       .is_keyframe = next->frame.is_keyframe};
    Bytes media;
    do {
      append_frame_record(next->frame, media);
      header.duration += next->duration;
    } while (++header.frame_count, ++next != frames.end() && header.frame_count < 4 && !next->frame.is_keyframe);
    blocks.push_back({header, SharedBytes(std::move(media))});
  }
  return blocks;
}

Bytes mux_blocks(const std::vector<Block>& blocks, Container container) {
  Bytes output;
  const auto muxer = make_muxer(container);
  for (const Block& block : blocks) muxer->write_block(block, output);
  muxer->finish(output);
  return output;
}

std::string VideoFixture::run_command(const std::string& command) {
  const int status = std::system(fmt::format("cd '{}' && ({}) >log.txt 2>&1", get_path("."), command).c_str());
  const Bytes log = read_file("log.txt");
  std::string output(log.begin(), log.end());
  if (status != 0) throw std::runtime_error(fmt::format("{} failed: {}", command, output));
  return output;
}

void VideoFixture::encode_video(const std::string& name, const std::string& options, int frame_count,
                                const std::string& size) {
  run_command(fmt::format("ffmpeg -nostdin -y -v error -f lavfi -i testsrc2=s={}:r=30 {} -threads 1 -frames:v {} {}",
                          size, options, frame_count, name));
}

Hashes VideoFixture::hash_pictures(const std::string& name) {
  // Renumbering the pictures keeps the framemd5 muxer from reporting timestamps that collide in its time base.
  EXPECT_EQ(run_command(fmt::format("ffmpeg -nostdin -y -v {} -threads 1 -i {} -an -fps_mode passthrough "
                                    "-autoscale 0 -bsf:v setts=ts=N -f framemd5 hashes.txt",
                                    decoder_log_level, name)),
            "");
  Hashes hashes;
  std::ifstream file(get_path("hashes.txt"));
  for (std::string line; std::getline(file, line);) {
    if (!line.starts_with('#')) hashes.push_back(line.substr(line.rfind(' ') + 1));
  }
  EXPECT_FALSE(hashes.empty());
  return hashes;
}

Hashes VideoFixture::hash_remuxed_pictures(const std::vector<Block>& blocks, Container container) {
  write_file("remuxed", mux_blocks(blocks, container));
  return hash_pictures("remuxed");
}

void VideoFixture::expect_pictures(const std::vector<Block>& blocks, const Hashes& expected_hashes) {
  for (const Container container : {Container::kMpegTs, Container::kMp4}) {
    SCOPED_TRACE(container == Container::kMp4 ? "MP4" : "MPEG-TS");
    EXPECT_EQ(hash_remuxed_pictures(blocks, container), expected_hashes);
    const std::vector<std::int64_t> ticks = probe_presentation_ticks("remuxed");
    EXPECT_EQ(ticks.size(), expected_hashes.size());
    EXPECT_TRUE(std::ranges::adjacent_find(ticks, std::greater_equal()) == ticks.end())
        << testing::PrintToString(ticks);
  }
}

std::vector<std::int64_t> VideoFixture::probe_presentation_ticks(const std::string& name) {
  std::istringstream output(run_command(
      fmt::format("ffprobe -v {} -show_entries frame=pts -of default=nk=1:nw=1 {}", decoder_log_level, name)));
  return {std::istream_iterator<std::int64_t>(output), {}};
}

void VideoFixture::write_file(const std::string& name, const Bytes& contents) const {
  std::ofstream(get_path(name), std::ios::binary) << std::string(contents.begin(), contents.end());
}

Bytes VideoFixture::read_file(const std::string& name) const {
  std::ifstream file(get_path(name), std::ios::binary);
  return {std::istreambuf_iterator<char>(file), {}};
}

std::unique_ptr<VideoSource> VideoFixture::open_source(VideoSourceConfig config) {
  config.on_warning = [this](const std::string& message) { warnings.push_back(message); };
  return open_video_source(config);
}

Frames VideoFixture::read_file_frames(const std::string& name, std::size_t frame_count) {
  return read_frames(*open_source({.location = get_path(name)}), frame_count);
}

}  // namespace ridgeline
