#include <fmt/format.h>
#include <poll.h>

#include "gateway/http/live_queue.h"
#include "http/server_fixture.h"
#include "http/test_viewer.h"
#include "media/frame_record.h"

namespace ridgeline {
namespace {

struct BlockRecorder final : ViewerClient::Listener {
  void handle_live_block(MonotonicTime /*now*/, const Block& block, Duration /*age*/) override {
    blocks.push_back(block);
    ++block_count;
  }
  void handle_priming_block(MonotonicTime now, const Block& block, Duration age) override {
    handle_live_block(now, block, age);
  }

  // Read once the viewer has stopped.
  std::vector<Block> blocks;
  std::atomic<std::size_t> block_count = 0;
};

class LiveTest : public ServerFixture {
 protected:
  void expect_websocket_delivery() {
    const std::vector<Block> blocks = make_blocks(30, "640x360");
    BlockRecorder recorder;
    TestViewer viewer(get_endpoints(), recorder);
    viewer.subscribe(kCamera);
    ASSERT_TRUE(wait_for_viewer_count(1));
    for (const Block& block : blocks) gateways[0]->inject_live_block(block);
    ASSERT_TRUE(wait_until([&] { return recorder.block_count == blocks.size(); }));
    viewer.stop();
    for (std::size_t index = 0; index < blocks.size(); ++index) {
      EXPECT_EQ(recorder.blocks[index].header, blocks[index].header);
      EXPECT_TRUE(std::ranges::equal(recorder.blocks[index].media.view(), blocks[index].media.view()));
    }
  }

