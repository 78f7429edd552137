// One test for each fault that real IP cameras are known for, against GStreamer's RTSP server.

#include <fmt/format.h>

#include <atomic>
#include <thread>

#include "media/rtsp_server_process.h"
#include "media/video_fixture.h"
#include "support/wait.h"

namespace ridgeline {
namespace {

using testing::AllOf;
using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;
using testing::ThrowsMessage;

const std::string kPassword = "p@ss#w+rd!/%41:";
const std::string kLoginArguments = "--user operator --password '" + kPassword + "'";

// Ticks follow the capture times, which depend on how promptly a loaded host delivers the first frames.
auto is_near_ticks(std::int64_t expected) {
  return AllOf(testing::Ge(expected - kTicksPerSecond / 2), testing::Le(expected + kTicksPerSecond / 2));
}

class RtspSourceTest : public VideoFixture {
 protected:
  ~RtspSourceTest() override { unsetenv("SSL_CERT_FILE"); }

  void start_server(const RtspServerOptions& options = {}) {
    server.emplace(get_path("video.mp4"), options);
    config = {.location = server->get_url(), .user = "operator", .password = kPassword, .stall_timeout = kTestTimeout};
  }

  // Serves with a self-signed certificate.pem for `address`. Returns its fingerprint as OpenSSL prints it.
  std::string start_tls_server(const std::string& address, const std::string& arguments = "") {
    encode_video("video.mp4", kH264, 31);
    run_command(
        fmt::format("openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=camera "
                    "-addext subjectAltName=IP:{} -keyout key.pem -out certificate.pem && "
                    "cat certificate.pem key.pem >server.pem",
                    address));
    start_server({.arguments = kLoginArguments + arguments + " --tls " + get_path("server.pem")});
    config.location.replace(0, 4, "rtsps");
    return run_command("openssl x509 -in certificate.pem -noout -fingerprint -sha256 | cut -d= -f2 | tr -d '\\n'");
  }
  void trust_certificate_as_authority() { setenv("SSL_CERT_FILE", get_path("certificate.pem").c_str(), 1); }

  // Reads from the source into `frames`, in real time.
  void read_until(const std::function<bool()>& is_done) {
    if (!source) source = open_source(config);
    const auto get_now = [] {
      return MonotonicTime{std::chrono::duration_cast<Duration>(std::chrono::steady_clock::now().time_since_epoch())};
    };
    const MonotonicTime deadline = get_now() + kTestTimeout;
    while (!is_done()) {
      const MonotonicTime now = get_now();
      if (now > deadline) {
        throw std::runtime_error(fmt::format("timeout after {} frames: {}", frames.size(), fmt::join(warnings, "; ")));
      }
      if (std::optional<CapturedFrame> captured = source->read_frame(now)) {
        EXPECT_LE(captured->capture_time, now);
        frames.push_back(*captured);
      }
      std::this_thread::sleep_for(source->get_next_read_time(now) - now);
    }
  }
  void receive_frames(std::size_t frame_count) {
    read_until([&] { return frames.size() >= frame_count; });
  }
  void wait_for_pause_cause(GapCause cause) {
    read_until([&] { return source->get_pause_cause() == cause; });
  }
  void wait_for_warning(const std::string& text) {
    read_until([&] { return testing::Matches(Contains(HasSubstr(text)))(warnings); });
  }

  // Requires a video.mp4 of more than 30 frames.
  void expect_first_30_frames() {
    receive_frames(30);
    expect_pictures(pack_blocks(frames), slice(hash_pictures("video.mp4"), 0, 30));
    EXPECT_THAT(find_damage_indexes(frames), IsEmpty());
  }
  void expect_start_at_second_keyframe() {
    EXPECT_THAT(find_keyframe_indexes(frames), ElementsAre(0, 10, 20));
    expect_pictures(pack_blocks(slice(frames, 10, 30)), slice(hash_pictures("video.mp4"), 10, 30));
  }
  void expect_loss_from_frame(const std::string& fault, std::ptrdiff_t first_dropped_index) {
    encode_video("video.mp4", kH264, 31);
    start_server({.fault = fault});
    receive_frames(first_dropped_index + 10);
    const Hashes hashes = hash_pictures("video.mp4");
    expect_pictures(pack_blocks(frames), concatenate(slice(hashes, 0, first_dropped_index), slice(hashes, 20, 30)));
    EXPECT_THAT(find_damage_indexes(frames), ElementsAre(first_dropped_index));
    EXPECT_THAT(frames.back().frame.decode_ticks, is_near_ticks(29 * kFrameTicks));
    EXPECT_THAT(warnings, ElementsAre(HasSubstr("lost data")));
  }

