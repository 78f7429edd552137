#include <gmock/gmock.h>

#include <thread>

#include "media/video_fixture.h"
#include "steering/gap_detector.h"
#include "steering/panorama/panorama_camera.h"
#include "steering/pose_sei.h"
#include "steering/recording_device.h"

namespace ridgeline {
namespace {

TEST(PtzCalibrationTest, ConvertsBothWaysOnReversedAndLimitedAxes) {
  const PtzCalibration calibration{10, {340, 0}, {15, -90}, 90, 5};
  const Pose pose = calibration.compute_pose({0.5, -1, 0.25});
  EXPECT_DOUBLE_EQ(pose.bearing_deg, 95);
  EXPECT_DOUBLE_EQ(pose.tilt_deg, 15);
  EXPECT_NEAR(pose.field_of_view_deg, 53.13, 0.01);
  EXPECT_NEAR(calibration.compute_position(pose).pan, 0.5, 1e-9);
  EXPECT_NEAR(calibration.compute_position(pose).zoom, 0.25, 1e-9);
  // The bearings from 350 to 10 degrees are out of range.
  EXPECT_EQ(calibration.compute_position({355, 40, 1}), (PtzVector{-1, -1, 1}));
  EXPECT_EQ(calibration.compute_position({5, -90, 120}), (PtzVector{1, 1, 0}));
  EXPECT_EQ(calibration.scale_velocity({1, 1, 1}, 45), (PtzVector{-0.5, -0.5, 1}));
}

TEST(PoseTest, CenteringFollowsThePerspective) {
  EXPECT_NEAR(compute_centered_pose({100, 0, 90}, 0.25, 0).bearing_deg, 126.565, 0.001);
  EXPECT_NEAR(compute_centered_pose({100, -10, 90}, 0, 0.5).tilt_deg, 35, 0.001);
  const Pose from_nadir = compute_centered_pose({100, -90, 90}, 0.5, 0);
  EXPECT_NEAR(from_nadir.bearing_deg, 190, 0.001);
  EXPECT_NEAR(from_nadir.tilt_deg, -45, 0.001);
}

TEST(PoseTrackerTest, ALateFrameGetsThePoseAtItsCapture) {
  const MonotonicTime start{1h};
  PoseTracker tracker(kCalibration);
  tracker.add_sample(start, PtzVector{});
  tracker.add_sample(start + 1s, PtzVector{1e-5});
  tracker.expect_motion(start + 2s);
  tracker.add_sample(start + 3s, PtzVector{0.5});
  tracker.add_sample(start + 4s, PtzVector{0.5});
  tracker.add_sample(start + 5s, std::nullopt);
  EXPECT_FALSE(tracker.find_pose(start - 1s));
  EXPECT_EQ(tracker.find_pose(start + 1500ms), kCalibration.compute_pose({}));
  EXPECT_TRUE(tracker.find_pose(start + 2s).value().is_moving);
  EXPECT_TRUE(tracker.find_pose(start + 3s).value().is_moving);
  EXPECT_EQ(tracker.find_pose(start + 4s), kCalibration.compute_pose({0.5}));
  EXPECT_FALSE(tracker.find_pose(start + 5s));
}

TEST(GapDetectorTest, ReportsAMissingBlockUntilItOrAKeyframeArrives) {
  GapDetector detector;
  std::vector<std::uint32_t> sequences;
  for (const std::uint32_t sequence : {0, 1, 3, 2, 5, 6, 4, 7, 10, 12, 13, 14, 20, 11, 21}) {
    if (detector.add_block({}, {.id = {1, sequence}, .is_keyframe = sequence % 10 == 0}, {}))
      sequences.push_back(sequence);
  }
  EXPECT_THAT(sequences, testing::ElementsAre(6, 13, 14));
}

// Returns the first and the last of 60 blocks of 500 ms at which a keyframe is requested, or nothing.
std::vector<std::uint32_t> find_request_range(std::uint32_t gop_block_count, Duration keyframe_age, Duration usual_age,
                                              std::uint32_t late_sequence, Duration late_age) {
  GapDetector detector;
  std::vector<std::uint32_t> sequences;
  for (std::uint32_t sequence = 0; sequence < 60; ++sequence) {
    const bool is_keyframe = sequence % gop_block_count == 0;
    const MonotonicTime capture_time{sequence * 500ms};
    const Duration age = sequence == late_sequence ? late_age : (is_keyframe ? keyframe_age : usual_age);
    if (detector.add_block(capture_time + age, {.id = {1, sequence}, .is_keyframe = is_keyframe}, capture_time) &&
        sequence >= 20)
      sequences.push_back(sequence);
  }
  return sequences.empty() ? sequences : std::vector{sequences.front(), sequences.back()};
}

TEST(GapDetectorTest, ReportsALateBlockOfALongGopUntilTheNextKeyframe) {
  EXPECT_THAT(find_request_range(20, 600ms, 500ms, 23, 1200ms), testing::ElementsAre(29, 39));
  EXPECT_THAT(find_request_range(20, 600ms, 500ms, 20, 1200ms), testing::ElementsAre(26, 39));
  EXPECT_THAT(find_request_range(20, 600ms, 500ms, 23, 950ms), testing::IsEmpty());
  EXPECT_THAT(find_request_range(6, 600ms, 500ms, 24, 1900ms), testing::IsEmpty());
}

TEST(GapDetectorTest, ARouteWhoseKeyframesAreSlowGetsNoMoreOfThem) {
  EXPECT_THAT(find_request_range(20, 1500ms, 1300ms, 23, 1550ms), testing::IsEmpty());
  EXPECT_THAT(find_request_range(20, 1500ms, 1300ms, 23, 1800ms), testing::ElementsAre(29, 39));
  EXPECT_THAT(find_request_range(20, 1900ms, 1300ms, 23, 1980ms), testing::ElementsAre(29, 39));
}

std::string read_pose_text(const VideoFrame& frame) {
  const std::string data(frame.data.view().begin(), frame.data.view().end());
  const std::string uuid = "ridgeline-pose-1";
  const std::size_t offset = data.find(uuid);
  return offset == std::string::npos ? "" : data.substr(0, data.find('\x80', offset)).substr(offset + uuid.size());
}

using SteerableVideoTest = VideoFixture;

TEST_F(SteerableVideoTest, ThePoseIsInKeyframesAndChangesAndAltersNoPicture) {
  for (const auto& [name, options] : {std::pair<std::string, std::string>("a.mp4", kH264), {"b.mp4", kH265}}) {
    encode_video(name, options);
    int frame_count = 0;
    const auto find_pose = [&](MonotonicTime /*time*/) {
      return ++frame_count <= 3 ? std::nullopt : std::optional(Pose{215, -2.5, 30});
    };
    const Frames frames = read_frames(*add_pose_sei(open_source({get_path(name)}), find_pose), 30);
    const std::string pose = R"({"bearing_deg":215.00,"tilt_deg":-2.50,"field_of_view_deg":30.00,"moving":false})";
    EXPECT_EQ(read_pose_text(frames[0].frame), "null");
    for (std::size_t index = 1; index < frames.size(); ++index) {
      EXPECT_EQ(read_pose_text(frames[index].frame), index == 3 || frames[index].frame.is_keyframe ? pose : "");
    }
    expect_pictures(pack_blocks(frames), hash_pictures(name));
    write_file("export.mp4", mux_blocks(pack_blocks(frames), Container::kMp4));
    EXPECT_THAT(run_command("ffmpeg -nostdin -i export.mp4 -vf showinfo -f null -"),
                testing::HasSubstr("UUID=72696467-656c-696e-652d-706f73652d31"));
  }
}

TEST_F(SteerableVideoTest, ThePanoramaDecodesAndMakesAKeyframeOnRequest) {
  const PanoramaCamera camera = make_panorama_camera(1, {});
  Frames frames;
  for (MonotonicTime now{1h}; frames.size() < 6; now = camera.main_stream->get_next_read_time(now)) {
    if (frames.size() == 3) camera.ptz.device->start_operation(now, {PtzAction::kRequestKeyframe});
    std::optional<CapturedFrame> frame = camera.main_stream->read_frame(now);
    ASSERT_FALSE(frame) << "read_frame() must not wait for the encoder";
    while (!(frame = camera.main_stream->read_frame(now))) std::this_thread::sleep_for(1ms);
    frames.push_back(*frame);
  }
  EXPECT_THAT(find_keyframe_indexes(frames), testing::ElementsAre(0, 3));
  EXPECT_EQ(hash_remuxed_pictures(pack_blocks(frames)).size(), 6);
}

}  // namespace
}  // namespace ridgeline