  // Returns the transport's first error.
  std::pair<std::string, bool> wait_for_dial_error(const Endpoints& endpoints) {
    BlockRecorder recorder;
    std::optional<std::pair<std::string, bool>> error;
    TestViewer viewer(endpoints, recorder, {.on_error = [&](GatewayId, const std::string& message, bool is_refused) {
                        if (!error) error = {message, is_refused};
                      }});
    EXPECT_TRUE(wait_until([&] { return viewer.call([&](MonotonicTime) { return error.has_value(); }); }));
    viewer.stop();
    return error.value();
  }
};

TEST_F(LiveTest, WebSocketDeliversBlocksBitExact) {
  start_cluster();
  expect_websocket_delivery();
  EXPECT_TRUE(wait_for_viewer_count(0));
  EXPECT_TRUE(wait_for_dial_error(get_endpoints("wrong")).second);
}

TEST_F(LiveTest, TlsNeedsATrustedCertificate) {
  enable_tls("IP:127.0.0.1");
  start_cluster();
  expect_websocket_delivery();
  Endpoints endpoints = get_endpoints();
  endpoints.certificate_authority_file.clear();
  EXPECT_THAT(wait_for_dial_error(endpoints).first, testing::HasSubstr("certificate verify failed"));
}

TEST_F(LiveTest, ReloadReplacesTheCertificateUnlessItIsInvalid) {
  enable_tls("IP:127.0.0.1");
  start_cluster();
  const auto reload = [&] { gateways[0]->call([&](MonotonicTime) { gateways[0]->server->reload(config.directory); }); };
  run_command("openssl genpkey -algorithm ed448 -out key.pem");
  EXPECT_THROW(reload(), ConfigError);
  EXPECT_EQ(send_get("/healthz").body(), "ok\n");

  // The client now trusts only the new certificate, which is valid for 30 days.
  enable_tls("IP:127.0.0.1");
  EXPECT_ANY_THROW(send_get("/healthz"));
  reload();
  EXPECT_THAT(send_get("/metrics").body(), testing::HasSubstr("\nridgeline_tls_certificate_expiry_seconds 259"));
}

TEST_F(LiveTest, RunningClientTrustsACertificateThatIsAddedToItsFile) {
  enable_tls("IP:127.0.0.1");
  run_command("cp certificate.pem trusted.pem");
  enable_tls("IP:127.0.0.1");
  start_cluster();
  Endpoints endpoints = get_endpoints();
  endpoints.certificate_authority_file = get_path("trusted.pem");
  BlockRecorder recorder;
  std::atomic<bool> has_failed = false;
  TestViewer viewer(endpoints, recorder, {.on_error = [&](GatewayId, const std::string&, bool) { has_failed = true; }});
  viewer.subscribe(kCamera);
  ASSERT_TRUE(wait_until([&] { return has_failed.load(); }));
  run_command("cat certificate.pem >> trusted.pem");
  EXPECT_TRUE(wait_for_viewer_count(1));
  viewer.stop();
}

TEST_F(LiveTest, TlsNeedsTheRightName) {
  enable_tls("DNS:north.test");
  start_cluster();
  EXPECT_THAT(wait_for_dial_error(get_endpoints()).first, testing::HasSubstr("certificate verify failed"));
}

TEST_F(LiveTest, WebSocketClientFailsOver) {
  start_cluster(2);
  BlockRecorder recorder;
  TestViewer viewer(get_endpoints(), recorder);
  viewer.subscribe(kCamera);
  ASSERT_TRUE(wait_until([&] { return viewer.get_active_gateway() == 0U; }));
  gateways.pop_front();
  ASSERT_TRUE(wait_for_viewer_count(1));
  gateways[0]->inject_live_block(make_blocks(10)[0]);
  EXPECT_TRUE(wait_until([&] { return recorder.block_count == 1; }));
}

TEST_F(LiveTest, TransportStreamStartsAndResumesAtKeyframes) {
  start_cluster();
  const std::vector<Block> blocks = make_blocks(40);
  RawConnection connection(get_url());
  connection.start_stream(kCameraPath + "/live.ts");
  ASSERT_TRUE(wait_for_viewer_count(1));
  // The first GOP lacks its keyframe, and the third its middle block.
  for (const int index : {1, 2, 3, 4, 5, 6, 8, 9, 10, 11}) gateways[0]->inject_live_block(blocks[index]);

  const Bytes expected = mux_blocks(concatenate(slice(blocks, 3, 7), slice(blocks, 9, 12)), Container::kMpegTs);
  const std::string video =
      connection.read_until([&](const std::string& text) { return text.size() >= expected.size(); });
  const Hashes source = hash_pictures("source.mp4");
  EXPECT_EQ(hash_video(video), concatenate(slice(source, 10, 24), slice(source, 30, 40)));
}

TEST_F(LiveTest, TransportStreamCarriesTheChosenStream) {
  start_cluster();
  std::vector<Block> substream_blocks = make_blocks(50, "80x60");
  const Hashes substream = hash_pictures("source.mp4");
  const std::vector<Block> main_blocks = make_blocks(50);
  const Hashes main = hash_pictures("source.mp4");
  for (Block& block : substream_blocks) block.header.stream = StreamKind::kSubstream;
  std::map<std::string, RawConnection> connections;
  for (const char* query : {"", "?stream=substream", "?stream=best"}) {
    connections.try_emplace(query, get_url()).first->second.start_stream(kCameraPath + "/live.ts" + query);
  }
  ASSERT_TRUE(wait_for_viewer_count(3));
  const std::vector<Block> blocks = concatenate(slice(main_blocks, 0, 3), slice(substream_blocks, 3, 15));
  for (const Block& block : blocks) {
    // Longer than the skew that the best stream allows between the two streams' dates.
    if (&block == &blocks[3]) std::this_thread::sleep_for(600ms);
    gateways[0]->inject_live_block(block);
    std::this_thread::sleep_for(block.header.duration);
  }

  const auto read_pictures = [&](const char* query, const std::vector<Block>& expected_blocks) {
    const std::size_t size_bytes = mux_blocks(expected_blocks, Container::kMpegTs).size();
    return hash_video(
        connections.at(query).read_until([&](const std::string& text) { return text.size() >= size_bytes; }));
  };
  EXPECT_EQ(read_pictures("", slice(blocks, 0, 3)), slice(main, 0, 10));
  EXPECT_EQ(read_pictures("?stream=substream", slice(blocks, 3, 15)), slice(substream, 10, 50));
  EXPECT_EQ(read_pictures("?stream=best", blocks), concatenate(slice(main, 0, 10), slice(substream, 10, 50)));
  EXPECT_EQ(send_get(kCameraPath + "/live.ts?stream=low").result_int(), 400);
}

// Sends GOPs of 4 s, each of which lacks its second block.
class BrokenGopTest : public LiveTest {
 protected:
  std::jthread start_camera() {
    start_cluster();
    return std::jthread([this, blocks = make_blocks(10)](const std::stop_token& stop_token) {
      constexpr std::uint32_t kGopBlockCount = 40;
      for (std::uint32_t sequence = 0; !stop_token.stop_requested(); ++sequence) {
        Block block = blocks[sequence % kGopBlockCount == 0 ? 0 : 1];
        block.header.id.sequence = sequence;
        if (sequence % kGopBlockCount != 1) gateways[0]->inject_live_block(block);
        std::this_thread::sleep_for(100ms);
      }
    });
  }
};

TEST_F(BrokenGopTest, BestTransportStreamRequestsTheSubstream) {
  const std::jthread camera = start_camera();
  RawConnection connection(get_url());
  connection.start_stream(kCameraPath + "/live.ts?stream=best");
  EXPECT_TRUE(wait_until([&] { return gateways[0]->substream_request_count > 0; }));
}

TEST_F(BrokenGopTest, WatchCommandRequestsTheSubstream) {
  const std::jthread camera = start_camera();
  EXPECT_TRUE(wait_until([&] {
    run_ridgeline("watch 3 --stream best --duration-s 8 --endpoints endpoints.json");
    return gateways[0]->substream_request_count > 0;
  }));
}

TEST_F(LiveTest, RecordersGetVideoButDoNotCountAsWatching) {
  start_cluster();
  const std::jthread camera([this, keyframe = make_blocks(10)[0]](const std::stop_token& stop_token) {
    for (Block block = keyframe; !stop_token.stop_requested(); ++block.header.id.sequence) {
      gateways[0]->inject_live_block(block);
      const Json state = parse_body(send_get(kCameraPath));
      EXPECT_EQ(state["watched"], false);
      EXPECT_EQ(state["viewer_count"], 0);
      std::this_thread::sleep_for(50ms);
    }
  });
  RawConnection recorder(get_url());
  recorder.start_stream(kCameraPath + "/live.ts?recording=true");
  EXPECT_NE(recorder.read_until([](const std::string& text) { return !text.empty(); }), "");
  EXPECT_TRUE(wait_until([&] {
    const std::string output = run_ridgeline("watch 3 --recording --duration-s 1 --endpoints endpoints.json");
    return output.find("camera 3: live") != std::string::npos;
  }));
}

TEST_F(LiveTest, WatchCommandWritesVideoUntilThePlayerExits) {
  start_cluster();
  const std::vector<Block> blocks = make_blocks(10);
  const std::jthread camera([&](const std::stop_token& stop_token) {
    for (Block block = blocks[0]; !stop_token.stop_requested(); ++block.header.id.sequence) {
      gateways[0]->inject_live_block(block);
      std::this_thread::sleep_for(50ms);
    }
  });
  run_command(
      fmt::format("RIDGELINE_TOKEN={} bash -o pipefail -c '{}/ridgeline watch 3 --video --gateway {} | "
                  "ffmpeg -i - -c copy -frames:v 4 live.ts'",
                  kViewerToken, RIDGELINE_BINARY_DIRECTORY, get_url()));
  EXPECT_EQ(hash_pictures("live.ts"), slice(hash_pictures("source.mp4"), 0, 4));
}

TEST_F(LiveTest, ReaderThatStallsInsideAFrameIsReset) {
  start_cluster();
  const std::vector<Block> blocks = make_blocks(10, "320x240", kH264 + " -qp 5");
  RawConnection connection(get_url(), /*receive_buffer_bytes=*/4096);
  connection.start_stream(kCameraPath + "/live.ts");
  ASSERT_TRUE(wait_for_viewer_count(1));
  gateways[0]->inject_live_block(blocks[0]);
  ASSERT_TRUE(wait_for_viewer_count(0));
  EXPECT_LT(connection.read_to_end().size(), parse_leading_keyframe(blocks[0].media).data.size());
}

TEST_F(LiveTest, StalledRecorderSkipsToFreshVideo) {
  start_cluster();
  const std::vector<Block> blocks = make_blocks(110, "320x240", kH264 + " -qp 5");
  RawConnection connection(get_url(), /*receive_buffer_bytes=*/4096);
  connection.start_stream(kCameraPath + "/live.ts?recording=true");
  gateways[0]->inject_live_block(blocks[0]);
  pollfd descriptor{.fd = connection.get_descriptor(), .events = POLLIN};
  ASSERT_TRUE(wait_until([&] { return ::poll(&descriptor, 1, 0) > 0; }));
  for (const Block& block : slice(blocks, 1, 30)) gateways[0]->inject_live_block(block);
  std::this_thread::sleep_for(kLiveDeadline + 200ms);
  for (const Block& block : slice(blocks, 30, 33)) gateways[0]->inject_live_block(block);

  // The kernel could hold all 30 old blocks, but gets only the frame that was being written.
  Bytes first_frame;
  append_frame_record(parse_leading_keyframe(blocks[0].media), first_frame);
  std::vector<Block> expected_blocks = concatenate(slice(blocks, 0, 1), slice(blocks, 30, 33));
  expected_blocks[0].media = SharedBytes(std::move(first_frame));
  expected_blocks[0].header.frame_count = 1;
  const Bytes expected = mux_blocks(expected_blocks, Container::kMpegTs);
  const std::string video =
      connection.read_until([&](const std::string& text) { return text.size() >= expected.size(); });
  const Hashes source = hash_pictures("source.mp4");
  EXPECT_EQ(hash_video(video), concatenate(slice(source, 0, 1), slice(source, 100, 110)));
}

TEST_F(LiveTest, SnapshotIsTheLatestKeyframe) {
  start_cluster();
  for (const Block& block : slice(make_blocks(20), 0, 5)) gateways[0]->inject_live_block(block);
  const HttpResponse response = send_get(kCameraPath + "/snapshot.jpg?width=80");
  EXPECT_THAT(std::string(response["Ridgeline-Capture-Time"]), testing::StartsWith("2026-01-01T00:00:00.333"));
  write_file("picture.jpg", Bytes(response.body().begin(), response.body().end()));
  EXPECT_EQ(run_command("ffprobe -v error -show_entries stream=codec_name,width -of csv=p=0 picture.jpg"),
            "mjpeg,80\n");

  std::this_thread::sleep_for(1s);
  EXPECT_EQ(parse_body(send_get(kCameraPath + "/snapshot.jpg?max_age_s=1"))["error"], "no_picture");
}

TEST(LiveQueueTest, DropsExpiredBlocksAndTheRestOfTheirGop) {
  asio::io_context io_context;
  LiveQueue queue(io_context.get_executor(), 2s);
  const MonotonicTime start{100s};
  for (std::uint32_t index = 0; index < 6; ++index) {
    queue.handle_live_block(start + index * 200ms, {{.id = {1, index}, .is_keyframe = index % 4 == 0}}, 100ms);
  }
  EXPECT_EQ(queue.try_pop(start + 1900ms)->block.header.id.sequence, 0);
  EXPECT_EQ(queue.try_pop(start + 2101ms)->block.header.id.sequence, 4);
  EXPECT_FALSE(queue.try_pop(start + 2901ms));
}

}  // namespace
}  // namespace ridgeline
