// RTSP sessions with a scripted camera, for replies that GStreamer's server does not send.

#include "media/rtsp/rtsp_session.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <boost/algorithm/string/replace.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ip/udp.hpp>
#include <boost/asio/read_until.hpp>
#include <boost/asio/write.hpp>
#include <thread>

#include "media/media_error.h"
#include "media/rtsp/parallel_session.h"

namespace ridgeline {
namespace {

namespace asio = boost::asio;
using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::StartsWith;

const std::string kOk = "RTSP/1.0 200 OK\r\n\r\n";
const std::string kSdp = "m=video 0 RTP/AVP 96\r\na=rtpmap:96 H264/90000\r\n";
const std::string kDescription = fmt::format("RTSP/1.0 200 OK\r\ncontent-length: {}\r\n\r\n{}", kSdp.size(), kSdp);

std::string make_packet(char channel, char payload) { return {'$', channel, 0, 2, '\x80', payload}; }

std::string make_challenge(const std::string& nonce, const std::string& parameters = "") {
  return fmt::format("RTSP/1.0 401 Unauthorized\r\nWWW-Authenticate: Digest realm=\"r\", nonce=\"{}\"{}\r\n\r\n", nonce,
                     parameters);
}

char read_payload(RtspSession& session) {
  while (true) {
    const RtspSession::Input input = session.read_input();
    if (const auto* packet = std::get_if<ByteView>(&input)) return static_cast<char>(packet->back());
  }
}

// With an RTP header, whose SSRC is "ssrc".
std::string make_rtp_packet(char payload, std::size_t payload_bytes = 60) {
  return std::string{'$', 0, 0, static_cast<char>(12 + payload_bytes), '\x80', 96} + "sqtimessrc" +
         std::string(payload_bytes, payload);
}

template <typename T>
T read_until_input(RtspSession& session) {
  while (true) {
    const RtspSession::Input input = session.read_input();
    if (const auto* value = std::get_if<T>(&input)) return *value;
  }
}

// At the end of a reply, makes the camera close the connection and accept another.
const std::string kClose = "<close>";
// Inside a reply, makes the camera send the rest in a later TCP segment.
const std::string kPause = "<pause>";

// Answers each request with the next reply.
class ScriptedCamera {
 public:
  explicit ScriptedCamera(const std::vector<std::string>& replies)
      : thread_([this, replies] {
          while (serve_connection(replies)) {
          }
        }) {}
  ~ScriptedCamera() { stop_accepting(); }

  RtspSession open_session() {
    return {{parse_rtsp_url(get_origin() + "/video"), "user", "password"}, keep_alive_, [](Duration silence) {
              return silence > 30s;
            }};
  }
  [[nodiscard]] std::string get_origin() const { return fmt::format("rtsp://127.0.0.1:{}", port_); }
  // Waits for the end of the connection.
  std::vector<std::string> collect_requests() {
    stop_accepting();
    thread_.join();
    return requests_;
  }

 private:
  // Makes a test whose client does not reconnect fail instead of hang.
  void stop_accepting() { shutdown(acceptor_.native_handle(), SHUT_RDWR); }

  // Returns whether the camera has closed the connection.
  bool serve_connection(const std::vector<std::string>& replies) {
    boost::system::error_code error;
    asio::ip::tcp::socket socket = acceptor_.accept(error);
    std::string input;
    while (const std::size_t size_bytes = asio::read_until(socket, asio::dynamic_buffer(input), "\r\n\r\n", error)) {
      const std::string reply = requests_.size() < replies.size() ? replies[requests_.size()] : "";
      std::string output = boost::replace_all_copy(reply, kClose, "");
      if (const std::size_t pause_offset = output.find(kPause); pause_offset != std::string::npos) {
        asio::write(socket, asio::buffer(output.substr(0, pause_offset)), error);
        output.erase(0, pause_offset + kPause.size());
        std::this_thread::sleep_for(100ms);
      }
      asio::write(socket, asio::buffer(output), error);
      requests_.push_back(input.substr(0, size_bytes));
      input.erase(0, size_bytes);
      if (reply.ends_with(kClose)) return true;
    }
    return false;
  }

