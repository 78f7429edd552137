#include "media/rtsp/rtsp_session.h"

#include <fmt/format.h>
#include <sodium.h>

#include <boost/algorithm/string.hpp>

#include "media/media_error.h"

namespace ridgeline {
namespace {

constexpr std::size_t kMaxLineBytes = 8192;
constexpr std::size_t kMaxHeaderCount = 100;
constexpr std::size_t kMaxBodyBytes = 64 << 10;
constexpr unsigned kDefaultSessionTimeoutSeconds = 60;
constexpr unsigned kUnauthorized = 401;

std::string_view explain_status(unsigned status) {
  if (status / 100 == 3) return "; redirects are not followed, so configure the final URL";
  if (status == kUnauthorized) return "; check video_user and video_password";
  if (status == 404) return "; check the URL's path";
  return status == 461 ? "; enable RTP over TCP on the camera" : "";
}

}  // namespace

struct RtspSession::Reply {
  [[nodiscard]] std::vector<std::string> find_headers(const std::string& name) const {
    std::vector<std::string> values;
    for (const std::string& line : header_lines) {
      if (boost::istarts_with(line, name + ":")) values.push_back(boost::trim_copy(line.substr(name.size() + 1)));
    }
    return values;
  }
  [[nodiscard]] std::string get_header(const std::string& name, const std::string& default_value = "") const {
    const std::vector<std::string> values = find_headers(name);
    return values.empty() ? default_value : values.front();
  }

