#include "core/random.h"
#include "media/field_encoder.h"
#include "media/nal_unit.h"
#include "media/video_fixture.h"

namespace ridgeline {
namespace {

using testing::AllOf;
using testing::Each;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::ThrowsMessage;

struct FileFormat {
  std::string name;
  std::string options;
};

void PrintTo(const FileFormat& format, std::ostream* stream) { *stream << format.name; }

class FileFormatTest : public VideoFixture, public testing::WithParamInterface<FileFormat> {};

TEST_P(FileFormatTest, TwoLoopsDecodeToTheSourcePictures) {
  encode_video(GetParam().name, GetParam().options);
  const Frames frames = read_file_frames(GetParam().name, 60);

  const Hashes source_hashes = hash_pictures(GetParam().name);
  expect_pictures(pack_blocks(frames), concatenate(source_hashes, source_hashes));
  EXPECT_THAT(find_keyframe_indexes(frames), ElementsAre(0, 10, 20, 30, 40, 50));
  EXPECT_THAT(find_damage_indexes(frames), IsEmpty());
  // Matroska and FLV round timestamps to milliseconds.
  EXPECT_THAT(compute_presentation_steps(frames), Each(AllOf(testing::Ge(2970), testing::Le(3060))));
  for (std::size_t index = 1; index < frames.size(); ++index) {
    const CapturedFrame& previous = frames[index - 1];
    EXPECT_NEAR(to_milliseconds(previous.duration), 33.3, 1);
    EXPECT_EQ(frames[index].capture_time, previous.capture_time + previous.duration);
    EXPECT_GE(previous.frame.presentation_ticks, previous.frame.decode_ticks);
  }
  EXPECT_THAT(warnings, IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(
    Formats, FileFormatTest,
    testing::Values(FileFormat{"h264.mp4", kH264}, FileFormat{"slices.h264", kH264 + " -slices 3"},
                    FileFormat{"b_frames.mp4", kH264WithBFrames}, FileFormat{"b_frames.mkv", kH264WithBFrames},
                    FileFormat{"b_frames.h264", kH264WithBFrames}, FileFormat{"b_frames.avi", kH264WithBFrames},
                    FileFormat{"b_frames.flv", kH264WithBFrames},
                    FileFormat{"wrapping.ts", kH264WithBFrames + " -output_ts_offset 95441.9"},
                    FileFormat{"h265_cra.mp4", kH265WithCra}, FileFormat{"h265_b_frames.ts", kH265WithBFrames},
                    FileFormat{"b_frames.h265", kH265WithBFrames}));

class FileSourceTest : public VideoFixture {
 protected:
  void expect_open_error(const std::string& name, const std::string& expected_reason) {
    EXPECT_THAT([&] { open_source({.location = get_path(name)}); },
                ThrowsMessage<ConfigError>(AllOf(HasSubstr(name), HasSubstr(expected_reason))));
  }

  // Rewrites a raw H.264 file with the NAL units for which `should_keep` returns true.
  void filter_nal_units(const std::string& name, const std::function<bool(NalKind)>& should_keep) {
    const Bytes input = read_file(name);
    Bytes output;
    for (const ByteView nal_unit : split_annex_b(input)) {
      if (should_keep(classify_nal_unit(Codec::kH264, nal_unit))) append_nal_unit(nal_unit, output);
    }
    write_file(name, output);
  }
};

TEST_F(FileSourceTest, ReturnsNoFrameBeforeItsCaptureTime) {
  encode_video("video.mp4", kH264);
  const auto source = open_source({.location = get_path("video.mp4")});
  const MonotonicTime start_time{5h};
  EXPECT_EQ(source->read_frame(start_time).value().capture_time, start_time);
  EXPECT_EQ(source->get_next_read_time(start_time), start_time + 33'333us);
  EXPECT_FALSE(source->read_frame(start_time + 33'332us));
  EXPECT_EQ(source->read_frame(start_time + 1s).value().capture_time, start_time + 33'333us);
}

TEST_F(FileSourceTest, NamesTheCauseWhenAFileIsUnusable) {
  run_command("touch empty.mp4 && echo not video >text.mp4 && mkdir directory && mkfifo pipe");
  run_command("ffmpeg -nostdin -f lavfi -i sine -t 1 audio.wav");
  encode_video("mpeg4.avi", "-c:v mpeg4");
  encode_video("no_idr.h264", kH264);
  filter_nal_units("no_idr.h264", [](NalKind kind) { return kind != NalKind::kIdrSlice; });

  expect_open_error("missing.mp4", "No such file");
  expect_open_error("empty.mp4", "the file is empty");
  expect_open_error("text.mp4", "cannot open as video");
  expect_open_error("directory", "Is a directory");
  expect_open_error("pipe", "not supported");
  expect_open_error("audio.wav", "no H.264 or H.265 video found; the tracks are [pcm_s16le]");
  expect_open_error("mpeg4.avi", "[mpeg4]");
  expect_open_error("no_idr.h264", "no decodable keyframe");
}

TEST_F(FileSourceTest, KeepsParameterSetsThatAreSentOnceByTheirIds) {
  encode_video("a.h264", kH264, 10);
  encode_video("b.h264", kH264 + " -x264-params sps-id=3", 10, "96x64");
  run_command("cat a.h264 b.h264 a.h264 b.h264 >video.h264");
  const Hashes source_hashes = hash_pictures("video.h264");
  int parameter_set_count = 0;
  filter_nal_units("video.h264", [&](NalKind kind) { return !is_parameter_set(kind) || ++parameter_set_count <= 4; });

  const Frames frames = read_file_frames("video.h264", 40);
  EXPECT_EQ(hash_remuxed_pictures(pack_blocks(slice(frames, 20, 40))), slice(source_hashes, 20, 40));
}

TEST_F(FileSourceTest, SkipsFramesBeforeTheFirstIdr) {
  encode_video("video.h264", kH264);
  const Hashes source_hashes = hash_pictures("video.h264");
  int idr_count = 0;
  filter_nal_units("video.h264", [&](NalKind kind) { return kind != NalKind::kIdrSlice || ++idr_count > 1; });

  const Hashes loop_hashes = slice(source_hashes, 10, 30);
  expect_pictures(pack_blocks(read_file_frames("video.h264", 40)), concatenate(loop_hashes, loop_hashes));
}

TEST_F(FileSourceTest, RelabelsACraPictureOnlyAfterAGap) {
  encode_video("video.h265", kH265WithCra, 40);
  const Hashes source_hashes = hash_pictures("video.h265");
  const Frames frames = read_file_frames("video.h265", 40);
  const auto classify_keyframes = [&](const Frames& muxed_frames) {
    write_file("video.ts", mux_blocks(pack_blocks(muxed_frames), Container::kMpegTs));
    run_command("ffmpeg -nostdin -y -v error -i video.ts -c copy remuxed.h265");
    const Bytes stream = read_file("remuxed.h265");
    std::vector<NalKind> kinds;
    for (const ByteView nal_unit : split_annex_b(stream)) {
      const NalKind kind = classify_nal_unit(Codec::kH265, nal_unit);
      if (is_slice(kind) && kind != NalKind::kOtherSlice) kinds.push_back(kind);
    }
    return kinds;
  };
  EXPECT_THAT(classify_keyframes(slice(frames, 10, 40)),
              testing::AllOf(testing::SizeIs(3), testing::Each(NalKind::kOpenGopSlice)));
  const Frames resumed = concatenate(slice(frames, 0, 5), slice(frames, 20, 40));
  EXPECT_THAT(classify_keyframes(resumed), ElementsAre(NalKind::kIdrSlice, NalKind::kIdrSlice, NalKind::kOpenGopSlice));
  expect_pictures(pack_blocks(resumed), concatenate(slice(source_hashes, 0, 5), slice(source_hashes, 20, 40)));
}

TEST_F(FileSourceTest, StartsAndResumesAtAnOpenGopWithoutItsLeadingPictures) {
  for (const std::string& options : {kH265 + ":bframes=3:b-adapt=0", kH264WithBFrames + " -x264-params open-gop=1"}) {
    SCOPED_TRACE(options);
    decoder_log_level = "fatal";
    encode_video("video.mp4", options, 40);
    const Hashes hashes = hash_pictures("video.mp4");
    const Frames frames = read_file_frames("video.mp4", 40);
    const std::vector<std::size_t> keyframe_indexes = find_keyframe_indexes(frames);
    ASSERT_EQ(keyframe_indexes.size(), 4);
    const auto second_index = static_cast<std::ptrdiff_t>(keyframe_indexes[1]);
    const auto fourth_index = static_cast<std::ptrdiff_t>(keyframe_indexes[3]);
    ASSERT_LT(fourth_index, 30) << "the GOP has no leading pictures";
    expect_pictures(pack_blocks(frames), hashes);
    expect_pictures(pack_blocks(slice(frames, second_index, 40)), slice(hashes, 10, 40));
    const auto blocks = pack_blocks(concatenate(slice(frames, 0, second_index), slice(frames, fourth_index, 40)));
    const Hashes expected_hashes = concatenate(slice(hashes, 0, second_index), slice(hashes, 30, 40));
    // Only an IDR resets an H.264 decoder's picture order, so it may omit pictures after the gap.
    EXPECT_THAT(hash_remuxed_pictures(blocks), testing::IsSubsetOf(expected_hashes));
    if (frames[0].frame.codec == Codec::kH265) expect_pictures(blocks, expected_hashes);
  }
  EXPECT_THAT(warnings, IsEmpty());
}

TEST_F(FileSourceTest, StartsAtAnIntraRefresh) {
  encode_video("video.h264", kH264 + " -intra-refresh 1", 50);
  const Hashes hashes = hash_pictures("video.h264");
  filter_nal_units("video.h264", [](NalKind kind) { return kind != NalKind::kIdrSlice; });
  const Frames frames = read_file_frames("video.h264", 40);
  EXPECT_THAT(find_keyframe_indexes(frames), ElementsAre(0, 10, 20, 30));
  EXPECT_THAT(warnings, ElementsAre(HasSubstr("intra refresh")));
  // A decoder shows nothing until the refresh is complete.
  write_file("remuxed", mux_blocks(pack_blocks(frames), Container::kMpegTs));
  const Hashes remuxed_hashes = hash_pictures("remuxed");
  ASSERT_GE(remuxed_hashes.size(), 30);
  EXPECT_EQ(remuxed_hashes, slice(hashes, 50 - std::ssize(remuxed_hashes), 50));
}

TEST_F(FileSourceTest, JoinsFieldPicturesIntoFrames) {
  write_file("fields.h264", encode_field_pictures(20));
  const Frames frames = read_file_frames("fields.h264", 20);
  EXPECT_THAT(find_keyframe_indexes(frames), ElementsAre(0, 10));
  expect_pictures(pack_blocks(frames), hash_pictures("fields.h264"));

  write_file("fields.mp4", mux_blocks(pack_blocks(frames), Container::kMp4));
  EXPECT_EQ(join_frame_data(read_file_frames("fields.mp4", 20)), join_frame_data(frames));
}

TEST_F(FileSourceTest, RepairsTimestampsThatJumpBackAndForth) {
  const std::string options = kH264WithBFrames + " -mpegts_flags initial_discontinuity";
  encode_video("late.ts", options + " -output_ts_offset 3600", 10);
  encode_video("early.ts", options, 10);
  run_command("cat late.ts early.ts late.ts >video.ts");

  const Frames frames = read_file_frames("video.ts", 30);
  EXPECT_THAT(compute_presentation_steps(frames), Each(kFrameTicks));
  EXPECT_THAT(warnings, ElementsAre(HasSubstr("timestamps jumped")));
  expect_pictures(pack_blocks(frames), hash_pictures("video.ts"));
}

TEST_F(FileSourceTest, DropsFramesAfterALostTransportPacket) {
  constexpr std::ptrdiff_t kPacketBytes = 188;
  encode_video("video.ts", kH264);
  const Hashes source_hashes = hash_pictures("video.ts");
  const std::string offset =
      run_command("ffprobe -v error -show_entries packet=pos -of default=nk=1:nw=1 video.ts | sed -n 15p");
  Bytes contents = read_file("video.ts");
  const auto lost_packet = contents.begin() + std::stol(offset) + kPacketBytes;
  contents.erase(lost_packet, lost_packet + kPacketBytes);
  write_file("video.ts", contents);

  // Frame 14 is damaged, and frame 13 cannot be told apart from it.
  const Frames frames = read_file_frames("video.ts", 23);
  EXPECT_THAT(find_damage_indexes(frames), ElementsAre(13));
  expect_pictures(pack_blocks(frames), concatenate(slice(source_hashes, 0, 13), slice(source_hashes, 20, 30)));
}

TEST_F(FileSourceTest, DropsAGopWithAnOversizedFrame) {
  encode_video("small.h264", kH264, 10);
  encode_video("large.h264", "-vf noise=alls=100 -c:v libx264 -preset ultrafast -qp 0", 2, "1920x1080");
  run_command("cat small.h264 large.h264 small.h264 >video.h264");
  EXPECT_THAT(find_damage_indexes(read_file_frames("video.h264", 20)), ElementsAre(10));
  EXPECT_THAT(warnings, ElementsAre(HasSubstr("above the limit of 2097152")));
}

TEST_F(FileSourceTest, ResumesWhenADeletedFileReturns) {
  encode_video("video.mp4", kH264, 10);
  const auto source = open_source({.location = get_path("video.mp4")});
  run_command("mv video.mp4 moved.mp4");
  const CapturedFrame last = read_frames(*source, 10).back();
  EXPECT_FALSE(source->read_frame(last.capture_time + 5s));
  EXPECT_THAT(warnings, ElementsAre(HasSubstr("No such file")));

  run_command("mv moved.mp4 video.mp4");
  const CapturedFrame resumed = source->read_frame(last.capture_time + 10s).value();
  EXPECT_TRUE(resumed.follows_damage);
  EXPECT_EQ(resumed.capture_time, last.capture_time + 10s);
  EXPECT_NEAR(resumed.frame.decode_ticks - last.frame.decode_ticks, to_ticks(10s), 1);
}

TEST_F(FileSourceTest, KeepsItsInvariantsOnCorruptedFiles) {
  Random random(7);
  int opened_count = 0;
  for (const FileFormat& format : {FileFormat{"video.mkv", kH264WithBFrames}, FileFormat{"video.ts", kH264WithBFrames},
                                   FileFormat{"video.h265", kH265WithBFrames}}) {
    encode_video(format.name, format.options);
    const Bytes original = read_file(format.name);
    for (int trial = 0; trial < 40; ++trial) {
      Bytes contents = original;
      for (int count = 0; count < 100; ++count) contents[random.draw_index(contents.size())] = random() % 256;
      write_file(format.name, contents);
      std::unique_ptr<VideoSource> source;
      try {
        source = open_source({.location = get_path(format.name)});
      } catch (const ConfigError&) {
        continue;
      }
      ++opened_count;
      std::int64_t last_decode_ticks = -1;
      MonotonicTime now{1s};
      for (int read_count = 0; read_count < 70; ++read_count, now = source->get_next_read_time(now)) {
        const std::optional<CapturedFrame> captured = source->read_frame(now);
        if (!captured) continue;
        ASSERT_GT(captured->frame.decode_ticks, std::exchange(last_decode_ticks, captured->frame.decode_ticks));
        ASSERT_GE(captured->frame.presentation_ticks, captured->frame.decode_ticks);
        ASSERT_TRUE(captured->frame.is_keyframe || !captured->follows_damage);
      }
    }
  }
  EXPECT_GT(opened_count, 0);
}

}  // namespace
}  // namespace ridgeline
