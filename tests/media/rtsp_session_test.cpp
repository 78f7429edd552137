// RTSP sessions with a scripted camera, for replies that GStreamer's server does not send.

#include "media/rtsp/rtsp_session.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read_until.hpp>
#include <boost/asio/write.hpp>
#include <thread>

#include "media/media_error.h"

namespace ridgeline {
namespace {

namespace asio = boost::asio;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::StartsWith;

const std::string kOk = "RTSP/1.0 200 OK\r\n\r\n";
const std::string kSdp = "m=video 0 RTP/AVP 96\r\na=rtpmap:96 H264/90000\r\n";
const std::string kDescription = fmt::format("RTSP/1.0 200 OK\r\ncontent-length: {}\r\n\r\n{}", kSdp.size(), kSdp);

std::string make_packet(char channel, char payload) { return {'$', channel, 0, 1, payload}; }

// Answers each request of one connection with the next reply.
class ScriptedCamera {
 public:
  explicit ScriptedCamera(const std::vector<std::string>& replies)
      : thread_([this, replies] { serve_connection(replies); }) {}

  RtspSession open_session() {
    const std::string url = fmt::format("rtsp://127.0.0.1:{}/video", port_);
    const auto deadline = std::chrono::steady_clock::now() + 30s;
    return {{parse_rtsp_url(url), "user", "password"},
            [deadline] { return std::chrono::steady_clock::now() > deadline; }};
  }
  // Waits for the end of the connection.
  std::vector<std::string> collect_requests() {
    thread_.join();
    return requests_;
  }

 private:
  void serve_connection(const std::vector<std::string>& replies) {
    asio::ip::tcp::socket socket = acceptor_.accept();
    std::string input;
    boost::system::error_code error;
    while (const std::size_t size_bytes = asio::read_until(socket, asio::dynamic_buffer(input), "\r\n\r\n", error)) {
      if (requests_.size() < replies.size()) asio::write(socket, asio::buffer(replies[requests_.size()]), error);
      requests_.push_back(input.substr(0, size_bytes));
      input.erase(0, size_bytes);
    }
  }

  asio::io_context io_context_;
  asio::ip::tcp::acceptor acceptor_{io_context_, {asio::ip::address_v4::loopback(), 0}};
  std::uint16_t port_ = acceptor_.local_endpoint().port();
  std::vector<std::string> requests_;
  std::jthread thread_;
};

TEST(RtspSessionTest, ReadsTheCamerasChannelAmongOtherMessages) {
  ScriptedCamera camera(
      {kOk, kDescription + "\r\n", "RTSP/1.0 200 OK\nSession: 7;timeout=60\nTransport: RTP/AVP/TCP;interleaved=4-5\n\n",
       make_packet(4, 'a') + kOk + make_packet(5, 'x') + "SET_PARAMETER * RTSP/1.0\r\n\r\n" + make_packet(4, 'b')});
  {
    RtspSession session = camera.open_session();
    EXPECT_EQ(session.read_rtp_packet()[0], 'a');
    EXPECT_EQ(session.read_rtp_packet()[0], 'b');
  }
  EXPECT_THAT(camera.collect_requests(),
              ElementsAre(StartsWith("OPTIONS"), StartsWith("DESCRIBE"), StartsWith("SETUP"), StartsWith("PLAY"),
                          testing::AllOf(StartsWith("TEARDOWN"), HasSubstr("Session: 7\r\n"))));
}

TEST(RtspSessionTest, KeepsTheSessionAliveAndRenewsAnExpiredNonce) {
  const auto make_challenge = [](const char* nonce) {
    return fmt::format("RTSP/1.0 401 Unauthorized\r\nWWW-Authenticate: Digest realm=\"r\", nonce=\"{}\"\r\n\r\n",
                       nonce);
  };
  ScriptedCamera camera({make_challenge("old"), "RTSP/1.0 200 OK\r\nPublic: PLAY, GET_PARAMETER\r\n\r\n", kDescription,
                         "RTSP/1.0 200 OK\r\nSession: 7;timeout=1\r\n\r\n", kOk,
                         make_challenge("new") + make_packet(0, 'a'), kOk + make_packet(0, 'b')});
  {
    RtspSession session = camera.open_session();
    for (const char expected : {'a', 'b'}) {
      std::this_thread::sleep_for(500ms);
      EXPECT_EQ(session.read_rtp_packet()[0], expected);
    }
  }
  EXPECT_THAT(camera.collect_requests().at(6),
              testing::AllOf(StartsWith("GET_PARAMETER"), HasSubstr(R"(nonce="new")")));
}

TEST(RtspSessionTest, NamesWhatIsWrongWithAReply) {
  std::string many_headers = "RTSP/1.0 200 OK\r\n";
  for (int index = 0; index < 101; ++index) many_headers += "A: b\r\n";
  const std::vector<std::pair<std::string, std::string>> cases{
      {"HTTP/1.1 400 Bad Request\r\n\r\n", "neither RTSP 1.0 nor interleaved RTP"},
      {"RTSP/1.0 302 Found\r\nLocation: rtsp://127.0.0.1/other\r\n\r\n", "redirects are not followed"},
      {"RTSP/1.0 401 Unauthorized\r\nWWW-Authenticate: Negotiate\r\n\r\n", "status 401"},
      {"RTSP/1.0 200 OK\r\nContent-Length: 4000000000\r\n\r\n", "a body of over 65536 bytes"},
      {std::string(10'000, 'a'), "a line of over 8192 bytes"},
      {many_headers, "more than 100 headers"}};
  for (const auto& [reply, expected_message] : cases) {
    ScriptedCamera camera({reply});
    EXPECT_THAT([&] { camera.open_session(); }, testing::ThrowsMessage<MediaError>(HasSubstr(expected_message)));
  }
}

}  // namespace
}  // namespace ridgeline
