#pragma once

#include <gmock/gmock.h>

#include <string>
#include <vector>

#include "media/ffmpeg/muxer.h"
#include "media/ffmpeg/open_source.h"
#include "support/temporary_directory.h"

namespace ridgeline {

// Encoder options for a GOP of 10 frames.
inline const std::string kH264 = "-c:v libx264 -preset veryfast -bf 0 -g 10 -sc_threshold 0";
inline const std::string kH264WithBFrames = "-c:v libx264 -preset veryfast -bf 3 -b_strategy 0 -g 10 -sc_threshold 0";
// x265 starts every GOP but the first with a CRA picture unless open-gop is 0.
inline const std::string kH265 = "-c:v libx265 -preset ultrafast -x265-params log-level=none:pools=1:keyint=10";
inline const std::string kH265WithCra = kH265 + ":bframes=0";
inline const std::string kH265WithBFrames = kH265 + ":bframes=3:open-gop=0";
inline constexpr std::int64_t kFrameTicks = 3000;

using Frames = std::vector<CapturedFrame>;
using Hashes = std::vector<std::string>;

template <typename T>
std::vector<T> slice(const std::vector<T>& items, std::ptrdiff_t begin_index, std::ptrdiff_t end_index) {
  RIDGELINE_CHECK(end_index <= std::ssize(items));
  return {items.begin() + begin_index, items.begin() + end_index};
}

template <typename T>
std::vector<T> concatenate(std::vector<T> first, const std::vector<T>& second) {
  first.insert(first.end(), second.begin(), second.end());
  return first;
}

// Reads in virtual time.
Frames read_frames(VideoSource& source, std::size_t frame_count);
std::vector<std::size_t> find_keyframe_indexes(const Frames& frames);
std::vector<std::size_t> find_damage_indexes(const Frames& frames);
// The steps between consecutive presentation times, in display order.
std::vector<std::int64_t> compute_presentation_steps(const Frames& frames);
Bytes join_frame_data(const Frames& frames);
// A block ends after 4 frames or before a keyframe.
std::vector<Block> pack_blocks(const Frames& frames);
Bytes mux_blocks(const std::vector<Block>& blocks, Container container);

// Generates video with the ffmpeg program in a temporary directory, and decodes the product's output with it.
class VideoFixture : public testing::Test {
 protected:
  // Runs in the temporary directory and returns stdout and stderr. Throws if the command fails.
  std::string run_command(const std::string& command);
  // 30 frames a second. `name` is relative to the temporary directory here and below.
  void encode_video(const std::string& name, const std::string& options, int frame_count = 30,
                    const std::string& size = "160x96");
  // One hash per picture in display order. Fails the test on any decoder or demuxer error.
  Hashes hash_pictures(const std::string& name);
  Hashes hash_remuxed_pictures(const std::vector<Block>& blocks, Container container = Container::kMpegTs);
  // Checks both containers, and that the timestamps put the pictures in the order in which a decoder outputs them.
  void expect_pictures(const std::vector<Block>& blocks, const Hashes& expected_hashes);
  // The presentation times of the decoder's output, in ticks.
  std::vector<std::int64_t> probe_presentation_ticks(const std::string& name);

  [[nodiscard]] std::string get_path(const std::string& name) const { return directory_.get_path() / name; }
  void write_file(const std::string& name, const Bytes& contents) const;
  [[nodiscard]] Bytes read_file(const std::string& name) const;
  // Collects the source's warnings in `warnings`.
  std::unique_ptr<VideoSource> open_source(VideoSourceConfig config);
  Frames read_file_frames(const std::string& name, std::size_t frame_count);

  std::vector<std::string> warnings;
  // FFmpeg reports the absent reference pictures of an H.264 open GOP as errors.
  std::string decoder_log_level = "error";

 private:
  TemporaryDirectory directory_;
};

}  // namespace ridgeline