  asio::io_context io_context_;
  asio::ip::tcp::acceptor acceptor_{io_context_, {asio::ip::address_v4::loopback(), 0}};
  std::uint16_t port_ = acceptor_.local_endpoint().port();
  KeepAlivePolicy keep_alive_;
  std::vector<std::string> requests_;
  std::jthread thread_;
};

TEST(RtspSessionTest, ReadsTheCamerasChannelAmongOtherMessages) {
  ScriptedCamera camera(
      {kOk, kDescription + "\r\n", "RTSP/1.0 200 OK\nSession: 7;timeout=60\nTransport: RTP/AVP/TCP;interleaved=4-5\n\n",
       make_packet(4, 'a') + kOk + make_packet(6, 'x') + "SET_PARAMETER * RTSP/1.0\r\n\r\n" + make_packet(4, 'b')});
  {
    RtspSession session = camera.open_session();
    EXPECT_EQ(read_payload(session), 'a');
    EXPECT_EQ(read_payload(session), 'b');
  }
  EXPECT_THAT(camera.collect_requests(),
              ElementsAre(StartsWith("OPTIONS"), StartsWith("DESCRIBE"), StartsWith("SETUP"), StartsWith("PLAY"),
                          AllOf(StartsWith("TEARDOWN"), HasSubstr("Session: 7\r\n"))));
}

TEST(RtspSessionTest, SkipsStrayBytesAndAnswersTheCamerasRequests) {
  const std::string stray_bytes = std::string(40, '\0') + "\n$$RTS\xFF$\1OPT" + std::string("$\0\0\0", 4);
  ScriptedCamera camera({kOk, kDescription, kOk,
                         kOk + stray_bytes + make_packet(2, 'a') + "OPTIONS * RTSP/1.0\r\nCSeq : 9\r\n\r\n" +
                             stray_bytes + make_packet(2, 'b')});
  {
    RtspSession session = camera.open_session();
    EXPECT_EQ(read_payload(session), 'a');
    EXPECT_EQ(read_payload(session), 'b');
  }
  EXPECT_EQ(camera.collect_requests().at(4), "RTSP/1.0 200 OK\r\nCSeq: 9\r\n\r\n");
}

TEST(RtspSessionTest, ToleratesRefusalsOfOptionsOfATrackUrlAndOfAggregatePlay) {
  const std::string refusal = "RTSP/1.0 400 Bad Request\r\n\r\n";
  const std::string sdp = kSdp + "a=control:track\r\n";
  ScriptedCamera camera({refusal, fmt::format("RTSP/1.0 200 OK\r\nContent-Length: {}\r\n\r\n{}", sdp.size(), sdp),
                         refusal, kOk, refusal, refusal, kOk});
  camera.open_session();
  const std::vector<std::string> requests = camera.collect_requests();
  EXPECT_THAT(requests.at(2), StartsWith("SETUP " + camera.get_origin() + "/video/track "));
  EXPECT_THAT(requests.at(3), StartsWith("SETUP " + camera.get_origin() + "/track "));
  EXPECT_THAT(requests.at(6), StartsWith("PLAY " + camera.get_origin() + "/track "));
}

TEST(RtspSessionTest, ExchangesDatagramsOnlyWithTheCameraAfterFallingBackToUdp) {
  using Udp = asio::ip::udp;
  asio::io_context io_context;
  Udp::socket camera_socket(io_context, {asio::ip::address_v4::loopback(), 0});
  Udp::socket other_socket(io_context, {asio::ip::make_address("127.0.0.2"), 0});
  ScriptedCamera camera({kOk, kDescription, "RTSP/1.0 461 Unsupported Transport\r\n\r\n",
                         fmt::format("RTSP/1.0 200 OK\r\nTransport: RTP/AVP;unicast;server_port=2-{}\r\n\r\n",
                                     camera_socket.local_endpoint().port()),
                         kOk, kOk});
  Udp::endpoint rtcp_endpoint;
  {
    RtspSession session = camera.open_session();
    session.request_round_trip();
    while (!std::holds_alternative<RtspSession::RoundTrip>(session.read_input())) {
    }
    std::array<std::uint8_t, 16> report{};
    ASSERT_EQ(camera_socket.receive_from(asio::buffer(report), rtcp_endpoint), 8U);
    EXPECT_EQ(report[1], 201);
    const Udp::endpoint rtp_endpoint(rtcp_endpoint.address(), rtcp_endpoint.port() - 1);
    other_socket.send_to(asio::buffer("x", 1), rtp_endpoint);
    camera_socket.send_to(asio::buffer("a", 1), rtp_endpoint);
    EXPECT_EQ(read_payload(session), 'a');
    camera_socket.send_to(asio::buffer("b", 1), rtcp_endpoint);
    EXPECT_EQ(read_payload(session), 'b');
  }
  EXPECT_EQ(rtcp_endpoint.port() % 2, 1);
  EXPECT_THAT(camera.collect_requests().at(3),
              HasSubstr(fmt::format("client_port={}-{}\r\n", rtcp_endpoint.port() - 1, rtcp_endpoint.port())));
}

TEST(RtspSessionTest, FollowsARedirectAndGivesCredentialsOnlyToTheConfiguredHost) {
  const auto make_redirect = [](const std::string& url) {
    return "RTSP/1.0 302 Found\r\nLocation: " + url + "\r\n\r\n";
  };
  ScriptedCamera target({make_challenge("n"), kOk, kDescription, kOk, kOk});
  ScriptedCamera({kOk, make_redirect(target.get_origin() + "/moved")}).open_session();
  EXPECT_THAT(target.collect_requests().at(2), AllOf(HasSubstr("/moved RTSP"), HasSubstr("Authorization")));

  ScriptedCamera other_host({make_challenge("n")});
  ScriptedCamera camera({make_redirect(boost::replace_first_copy(other_host.get_origin(), "127.0.0.1", "localhost"))});
  EXPECT_THROW(camera.open_session(), LoginError);
  EXPECT_THAT(other_host.collect_requests(), ElementsAre(testing::Not(HasSubstr("Authorization"))));
}

TEST(RtspSessionTest, SendsRejectedCredentialsAgainOnlyForAStaleNonce) {
  ScriptedCamera camera({make_challenge("1"), make_challenge("2", ", stale=TRUE"), kOk, make_challenge("3"),
                         make_challenge("4"), kDescription});
  EXPECT_THROW(camera.open_session(), LoginError);
  EXPECT_EQ(camera.collect_requests().size(), 5);
}

TEST(RtspSessionTest, KeepsTheSessionAliveWithAnAcceptedMethodAndRenewsAnExpiredNonce) {
  ScriptedCamera camera({make_challenge("old"), "RTSP/1.0 200 OK\r\nPublic: PLAY, GET_PARAMETER\r\n\r\n", kDescription,
                         "RTSP/1.0 200 OK\r\nSession: 7;timeout=1\r\n\r\n", kOk, "RTSP/1.0 501 No\r\n\r\n",
                         make_challenge("new"), kOk, kOk + make_packet(0, 'a')});
  {
    RtspSession session = camera.open_session();
    EXPECT_EQ(read_payload(session), 'a');
  }
  const std::vector<std::string> requests = camera.collect_requests();
  EXPECT_THAT(requests.at(5), StartsWith("GET_PARAMETER"));
  EXPECT_THAT(requests.at(8), AllOf(StartsWith("OPTIONS"), HasSubstr(R"(nonce="new")")));
}

TEST(RtspSessionTest, SkipsAPacketWhoseFramingIsBroken) {
  const std::string packet = make_rtp_packet('x');
  std::vector<std::string> broken_inputs{packet + "xxx"};
  for (std::size_t offset = 1; offset < packet.size(); ++offset) {
    broken_inputs.push_back(packet.substr(0, offset) + kOk + packet.substr(offset));
    // A header that is cut short takes its length from the next packet.
    if (offset > 4) broken_inputs.push_back(packet.substr(0, offset));
  }
  for (const std::string& broken_input : broken_inputs) {
    const std::string video = fmt::format("{0}{1}{0}{2}{3}{4}{5}", kOk, make_rtp_packet('a'), broken_input,
                                          make_rtp_packet('b'), make_rtp_packet('c'), std::string(100, '\0'));
    ScriptedCamera camera({kOk, kDescription, kOk, video});
    RtspSession session = camera.open_session();
    EXPECT_EQ(read_payload(session), 'a');
    const ByteView next = read_until_input<ByteView>(session);
    EXPECT_THAT(std::string(next.begin(), next.end()),
                testing::AnyOf(make_rtp_packet('b').substr(4), make_rtp_packet('c').substr(4)))
        << testing::PrintToString(broken_input);
  }
}

// Returns whether packet 'a' is delivered, and no loss is reported, if `extra_bytes` separate it from packet 'b'. The
// camera sends those from `split_offset` on only after packet 'a' has been read, or after a pause if it is held.
bool is_packet_kept(const std::string& extra_bytes, std::size_t split_offset) {
  const std::string first_part = kOk + make_rtp_packet('a') + extra_bytes.substr(0, split_offset);
  const std::string second_part = extra_bytes.substr(split_offset) + make_rtp_packet('b');
  const bool is_held = extra_bytes.substr(0, split_offset) == "$" || extra_bytes.substr(0, split_offset) == "\r";
  ScriptedCamera camera(
      {kOk, kDescription, kOk, is_held ? first_part + kPause + second_part : first_part, is_held ? "" : second_part});
  RtspSession session = camera.open_session();
  std::string payloads;
  for (int input_count = 0; !payloads.ends_with('b'); ++input_count) {
    // The first input is the reply to PLAY, and the second is packet 'a'.
    if (input_count == 2) session.request_round_trip();
    const RtspSession::Input input = session.read_input();
    if (std::holds_alternative<RtspSession::Loss>(input)) payloads += '!';
    if (const auto* packet = std::get_if<ByteView>(&input)) payloads += static_cast<char>(packet->back());
  }
  return payloads == "ab";
}

TEST(RtspSessionTest, KeepsAPacketThatInterleavedDataOtherThanRtpFollows) {
  const std::string empty_data{'$', 0, 0, 0};
  const std::string vendor_data = std::string{'$', 6, 0, 4} + "DATA";
  for (const std::string& data : {empty_data, vendor_data, fmt::format("{}\r\n{}", vendor_data, empty_data)}) {
    for (std::size_t split_offset = 0; split_offset <= data.size(); ++split_offset) {
      EXPECT_TRUE(is_packet_kept(data, split_offset)) << testing::PrintToString(data) << " at " << split_offset;
    }
  }
  const std::string high_channel_data = std::string{'$', 100, 0, 2, '\x80', 96};
  EXPECT_TRUE(is_packet_kept(high_channel_data, high_channel_data.size()));
}

TEST(RtspSessionTest, DropsAPacketThatInterleavedDataWithAWrongLengthFollows) {
  for (const char size_bytes : {'\3', '\5'}) {
    const std::string data = std::string{'$', 6, 0, size_bytes} + "DATA";
    for (const std::size_t split_offset : {std::size_t{0}, data.size()}) {
      EXPECT_FALSE(is_packet_kept(data, split_offset)) << int{size_bytes} << " at " << split_offset;
    }
  }
}

TEST(RtspSessionTest, TakesALineEndForPaddingButNotASpace) {
  for (const std::size_t split_offset : {0, 1}) {
    EXPECT_TRUE(is_packet_kept("\r\n", split_offset));
    EXPECT_FALSE(is_packet_kept(" ", split_offset));
  }
}

TEST(RtspSessionTest, ReportsPaddingWithoutTheInterleavedDataBehindIt) {
  const std::string vendor_data = std::string{'$', 6, 0, 4} + "DATA";
  ScriptedCamera camera({kOk, kDescription, kOk,
                         fmt::format("{}{}\n{}\n{}", kOk, make_rtp_packet('a'), vendor_data, make_rtp_packet('b'))});
  RtspSession session = camera.open_session();
  EXPECT_EQ(read_until_input<RtspSession::Loss>(session).stray_bytes, Bytes{'\n'});
}

TEST(RtspSessionTest, ReportsASingleByteOfPaddingAsStray) {
  ASSERT_TRUE(is_packet_kept("", 0));
  for (const char displaced_byte : {'\r', '\n', '\0'}) {
    for (const std::size_t split_offset : {0, 1}) {
      EXPECT_FALSE(is_packet_kept({displaced_byte}, split_offset)) << int{displaced_byte};
      EXPECT_FALSE(is_packet_kept({displaced_byte, '\r', '\n'}, split_offset)) << int{displaced_byte};
    }
  }
}

TEST(RtspSessionTest, PassesOnAPacketThatADisplacedDollarSignFollowsAsUnverified) {
  ScriptedCamera camera(
      {kOk, kDescription, kOk, kOk + make_rtp_packet('a') + "$" + kPause + make_rtp_packet('b') + kClose});
  RtspSession session = camera.open_session();
  EXPECT_EQ(read_until_input<RtspSession::UnverifiedPacket>(session).data.back(), 'a');
  EXPECT_EQ(read_payload(session), 'b');
}

TEST(RtspSessionTest, HoldsAPacketUntilTheBytesBehindItProveToBeAMessage) {
  for (const char* text : {"A", "R", "GE", "$"}) {
    ScriptedCamera camera({kOk, kDescription, kOk, fmt::format("{}{}{}{}", kOk, make_rtp_packet('a'), text, kClose)});
    RtspSession session = camera.open_session();
    EXPECT_THROW(read_payload(session), MediaError) << text;
  }
}

// These are also the bytes of a packet whose length is 3 bytes too short.
TEST(RtspSessionTest, PassesOnAPacketThatUnframedBytesFollowAsUnverified) {
  ScriptedCamera camera({kOk, kDescription, kOk, kOk + make_rtp_packet('a') + "xyz" + make_rtp_packet('b')});
  RtspSession session = camera.open_session();
  EXPECT_THAT(read_until_input<RtspSession::UnverifiedPacket>(session).data.back(), 'a');
  EXPECT_THAT(read_until_input<RtspSession::Loss>(session).stray_bytes, testing::ElementsAre('x', 'y', 'z'));
  EXPECT_EQ(read_payload(session), 'b');
}

TEST(RtspSessionTest, ReportsALossIfStrayBytesFollowAPacketLater) {
  ScriptedCamera camera({kOk, kDescription, kOk, kOk + make_rtp_packet('a'), "aaa" + kOk});
  RtspSession session = camera.open_session();
  EXPECT_EQ(read_payload(session), 'a');
  session.request_round_trip();
  read_until_input<RtspSession::Loss>(session);
}

TEST(RtspSessionTest, ReadsTheStreamClockUntilTheCameraRefusesARepeatedPlay) {
  const std::string first_reply =
      "RTSP/1.0 200 OK\r\nRTP-Info: url=audio;rtptime=1, url=/video;seq=2;rtptime=4000000000\r\n\r\n";
  for (const std::string& play_reply : {first_reply, make_packet(0, 'a') + first_reply}) {
    ScriptedCamera camera({kOk, kDescription, kOk, play_reply, "RTSP/1.0 200 OK\r\nRTP-Info: rtptime=7\r\n\r\n",
                           "RTSP/1.0 455 Method Not Valid in This State\r\n\r\n"});
    RtspSession session = camera.open_session();
    const auto start = read_until_input<RtspSession::StreamClock>(session);
    EXPECT_EQ(std::tie(start.timestamp, start.is_start), std::tuple(4'000'000'000, true));
    ASSERT_TRUE(session.request_stream_clock());
    const auto probe = read_until_input<RtspSession::StreamClock>(session);
    EXPECT_EQ(std::tie(probe.timestamp, probe.is_start), std::tuple(7, false));
    ASSERT_TRUE(session.request_stream_clock());
    read_until_input<RtspSession::RoundTrip>(session);
    EXPECT_FALSE(session.request_stream_clock());
  }
}

TEST(RtspSessionTest, StopsRepeatingPlayOnlyIfTheCameraSkipsItsReply) {
  // The requests with CSeq 5 and 6 are the repeated PLAY and the keep-alive.
  const std::string play_reply = "RTSP/1.0 200 OK\r\nCSeq: 5\r\nRTP-Info: rtptime=7\r\n\r\n";
  const std::string keep_alive_reply = "RTSP/1.0 200 OK\r\nCSeq: 6\r\n\r\n";
  for (const bool answers_play : {false, true}) {
    ScriptedCamera camera({kOk, kDescription, kOk, "RTSP/1.0 200 OK\r\nRTP-Info: rtptime=1\r\n\r\n", "",
                           answers_play ? play_reply + keep_alive_reply : keep_alive_reply});
    RtspSession session = camera.open_session();
    read_until_input<RtspSession::StreamClock>(session);
    ASSERT_TRUE(session.request_stream_clock());
    session.request_round_trip();
    read_until_input<RtspSession::RoundTrip>(session);
    EXPECT_EQ(session.request_stream_clock(), answers_play);
  }
}

TEST(ParallelSessionTest, MeasuresFramesThatASeparatorFollows) {
  std::vector<std::string> replies{kOk, kDescription, kOk};
  // The PLAY and each keep-alive get two frames of one IDR slice.
  for (char index = 0; index < 10; ++index) {
    if (index % 2 == 0) replies.push_back(index == 0 ? kOk : "");
    replies.back() += std::string{'$', 0, 0, 14, '\x80', '\xE0', 0, index, 0, 0, index, 0} + "ssrc\x65\x88xyz";
    if (index % 2 == 1) replies.back() += kOk;
  }
  replies.back() += kClose;
  const ScriptedCamera camera(replies);
  IngestSession session(/*stall_timeout=*/30s, KeepAlivePolicy{}, std::stop_token{});
  session.open({parse_rtsp_url(camera.get_origin() + "/video"), "user", "password"});
  EXPECT_NO_THROW(read_parallel_session(session));
}

TEST(RtspSessionTest, TearsDownASessionThatDoesNotPlay) {
  const std::string refusal = "RTSP/1.0 503 Service Unavailable\r\n\r\n";
  ScriptedCamera camera({kOk, kDescription, kOk, refusal, refusal, refusal});
  EXPECT_THROW(camera.open_session(), MediaError);
  EXPECT_THAT(camera.collect_requests().back(), StartsWith("TEARDOWN"));
}

TEST(RtspSessionTest, AnswersAChallengeOnANewConnectionIfTheCameraClosesItsOwn) {
  ScriptedCamera camera({kOk, make_challenge("n") + kClose, kDescription, kOk, kOk});
  camera.open_session();
  EXPECT_THAT(camera.collect_requests().at(2), AllOf(StartsWith("DESCRIBE"), HasSubstr(R"(nonce="n")")));
}

TEST(RtspSessionTest, FallsBackToUdpHoweverTheCameraRefusesTcp) {
  const std::vector<std::vector<std::string>> refusals{
      {"RTSP/1.0 461 Unsupported Transport\r\n\r\n" + kClose},
      {kClose},
      {"RTSP/1.0 200 OK\r\nSession: 1\r\nTransport: RTP/AVP;unicast;server_port=2-3\r\n\r\n", kClose}};
  for (std::vector<std::string> replies : refusals) {
    replies.insert(replies.begin(), {kOk, kDescription});
    const std::size_t setup_index = replies.size();
    replies.insert(replies.end(), {kOk, kOk});
    ScriptedCamera camera(replies);
    camera.open_session();
    EXPECT_THAT(camera.collect_requests().at(setup_index), AllOf(StartsWith("SETUP"), HasSubstr("client_port=")));
  }
}

TEST(RtspSessionTest, SendsReceiverReportsToACameraThatSendsNoRtcp) {
  ScriptedCamera camera({kOk, kDescription, kOk, kOk + make_packet(0, 'a'), kOk});
  {
    RtspSession session = camera.open_session();
    EXPECT_EQ(read_payload(session), 'a');
    session.request_round_trip();
    read_until_input<RtspSession::RoundTrip>(session);
  }
  EXPECT_THAT(camera.collect_requests().at(4), StartsWith("$\1"));
}

// The kernel drops the SYNs of a listener whose queue is full.
TEST(RtspConnectionTest, GivesUpAConnectionAttemptThatGetsNoAnswer) {
  asio::io_context io_context;
  asio::ip::tcp::acceptor acceptor(io_context, asio::ip::tcp::v4());
  acceptor.bind({asio::ip::address_v4::loopback(), 0});
  acceptor.listen(0);
  asio::ip::tcp::socket queued_socket(io_context);
  queued_socket.connect(acceptor.local_endpoint());
  const RtspUrl url = parse_rtsp_url(fmt::format("rtsp://127.0.0.1:{}/", acceptor.local_endpoint().port()));
  Duration max_silence{};
  const auto should_interrupt = [&](Duration silence) { return (max_silence = std::max(max_silence, silence)) > 10s; };
  EXPECT_THAT([&] { RtspConnection(url, "", should_interrupt); },
              testing::ThrowsMessage<MediaError>(HasSubstr("timed out")));
  EXPECT_LT(max_silence, 10s);
}

TEST(KeepAlivePolicyTest, AlternatesOfferedMethodsAndFallsBackToEveryOtherMeans) {
  KeepAlivePolicy policy;
  const auto select_methods = [&] {
    std::vector<std::string_view> methods(3);
    for (std::string_view& method : methods) method = policy.select_method().value_or("");
    return methods;
  };
  policy.start_session("OPTIONS, PLAY");
  EXPECT_THAT(select_methods(), testing::Each("OPTIONS"));
  policy.start_session("OPTIONS, GET_PARAMETER");
  EXPECT_THAT(select_methods(), ElementsAre("GET_PARAMETER", "OPTIONS", "GET_PARAMETER"));
  EXPECT_FALSE(policy.needs_receiver_reports());
  policy.record_refusal("OPTIONS");
  policy.record_refusal("GET_PARAMETER");
  EXPECT_THAT(select_methods(), testing::Each("SET_PARAMETER"));
  EXPECT_TRUE(policy.needs_receiver_reports());

  policy = {};
  policy.escalate();
  policy.start_session("");
  EXPECT_THAT(select_methods(), ElementsAre("GET_PARAMETER", "OPTIONS", "SET_PARAMETER"));
}

TEST(RtspSessionTest, NamesWhatIsWrongWithAReply) {
  std::string many_headers = "RTSP/1.0 200 OK\r\n";
  for (int index = 0; index < 101; ++index) many_headers += "A: b\r\n";
  const std::vector<std::pair<std::string, std::string>> cases{
      {"HTTP/1.1 400 Bad Request\r\n\r\n", "neither RTSP 1.0 nor interleaved RTP"},
      {"RTSP/1.0 302 Found\r\nLocation: http://127.0.0.1/other\r\n\r\n", "a URL that is not RTSP"},
      {std::string(200'000, 'a'), "neither RTSP 1.0 nor interleaved RTP"},
      {"RTSP/1.0 401 Unauthorized\r\nWWW-Authenticate: Negotiate\r\n\r\n", "status 401"},
      {"RTSP/1.0 200 OK\r\nContent-Length: 4000000000\r\n\r\n", "a body of over 65536 bytes"},
      {"RTSP/1.0 " + std::string(10'000, 'a'), "a line of over 8192 bytes"},
      {many_headers, "more than 100 headers"}};
  for (const auto& [reply, expected_message] : cases) {
    ScriptedCamera camera({reply});
    EXPECT_THAT([&] { camera.open_session(); }, testing::ThrowsMessage<MediaError>(HasSubstr(expected_message)));
  }
}

}  // namespace
}  // namespace ridgeline