  std::optional<RtspServerProcess> server;
  VideoSourceConfig config;
  std::unique_ptr<VideoSource> source;
  Frames frames;
};

TEST_F(RtspSourceTest, AnnouncesEachFrameToACallerThatDoesNotPoll) {
  encode_video("video.mp4", kH264, 31);
  start_server();
  const auto announcement_count = std::make_shared<std::atomic<int>>();
  config.on_readable = [announcement_count] { ++*announcement_count; };
  source = open_source(config);
  const MonotonicTime now{std::chrono::duration_cast<Duration>(std::chrono::steady_clock::now().time_since_epoch())};
  EXPECT_FALSE(source->read_frame(now));
  ASSERT_TRUE(wait_until([&] { return *announcement_count >= 30; }));
  expect_first_30_frames();
}

TEST_F(RtspSourceTest, TakesParameterSetsFromTheSdp) {
  encode_video("video.mp4", kH264, 31);
  start_server({.payloader = "rtph264pay config-interval=0"});
  expect_first_30_frames();
  expect_start_at_second_keyframe();
  EXPECT_THAT(warnings, IsEmpty());
}

TEST_F(RtspSourceTest, TakesParameterSetsFromTheStream) {
  encode_video("video.mp4", kH264, 31);
  start_server({.payloader = "rtph264pay config-interval=3600", .fault = "omit_sdp_parameter_sets"});
  expect_first_30_frames();
  expect_start_at_second_keyframe();
}

TEST_F(RtspSourceTest, WarnsIfParameterSetsAreNowhere) {
  encode_video("video.mp4", kH264, 31);
  start_server({.payloader = "rtph264pay config-interval=0", .fault = "omit_sdp_parameter_sets"});
  wait_for_warning("lacks parameter sets");
  wait_for_pause_cause(GapCause::kSourceDamaged);
  wait_for_pause_cause(GapCause::kCameraSilent);
  EXPECT_THAT(frames, IsEmpty());
}

TEST_F(RtspSourceTest, JoiningALongGopIsNotDamage) {
  encode_video("video.mp4", kH264 + " -g 60", 62);
  start_server({.fault = "join_late"});
  wait_for_pause_cause(GapCause::kWaitingForKeyframe);
  read_until([&] {
    EXPECT_NE(source->get_pause_cause(), GapCause::kSourceDamaged);
    return !frames.empty();
  });
  expect_pictures(pack_blocks(frames), slice(hash_pictures("video.mp4"), 60, 61));
  EXPECT_THAT(warnings, IsEmpty());
}

TEST_F(RtspSourceTest, DropsAGopAfterLosingAMiddleFragment) { expect_loss_from_frame("drop_middle_fragment", 10); }

TEST_F(RtspSourceTest, DropsAGopAfterLosingALastFragment) { expect_loss_from_frame("drop_last_fragment", 10); }

TEST_F(RtspSourceTest, DropsTheRestOfAGopAfterLosingAFrame) { expect_loss_from_frame("drop_frame", 14); }

// libavformat takes sequence number 0 for "no packet yet", and misses this loss.
TEST_F(RtspSourceTest, DetectsTheLossOfThePacketAfterSequenceNumber0) {
  encode_video("video.mp4", kH264, 31);
  start_server({.payloader = "rtph264pay seqnum-offset=65533", .fault = "drop_packet_1"});
  receive_frames(20);
  expect_pictures(pack_blocks(frames), slice(hash_pictures("video.mp4"), 10, 30));
}

TEST_F(RtspSourceTest, DeliversAFrameWithoutWaitingForTheNextOne) {
  encode_video("video.mp4", kH264 + " -slices 3", 30);
  start_server();
  expect_first_30_frames();
}

TEST_F(RtspSourceTest, FindsFrameEndsWithoutMarkerBits) {
  encode_video("video.mp4", kH264 + " -slices 3", 31);
  start_server({.fault = "omit_markers"});
  expect_first_30_frames();
}

TEST_F(RtspSourceTest, KeepsTheSlicesOfAFrameTogetherIfEachHasAMarkerBit) {
  encode_video("video.mp4", kH264 + " -slices 3", 31);
  start_server({.fault = "mark_every_packet"});
  expect_first_30_frames();
}

TEST_F(RtspSourceTest, WaitsLongerThanTheStallTimeoutForACameraThatIsSlowToStart) {
  encode_video("video.mp4", kH264, 31);
  start_server();
  config.stall_timeout = 3s;
  server->send_signal(SIGSTOP);
  const auto resume_time = std::chrono::steady_clock::now() + 4s;
  read_until([&] { return std::chrono::steady_clock::now() > resume_time; });
  server->send_signal(SIGCONT);
  expect_first_30_frames();
  EXPECT_THAT(warnings, IsEmpty());
}

TEST_F(RtspSourceTest, ReconnectsWhenTheCameraGoesSilentInsideAKeyframe) {
  encode_video("video.mp4", kH264, 31);
  start_server({.fault = "go_silent"});
  config.stall_timeout = 2s;
  receive_frames(20);
  const Hashes first_gop = slice(hash_pictures("video.mp4"), 0, 10);
  expect_pictures(pack_blocks(frames), concatenate(first_gop, first_gop));
  EXPECT_THAT(find_damage_indexes(frames), ElementsAre(10));
  EXPECT_GE(from_ticks(frames[10].frame.decode_ticks - frames[9].frame.decode_ticks), 2s);
  EXPECT_THAT(warnings, AllOf(Contains(HasSubstr("camera silent")), Contains(HasSubstr("resumed"))));
}

TEST_F(RtspSourceTest, KeepsTheConnectionAcrossAPauseOfItsOwnProcess) {
  encode_video("video.mp4", kH264, 31);
  start_server({.fault = "go_silent"});
  config.stall_timeout = 3s;
  receive_frames(10);
  run_command(fmt::format("kill -STOP {0}; sleep 4; kill -CONT {0}", getpid()));
  const auto resume_time = std::chrono::steady_clock::now();
  wait_for_warning("camera silent");
  // A slow host can only lengthen this.
  EXPECT_GE(std::chrono::steady_clock::now() - resume_time, 1s);
}

TEST_F(RtspSourceTest, LosesNoFrameWhileItsQueueIsFull) {
  encode_video("video.mp4", kH264 + " -r 240", 401);
  start_server();
  receive_frames(1);
  std::this_thread::sleep_for(2s);
  receive_frames(400);
  EXPECT_THAT(find_damage_indexes(frames), IsEmpty());
}

TEST_F(RtspSourceTest, DiscardsThePartialFrameWhenTheCameraDies) {
  encode_video("video.mp4", kH264, 31);
  start_server({.fault = "go_silent"});
  receive_frames(10);
  server.reset();
  wait_for_warning("Connection refused");
  EXPECT_EQ(frames.size(), 10);
}

TEST_F(RtspSourceTest, DestructionInterruptsABlockedRead) {
  encode_video("video.mp4", kH264, 31);
  start_server();
  receive_frames(30);
  const auto start_time = std::chrono::steady_clock::now();
  source.reset();
  EXPECT_LT(std::chrono::steady_clock::now() - start_time, kTestTimeout / 2);
}

TEST_F(RtspSourceTest, CarriesALongGopAndReportsItsDuration) {
  encode_video("video.mp4", kH264 + " -g 240", 242);
  start_server();
  receive_frames(241);
  EXPECT_THAT(find_keyframe_indexes(frames), ElementsAre(0, 240));
  EXPECT_THAT(warnings, ElementsAre(HasSubstr("the GOP is 8.0 s long")));
}

TEST_F(RtspSourceTest, WarnsOfAStreamWithoutKeyframes) {
  encode_video("video.mp4", kH264 + " -g 1000 -r 5", 60);
  start_server();
  receive_frames(59);
  EXPECT_THAT(warnings, ElementsAre(HasSubstr("no keyframe for 10 s")));
}

TEST_F(RtspSourceTest, UnwrapsTimestampsAndSequenceNumbers) {
  encode_video("video.mp4", kH264, 31);
  start_server({.payloader = "rtph264pay timestamp-offset=4294922296 seqnum-offset=65500"});
  expect_first_30_frames();
  EXPECT_THAT(frames.back().frame.decode_ticks, is_near_ticks(29 * kFrameTicks));
  EXPECT_THAT(warnings, IsEmpty());
}

TEST_F(RtspSourceTest, RepairsTimestampsThatJumpAndRepeat) {
  encode_video("video.mp4", kH264, 31);
  start_server({.fault = "step_timestamps"});
  expect_first_30_frames();
  EXPECT_THAT(frames.back().frame.presentation_ticks, is_near_ticks(29 * kFrameTicks));
  EXPECT_THAT(warnings, ElementsAre(HasSubstr("timestamps jumped by -3600.0 s")));
}

TEST_F(RtspSourceTest, KeepsTheDisplayOrderOfBFrames) {
  encode_video("video.mp4", kH264WithBFrames, 31);
  start_server();
  expect_first_30_frames();
  EXPECT_THAT(frames.back().frame.decode_ticks, is_near_ticks(29 * kFrameTicks));
  EXPECT_THAT(warnings, IsEmpty());
}

TEST_F(RtspSourceTest, CarriesH265) {
  encode_video("video.mp4", kH265WithCra + " -tag:v hvc1", 31);
  start_server({.payloader = "rtph265pay"});
  expect_first_30_frames();
  expect_start_at_second_keyframe();
  EXPECT_EQ(frames.front().frame.codec, Codec::kH265);
}

TEST_F(RtspSourceTest, CarriesH265ThatIsDeclaredAsH264) {
  encode_video("video.mp4", kH265WithCra + " -tag:v hvc1", 31);
  start_server({.payloader = "rtph265pay config-interval=-1", .fault = "declare_h264"});
  expect_first_30_frames();
  EXPECT_THAT(warnings, ElementsAre(HasSubstr("declares H.264 but sends H.265")));
}

TEST_F(RtspSourceTest, FollowsAResolutionChange) {
  encode_video("small.h264", kH264, 10);
  encode_video("large.h264", kH264, 21, "320x192");
  run_command("cat small.h264 large.h264 >both.h264 && ffmpeg -nostdin -r 30 -i both.h264 -c copy video.mp4");
  start_server();
  expect_first_30_frames();
  expect_start_at_second_keyframe();
}

TEST_F(RtspSourceTest, IgnoresG711AudioAndSaysSoOnce) {
  encode_video("video.mp4", kH264, 31);
  start_server({.other_tracks = "audiotestsrc is-live=true ! alawenc ! rtppcmapay name=pay1"});
  expect_first_30_frames();
  EXPECT_THAT(warnings, ElementsAre(HasSubstr("audio")));
}

TEST_F(RtspSourceTest, ReceivesOverUdpIfTheCameraRefusesTcp) {
  encode_video("video.mp4", kH264, 31);
  start_server({.arguments = kLoginArguments + " --udp"});
  expect_first_30_frames();
}

TEST_F(RtspSourceTest, NeverLeavesTlsForUdp) {
  config.certificate_sha256 = start_tls_server("127.0.0.1", " --udp");
  wait_for_warning("enable RTP over TCP");
  EXPECT_THAT(frames, IsEmpty());
}

TEST_F(RtspSourceTest, LogsInWithSpecialCharactersInThePassword) {
  encode_video("video.mp4", kH264, 31);
  start_server({.arguments = kLoginArguments});
  expect_first_30_frames();
}

TEST_F(RtspSourceTest, LogsInWithBasicAuthentication) {
  encode_video("video.mp4", kH264, 31);
  start_server({.arguments = kLoginArguments + " --basic"});
  expect_first_30_frames();
}

TEST_F(RtspSourceTest, RefusesAnUntrustedCertificateAndReportsItsFingerprint) {
  std::string fingerprint = start_tls_server("127.0.0.1");
  wait_for_warning("not trusted");
  std::erase(fingerprint, ':');
  EXPECT_THAT(warnings, ElementsAre(HasSubstr(fmt::format(R"(certificate_sha256 = "{}")", fingerprint))));
  EXPECT_THAT(frames, IsEmpty());
}

TEST_F(RtspSourceTest, AcceptsThePinnedCertificateWhateverItsName) {
  const std::string fingerprint = start_tls_server("127.0.0.2");
  config.certificate_sha256 = fingerprint;
  expect_first_30_frames();
}

TEST_F(RtspSourceTest, RefusesATrustedCertificateThatIsNotThePinnedOne) {
  start_tls_server("127.0.0.1");
  trust_certificate_as_authority();
  config.certificate_sha256 = std::string(64, 'a');
  wait_for_warning("not video.certificate_sha256");
  EXPECT_THAT(frames, IsEmpty());
}

TEST_F(RtspSourceTest, AcceptsATrustedCertificate) {
  start_tls_server("127.0.0.1");
  trust_certificate_as_authority();
  expect_first_30_frames();
}

TEST_F(RtspSourceTest, RefusesATrustedCertificateOfAnotherAddress) {
  start_tls_server("127.0.0.2");
  trust_certificate_as_authority();
  wait_for_warning("IP address mismatch");
  EXPECT_THAT(frames, IsEmpty());
}

TEST_F(RtspSourceTest, ReportsAWrongPasswordWithoutPrintingSecrets) {
  encode_video("video.mp4", kH264, 1);
  start_server({.arguments = kLoginArguments});
  config.location += "?token=secret";
  config.password = "secret";
  testing::internal::CaptureStderr();
  wait_for_warning("reconnecting in 2 min");
  EXPECT_EQ(source->get_pause_cause(), GapCause::kLoginRejected);
  EXPECT_EQ(testing::internal::GetCapturedStderr(), "");
  EXPECT_THAT(warnings, ElementsAre(AllOf(HasSubstr("401"), Not(HasSubstr("secret")))));
}

// A source opens no connection before its first read_frame() call.
TEST(RtspAddressTest, RejectsMalformedAddressesWithoutPrintingSecrets) {
  const auto expect_error = [](const VideoSourceConfig& config, const std::string& expected_reason) {
    EXPECT_THAT([&] { open_video_source(config); },
                ThrowsMessage<ConfigError>(AllOf(HasSubstr(expected_reason), Not(HasSubstr("secret")))));
  };
  const std::string url = "RTSP://127.0.0.1/video";
  expect_error({.location = "rtsp://operator:secret#1@127.0.0.1/video"}, "set video_user and video_password");
  expect_error({.location = "http://operator:secret@127.0.0.1/video"}, "starts with rtsp://");
  expect_error({.location = "rtsp:///video"}, "no host");
  expect_error({.location = url, .password = "secret"}, "user is not");
  expect_error({.location = url, .user = "operator:secret"}, "must not contain ':'");
  expect_error({.location = "rtsp://127.0.0.1:secret/video"}, "port must be a number");
  expect_error({.location = url + "\r\nSession: secret"}, "must be percent-encoded");
  expect_error({.location = url, .certificate_sha256 = std::string(64, 'a')}, "does not start with rtsps://");
  expect_error({.location = "rtsps://127.0.0.1", .certificate_sha256 = "AB:CD"}, "64 hexadecimal digits");
}

}  // namespace
}  // namespace ridgeline
