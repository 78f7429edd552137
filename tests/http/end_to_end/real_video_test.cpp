#include <fcntl.h>
#include <fmt/format.h>

#include <csignal>

#include "gateway/http/utc_text.h"
#include "http/server_fixture.h"
#include "media/rtsp_server_process.h"
#include "runtime/file_descriptor.h"
#include "runtime/text_file.h"
#include "testbed/up/child_process.h"

namespace ridgeline {
namespace {

constexpr std::size_t kGopFrameCount = 30;
constexpr std::size_t kSourceFrameCount = 4 * kGopFrameCount;
constexpr std::string_view kScenario = R"(
warmup_s = 2
[topology]
layout = "chain"
hop_count = 8
camera_count = 1
gateway_count = 1
[radio]
loss = [0.05, 0.20]
[video]
source = "{}"
[viewers]
count = 0
)";

// Checks that `hashes` are frames of the looped `source` in order, starting at a keyframe and resuming at one after
// every gap. Returns the number of frames in gaps.
std::size_t count_missing_frames(const Hashes& hashes, const Hashes& source) {
  std::size_t missing_count = 0;
  std::optional<std::size_t> expected_index;
  for (const std::string& hash : hashes) {
    const std::size_t index = std::ranges::find(source, hash) - source.begin();
    EXPECT_LT(index, source.size()) << "a decoded frame is not in the source";
    if (index != expected_index) {
      EXPECT_EQ(index % kGopFrameCount, 0);
    }
    missing_count += (index + source.size() - expected_index.value_or(index)) % source.size();
    expected_index = (index + 1) % source.size();
  }
  return missing_count;
}

class EndToEndTest : public VideoFixture {
 protected:
  void start_up(const std::string& video_source) {
    write_text_file(get_path("scenario.toml"), fmt::format(kScenario, video_source));
    up_ =
        start_ridgeline({"up", get_path("scenario.toml"), "--output", get_path("out"), "--duration-s", "0"}, "up.log");
    ASSERT_TRUE(wait_until([&] { return std::filesystem::exists(get_path("out/endpoints.json")); }))
        << read_text_file(get_path("up.log"));
  }
  void stop_up() {
    up_->send_signal(SIGINT);
    EXPECT_EQ(up_->wait_for_exit(), "") << read_text_file(get_path("up.log"));
  }

  std::unique_ptr<ChildProcess> start_ridgeline(std::vector<std::string> arguments, const std::string& log_name) {
    arguments.insert(arguments.begin(), RIDGELINE_BINARY_DIRECTORY "/ridgeline");
    const FileDescriptor log(::creat(get_path(log_name).c_str(), 0600));
    return std::make_unique<ChildProcess>(arguments, log.get());
  }

 private:
  std::unique_ptr<ChildProcess> up_;
};

TEST_F(EndToEndTest, LiveAndArchivedFramesMatchTheSourceAcrossEightLossyHops) {
  encode_video(
      "source.mp4",
      fmt::format("-c:v libx264 -preset veryfast -tune zerolatency -b:v 1500k -g {} -sc_threshold 0", kGopFrameCount),
      kSourceFrameCount, "1280x720");
  const Hashes source = hash_pictures("source.mp4");
  ASSERT_NO_FATAL_FAILURE(start_up("source.mp4"));
  const Endpoints endpoints = read_endpoints_file(get_path("out/endpoints.json"));

  run_command(
      fmt::format("timeout 60 ffmpeg -nostdin -v error -i '{}/api/v1/cameras/0/live.ts?token={}' -c copy "
                  "-frames:v {} live.ts",
                  endpoints.gateway_urls[0], endpoints.token, 2 * kSourceFrameCount));
  const Hashes live = hash_pictures("live.ts");
  EXPECT_EQ(live.size(), 2 * kSourceFrameCount);
  // Live video is never resent, so an overloaded host may lose some. How much is for the scenarios to judge.
  RecordProperty("missing_live_frames", static_cast<int>(count_missing_frames(live, source)));

  // The camera backfills the archive, which must end up with every frame.
  const UtcTime end = std::chrono::floor<Duration>(std::chrono::system_clock::now());
  const HttpRequest request(
      http::verb::get,
      fmt::format("/api/v1/cameras/0/export.mp4?begin={}&end={}", format_utc(end - 6s), format_utc(end)), 11);
  EXPECT_TRUE(wait_until([&] {
    const HttpResponse response = send_http_request(endpoints, 0, request, kTestTimeout);
    if (response.result() != http::status::ok) return false;
    write_file("export.mp4", Bytes(response.body().begin(), response.body().end()));
    const Hashes archived = hash_pictures("export.mp4");
    return count_missing_frames(archived, source) == 0 && archived.size() >= 6 * kGopFrameCount;
  }));

  stop_up();
}

// Each RTSP session loses a packet of its second keyframe, has no other one for 4 s, and then falls silent.
TEST_F(EndToEndTest, ViewerLearnsWhetherTheIpCameraIsDamagedOrSilent) {
  encode_video("source.mp4", kH264 + " -g 1000 -force_key_frames 'expr:eq(n,10)+eq(n,130)' -forced-idr 1", 150);
  const RtspServerProcess server(get_path("source.mp4"), {.fault = "drop_middle_fragment"});
  ASSERT_NO_FATAL_FAILURE(start_up(server.get_url()));
  const auto watch = start_ridgeline({"watch", "0", "--endpoints", get_path("out/endpoints.json")}, "watch.log");
  for (const char* text : {"camera 0: source_damaged", "video missing (source_damaged)", "camera 0: camera_silent"}) {
    ASSERT_TRUE(wait_until([&] { return read_text_file(get_path("watch.log")).find(text) != std::string::npos; }))
        << text << " is not in\n"
        << run_command("tail watch.log up.log out/nodes.log");
  }
  EXPECT_THAT(read_text_file(get_path("out/nodes.log")), testing::HasSubstr("the source lost data"));
  stop_up();
}

TEST_F(EndToEndTest, CommandsSayThatTheAgeIsUnverifiedIfTheIpCameraStatesNoClock) {
  encode_video("source.mp4", kH264, 900);
  const RtspServerProcess server(get_path("source.mp4"), {.fault = "hide_clock"});
  ASSERT_NO_FATAL_FAILURE(start_up(server.get_url()));
  const std::string endpoints = get_path("out/endpoints.json");
  const auto watch = start_ridgeline({"watch", "0", "--endpoints", endpoints}, "watch.log");
  const auto is_marked = [&](const char* log_name) {
    return read_text_file(get_path(log_name)).find("age unverified") != std::string::npos;
  };
  ASSERT_TRUE(wait_until([&] { return is_marked("watch.log"); })) << run_command("tail watch.log out/nodes.log");
  const auto status = start_ridgeline({"status", "--endpoints", endpoints}, "status.log");
  EXPECT_TRUE(wait_until([&] { return is_marked("status.log"); })) << run_command("cat status.log");
  stop_up();
}

}  // namespace
}  // namespace ridgeline