  // 0 for a request from the camera, which needs no answer.
  unsigned status = 0;
  std::vector<std::string> header_lines;
  std::string body;
};

RtspSession::RtspSession(const RtspCamera& camera, std::function<bool()> should_interrupt)
    : connection_(camera.url, camera.certificate_sha256, std::move(should_interrupt)),
      authenticator_(camera.user, camera.password) {
  // Some cameras that offer GET_PARAMETER do not count OPTIONS as activity.
  const std::string methods = exchange_request("OPTIONS", camera.url.text).get_header("Public");
  keep_alive_method_ = boost::contains(methods, "GET_PARAMETER") ? "GET_PARAMETER" : "OPTIONS";

  const Reply sdp = exchange_request("DESCRIBE", camera.url.text, "Accept: application/sdp\r\n");
  description_ = parse_session_description(
      sdp.body, sdp.get_header("Content-Base", sdp.get_header("Content-Location", camera.url.text)));

  const Reply setup =
      exchange_request("SETUP", description_.track_url, "Transport: RTP/AVP/TCP;unicast;interleaved=0-1\r\n");
  rtp_channel_ =
      parse_leading_number(parse_rtsp_parameters(setup.get_header("Transport"), ';')["interleaved"]).value_or(0);
  const std::string session = setup.get_header("Session");
  session_id_ = session.substr(0, session.find(';'));
  const std::optional<unsigned> timeout_s = parse_leading_number(parse_rtsp_parameters(session, ';')["timeout"]);
  keep_alive_interval_ =
      500ms * (timeout_s > 0U ? std::min(*timeout_s, kDefaultSessionTimeoutSeconds) : kDefaultSessionTimeoutSeconds);
  keep_alive_time_ = std::chrono::steady_clock::now() + keep_alive_interval_;

  exchange_request("PLAY", description_.session_url, "Range: npt=0.000-\r\n");
}

// Cameras allow few sessions, and some keep one until its timeout unless it is torn down.
// NOLINTNEXTLINE(bugprone-exception-escape): formatting a request has succeeded before.
RtspSession::~RtspSession() { connection_.write_final_text(format_request("TEARDOWN", description_.session_url)); }

ByteView RtspSession::read_rtp_packet() {
  while (true) {
    if (std::chrono::steady_clock::now() >= keep_alive_time_) send_keep_alive();
    if (is_packet_next()) {
      const auto [channel, packet] = read_interleaved_packet();
      if (channel == rtp_channel_) return packet;
    } else if (const Reply reply = read_reply(); reply.status == kUnauthorized) {
      // The nonce has expired. The delay limits the request rate if the password has changed instead.
      authenticator_.select_challenge(reply.find_headers("WWW-Authenticate"));
      keep_alive_time_ = std::chrono::steady_clock::now() + keep_alive_interval_ / 4;
    }
  }
}

void RtspSession::send_keep_alive() {
  keep_alive_time_ = std::chrono::steady_clock::now() + keep_alive_interval_;
  connection_.write_text(format_request(keep_alive_method_, description_.session_url));
}

RtspSession::Reply RtspSession::exchange_request(std::string_view method, const std::string& url,
                                                 std::string_view headers) {
  for (bool is_retry = false;; is_retry = true) {
    connection_.write_text(format_request(method, url, headers));
    Reply reply;
    while (reply.status == 0) {
      // Some cameras send the first keyframe ahead of their reply to PLAY, which read_rtp_packet() then skips.
      if (method == "PLAY" && is_packet_next()) return reply;
      while (is_packet_next()) read_interleaved_packet();
      reply = read_reply();
    }
    if (reply.status / 100 == 2) return reply;
    const bool can_retry = !is_retry && reply.status == kUnauthorized &&
                           authenticator_.select_challenge(reply.find_headers("WWW-Authenticate"));
    if (can_retry) continue;
    throw MediaError(fmt::format("{} failed with status {}{}", method, reply.status, explain_status(reply.status)));
  }
}

std::string RtspSession::format_request(std::string_view method, const std::string& url, std::string_view headers) {
  std::string request =
      fmt::format("{} {} RTSP/1.0\r\nCSeq: {}\r\nUser-Agent: Ridgeline\r\n{}", method, url, ++request_count_, headers);
  if (!session_id_.empty()) request += fmt::format("Session: {}\r\n", session_id_);
  const std::string client_nonce = fmt::format("{:08x}{:08x}", randombytes_random(), randombytes_random());
  const std::string authorization = authenticator_.make_authorization(method, url, client_nonce);
  if (!authorization.empty()) request += fmt::format("Authorization: {}\r\n", authorization);
  return request + "\r\n";
}

RtspSession::Reply RtspSession::read_reply() {
  constexpr std::string_view kStatusPrefix = "RTSP/1.0 ";
  Reply reply;
  const std::string start_line = read_line();
  // Some cameras append an empty line to a body.
  if (start_line.empty()) return reply;
  // A camera that drops bytes inside a packet also ends up here, because the next one is read from the wrong offset.
  if (!start_line.starts_with(kStatusPrefix) && !start_line.ends_with(" RTSP/1.0")) {
    throw MediaError("the camera sent data that is neither RTSP 1.0 nor interleaved RTP");
  }
  if (start_line.starts_with(kStatusPrefix)) {
    reply.status = parse_leading_number(start_line.substr(kStatusPrefix.size())).value_or(0);
  }
  for (std::string line = read_line(); !line.empty(); line = read_line()) {
    if (reply.header_lines.size() == kMaxHeaderCount) {
      throw MediaError(fmt::format("the camera sent more than {} headers", kMaxHeaderCount));
    }
    reply.header_lines.push_back(line);
  }
  const std::size_t body_bytes = parse_leading_number(reply.get_header("Content-Length")).value_or(0);
  if (body_bytes > kMaxBodyBytes)
    throw MediaError(fmt::format("the camera sent a body of over {} bytes", kMaxBodyBytes));
  const ByteView body = connection_.read_bytes(body_bytes);
  reply.body.assign(body.begin(), body.end());
  return reply;
}

std::string RtspSession::read_line() {
  for (std::string line; line.size() < kMaxLineBytes;) {
    const auto character = static_cast<char>(connection_.read_bytes(1)[0]);
    if (character == '\n') return line;
    if (character != '\r') line += character;
  }
  throw MediaError(fmt::format("the camera sent a line of over {} bytes", kMaxLineBytes));
}

// Returns the channel and the packet.
std::pair<unsigned, ByteView> RtspSession::read_interleaved_packet() {
  const ByteView header = connection_.read_bytes(4);
  const unsigned channel = header[1];
  return {channel, connection_.read_bytes(header[2] << 8 | header[3])};
}

}  // namespace ridgeline
