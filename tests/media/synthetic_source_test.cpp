#include "media/synthetic_source.h"

#include <cmath>

#include "core/block.h"
#include "media/video_fixture.h"

namespace ridgeline {
namespace {

using testing::ElementsAre;

Frames generate_frames(const SyntheticSourceConfig& config, std::size_t frame_count, double bitrate_factor = 1) {
  SyntheticSource source(config);
  source.set_bitrate_factor(bitrate_factor);
  return read_frames(source, frame_count);
}

double sum_bytes(const Frames& frames) {
  double total_bytes = 0;
  for (const CapturedFrame& captured : frames) total_bytes += static_cast<double>(captured.frame.data.size());
  return total_bytes;
}

TEST(SyntheticSourceTest, HasTheSpecifiedBitrateKeyframeShareAndSigma) {
  constexpr int kSeconds = 4000;
  Frames frames = generate_frames({.seed = 1, .bitrate = {100'000}}, 30 * kSeconds);
  const double total_bytes = sum_bytes(frames);
  EXPECT_NEAR(total_bytes * 8 / kSeconds, 100'000, 500);

  std::erase_if(frames, [](const CapturedFrame& captured) { return captured.frame.is_keyframe; });
  EXPECT_NEAR(sum_bytes(frames) / total_bytes, 0.75, 0.005);
  double mean = 0;
  double mean_square = 0;
  for (const CapturedFrame& captured : frames) {
    const double log_size = std::log(captured.frame.data.size());
    mean += log_size / static_cast<double>(frames.size());
    mean_square += log_size * log_size / static_cast<double>(frames.size());
  }
  EXPECT_NEAR(std::sqrt(mean_square - mean * mean), 0.3, 0.005);
}

TEST(SyntheticSourceTest, KeepsTheBitrateIfEveryFrameIsAKeyframe) {
  const Frames frames = generate_frames({.bitrate = {8000}, .frame_rate = 1, .gop_duration = 1s}, 5000);
  EXPECT_NEAR(sum_bytes(frames) / 5000, 1000, 20);
}

TEST(SyntheticSourceTest, PhaseShiftsEveryKeyframeButTheFirst) {
  EXPECT_THAT(find_keyframe_indexes(generate_frames({}, 130)), ElementsAre(0, 60, 120));
  EXPECT_THAT(find_keyframe_indexes(generate_frames({.keyframe_phase = 0.75}, 130)), ElementsAre(0, 15, 75));
}

TEST(SyntheticSourceTest, PacesFramesWithoutDrift) {
  SyntheticSource source({.bitrate = {1000}});
  const Frames frames = read_frames(source, 3001);
  EXPECT_EQ(frames.back().capture_time - frames.front().capture_time, 100s);
  EXPECT_THAT(compute_presentation_steps(frames), testing::Each(kFrameTicks));
  EXPECT_FALSE(source.read_frame(frames.back().capture_time + frames.back().duration - 1us));
}

TEST(SyntheticSourceTest, FactorScalesFramesUpToTheSizeLimit) {
  EXPECT_NEAR(sum_bytes(generate_frames({}, 60, 10)) / sum_bytes(generate_frames({}, 60)), 10, 0.01);
  EXPECT_EQ(sum_bytes(generate_frames({}, 1, 1e6)), kMaxVideoFrameBytes);
}

// Applies each connection for 5 s, checks every frame's date against the truth, and returns the frames.
Frames read_through_connections(const std::vector<SourceConnection>& connections, Duration& max_age) {
  SyntheticSource source({.bitrate = {10'000}});
  Frames frames;
  MonotonicTime now{1000s};
  for (const SourceConnection& connection : connections) {
    source.set_connection(connection);
    for (const MonotonicTime end_time = now + 5s; now < end_time; now = source.get_next_read_time(now)) {
      while (const std::optional<CapturedFrame> captured = source.read_frame(now)) {
        EXPECT_LE(std::chrono::abs(captured->capture_time - read_true_capture_time(captured->frame).value()), 5ms);
        EXPECT_TRUE(captured->frame.is_keyframe || !captured->follows_damage);
        max_age = std::max(max_age, now - captured->capture_time);
        frames.push_back(*captured);
      }
    }
  }
  return frames;
}

TEST(SyntheticSourceTest, StallsAndCatchesUpWithoutLosingAFrame) {
  Duration max_age{};
  const Frames frames = read_through_connections({{}, {.speed = 0}, {.speed = 1.5}, {.speed = 1.5}, {}}, max_age);
  EXPECT_NEAR(to_seconds(max_age), 5, 0.05);
  EXPECT_NEAR(frames.size(), 25 * 30, 1);
}

TEST(SyntheticSourceTest, DatesFramesThatStalledBeforeTheFirstOneArrived) {
  Duration max_age{};
  read_through_connections({{.speed = 0}, {.speed = 1.2}, {}}, max_age);
  EXPECT_NEAR(to_seconds(max_age), 5, 0.05);
}

TEST(SyntheticSourceTest, DropsTheFramesThatExceedTheBuffer) {
  for (const Duration buffer_duration : {0s, 1s}) {
    Duration max_age{};
    const Frames frames = read_through_connections({{}, {0, buffer_duration}, {}}, max_age);
    EXPECT_NEAR(from_ticks(std::ranges::max(compute_presentation_steps(frames))) / 1ms, (5s - buffer_duration) / 1ms,
                70);
  }
}

TEST(SyntheticSourceTest, ReconnectsIfTheConnectionStaysTooSlow) {
  Duration max_age{};
  const Frames frames = read_through_connections(std::vector<SourceConnection>(8, {.speed = 0.9}), max_age);
  EXPECT_LT(max_age, kLiveDeadline);
  EXPECT_EQ(find_damage_indexes(frames).size(), 2);
}

TEST(SyntheticSourceTest, RejectsInvalidParameters) {
  EXPECT_THROW(SyntheticSource({.bitrate = {0}}), ConfigError);
  EXPECT_THROW(SyntheticSource({.frame_rate = std::nan("")}), ConfigError);
  EXPECT_THROW(SyntheticSource({.gop_duration = 0s}), ConfigError);
  EXPECT_THROW(SyntheticSource({.keyframe_phase = 1}), ConfigError);
}

using SyntheticContentTest = VideoFixture;

TEST_F(SyntheticContentTest, IsSeededAndIncompressible) {
  const auto generate_bytes = [](std::uint64_t seed) { return join_frame_data(generate_frames({.seed = seed}, 60)); };
  const Bytes bytes = generate_bytes(1);
  EXPECT_TRUE(bytes == generate_bytes(1));
  EXPECT_FALSE(bytes == generate_bytes(2));
  write_file("frames", bytes);
  run_command("gzip -9 frames");
  EXPECT_GE(read_file("frames.gz").size(), bytes.size());
}

}  // namespace
}  // namespace ridgeline
