// Viewers of live.ts that share a muxer, and the mark of an unverified age.
#include <fmt/format.h>

#include "http/server_fixture.h"
#include "media/ffmpeg/transport_stream_editor.h"

namespace ridgeline {
namespace {

using testing::HasSubstr;

class SharedLiveTest : public ServerFixture {
 protected:
  std::unique_ptr<RawConnection> add_viewer(int receive_buffer_bytes = 1 << 20) {
    auto connection = std::make_unique<RawConnection>(get_url(), receive_buffer_bytes);
    connection->start_stream(kCameraPath + "/live.ts");
    return connection;
  }

  void inject_blocks(const std::vector<Block>& blocks) {
    for (const Block& block : blocks) gateways[0]->inject_live_block(block);
  }

  // Reads until the stream has the last frame of `last_block`.
  static std::string read_through(RawConnection& connection, const Block& last_block) {
    const ByteView last_bytes = last_block.media.view().last(8);
    return connection.read_until([&](const std::string& text) {
      std::string payload;
      for (std::size_t offset = 0; offset + 188 <= text.size(); offset += 188) {
        const std::string packet = text.substr(offset, 188);
        const bool has_adaptation_field = (packet[3] & 0x20) != 0;
        payload += packet.substr(has_adaptation_field ? 5 + static_cast<std::uint8_t>(packet[4]) : 4);
      }
      return text.size() % 188 == 0 && payload.ends_with(std::string(last_bytes.begin(), last_bytes.end()));
    });
  }

  void report_status(bool is_age_unverified) {
    gateways[0]->call([&](MonotonicTime now) {
      gateways[0]->radio_listener->handle_camera_status(now,
                                                        {.camera = kCamera, .is_age_unverified = is_age_unverified});
    });
  }

  std::string probe_stream(const std::string& video, const std::string& options) {
    write_file("probed.ts", Bytes(video.begin(), video.end()));
    return run_command(fmt::format("ffprobe {} probed.ts 2>&1", options));
  }

  double count_connections() {
    double count = 0;
    gateways[0]->call([&](MonotonicTime now) { count = gateways[0]->gateway.get_health(now).viewer_connection_count; });
    return count;
  }
};

TEST_F(SharedLiveTest, ViewersShareOneSubscriptionAndEachCountsAsWatching) {
  start_cluster();
  const std::vector<Block> blocks = make_blocks(30);
  const Hashes source = hash_pictures("source.mp4");
  auto first = add_viewer();
  ASSERT_TRUE(wait_for_viewer_count(1));
  inject_blocks(slice(blocks, 0, 3));
  std::string first_video = read_through(*first, blocks[2]);
  // The first GOP expires.
  std::this_thread::sleep_for(kLiveDeadline + 100ms);
  auto second = add_viewer();
  auto third = add_viewer();
  ASSERT_TRUE(wait_for_viewer_count(3));
  EXPECT_EQ(count_connections(), 1);
  inject_blocks(slice(blocks, 3, 6));
  EXPECT_EQ(hash_video(first_video + read_through(*first, blocks[5])), slice(source, 0, 20));
  EXPECT_EQ(hash_video(read_through(*third, blocks[5])), slice(source, 10, 20));

  first.reset();
  third.reset();
  ASSERT_TRUE(wait_for_viewer_count(1));
  inject_blocks(slice(blocks, 6, 9));
  EXPECT_EQ(hash_video(read_through(*second, blocks[8])), slice(source, 10, 30));
  second.reset();
  EXPECT_TRUE(wait_for_viewer_count(0));
}

TEST_F(SharedLiveTest, StalledViewerCostsTheOthersNoFrame) {
  start_cluster();
  const std::vector<Block> blocks = make_blocks(20, "320x240", kH264 + " -qp 5");
  const auto stalled = add_viewer(/*receive_buffer_bytes=*/4096);
  const auto reading = add_viewer();
  ASSERT_TRUE(wait_for_viewer_count(2));
  inject_blocks(slice(blocks, 0, 3));
  const std::string video = read_through(*reading, blocks[2]);
  ASSERT_TRUE(wait_for_viewer_count(1));
  inject_blocks(slice(blocks, 3, 6));
  EXPECT_EQ(hash_video(video + read_through(*reading, blocks[5])), hash_pictures("source.mp4"));
}

TEST_F(SharedLiveTest, ViewerThatJoinsAnOpenGopGetsItsOwnMuxer) {
  start_cluster();
  const std::vector<Block> blocks = make_blocks(30, "160x96", kH264 + " -bf 3 -x264-params open-gop=1:b-adapt=0");
  const auto first = add_viewer();
  ASSERT_TRUE(wait_for_viewer_count(1));
  inject_blocks(slice(blocks, 0, 5));
  read_through(*first, blocks[4]);
  const auto second = add_viewer();
  ASSERT_TRUE(wait_for_viewer_count(2));
  EXPECT_EQ(count_connections(), 2);
}

TEST_F(SharedLiveTest, SkippedPacketsLeaveNoGapInTheContinuityCounters) {
  const Bytes muxed = mux_blocks(make_blocks(10), Container::kMpegTs);
  const std::string warning = "Continuity check failed";
  const auto probe_without_fifth_packet = [&](const auto& append) {
    Bytes output;
    append(ByteView(muxed).first(4 * 188), output);
    append(ByteView(muxed).subspan(5 * 188), output);
    return probe_stream(std::string(output.begin(), output.end()), "-v debug");
  };
  ASSERT_THAT(probe_without_fifth_packet(
                  [](ByteView input, Bytes& output) { output.insert(output.end(), input.begin(), input.end()); }),
              HasSubstr(warning));
  TransportStreamEditor editor;
  EXPECT_THAT(probe_without_fifth_packet(std::bind_front(&TransportStreamEditor::append_packets, &editor)),
              testing::Not(HasSubstr(warning)));
}

TEST_F(SharedLiveTest, StreamAndSnapshotSayThatTheAgeIsUnverified) {
  start_cluster();
  Block keyframe = make_blocks(10)[0];
  const auto early_viewer = add_viewer();
  for (const bool is_unverified : {false, true, false}) {
    report_status(is_unverified);
    const std::string expected_header = is_unverified ? "true" : "false";
    const std::string expected_name = is_unverified ? "camera 3, age unverified" : "camera 3";
    EXPECT_TRUE(wait_until([&] {
      ++keyframe.header.id.sequence;
      keyframe.header.boot_id = BootId{keyframe.header.id.sequence};
      gateways[0]->inject_live_block(keyframe);
      return probe_stream(read_through(*early_viewer, keyframe), "-v quiet -show_programs")
                 .find("service_name=" + expected_name + "\n") != std::string::npos;
    })) << expected_name;
    EXPECT_EQ(send_get(kCameraPath + "/snapshot.jpg")["Ridgeline-Age-Unverified"], expected_header);
    RawConnection connection(get_url());
    connection.write_text(fmt::format("GET {}/live.ts?token={} HTTP/1.0\r\n\r\n", kCameraPath, kViewerToken));
    EXPECT_THAT(connection.read_until([](const std::string& text) { return text.find("\r\n\r\n") != text.npos; }),
                HasSubstr("Ridgeline-Age-Unverified: " + expected_header));
  }
}

}  // namespace
}  // namespace ridgeline
