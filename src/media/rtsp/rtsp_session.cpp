#include "media/rtsp/rtsp_session.h"

#include <fmt/format.h>
#include <sodium.h>

#include <boost/algorithm/string.hpp>

namespace ridgeline {
namespace {

constexpr unsigned kDefaultSessionTimeoutSeconds = 60;
// Each of up to three methods is sent well within the session's timeout.
constexpr int kKeepAlivesPerTimeout = 5;
constexpr Duration kMinRequestInterval = 500ms;
constexpr std::size_t kMaxPendingRequestCount = 16;
constexpr int kMaxRedirectCount = 4;
constexpr int kMaxAttemptCount = 3;
// The first rejection of a keep-alive may be an expired nonce. More than two could lock the account.
constexpr int kMaxRejectionCount = 2;
constexpr unsigned kUnauthorized = 401;
constexpr unsigned kForbidden = 403;
constexpr unsigned kUnsupportedTransport = 461;
// Without report blocks (RFC 3550, section 6.4.2).
constexpr std::string_view kReceiverReport{"\x80\xC9\0\1Rdgl", 8};

std::string_view explain_status(unsigned status) {
  if (status / 100 == 3) return "; too many redirects";
  if (status == 404) return "; check the URL's path";
  return status == kUnsupportedTransport ? "; enable RTP over TCP on the camera" : "";
}

void require_success(std::string_view method, const RtspMessage& reply) {
  if (reply.status / 100 == 2) return;
  throw MediaError(fmt::format("{} failed with status {}{}", method, reply.status, explain_status(reply.status)));
}

bool is_redirect(const RtspMessage& reply) { return reply.status / 100 == 3 && !reply.get_header("Location").empty(); }

// `range` is "RTP-RTCP", or the RTP port alone. Returns 0 if it is neither.
std::uint16_t parse_rtcp_port(const std::string& range) {
  const std::size_t dash_index = range.find('-');
  const bool has_rtcp_port = dash_index != std::string::npos;
  const std::optional<unsigned> port = parse_leading_number(has_rtcp_port ? range.substr(dash_index + 1) : range);
  return port ? static_cast<std::uint16_t>(*port + (has_rtcp_port ? 0 : 1)) : 0;
}

// Some cameras that lack TCP answer a request for it with success and their own choice.
bool is_tcp_accepted(const RtspMessage& setup) {
  const std::string transport = setup.get_header("Transport");
  return setup.status / 100 == 2 && (boost::icontains(transport, "TCP") || boost::icontains(transport, "interleaved") ||
                                     !boost::icontains(transport, "_port="));
}

std::string parse_session_id(const RtspMessage& setup) {
  const std::string session = setup.get_header("Session");
  return boost::trim_copy(session.substr(0, session.find(';')));
}

// RTP-Info has an entry for each track, though the session has set up only the one at `track_url`.
std::optional<unsigned> find_rtp_time(const RtspMessage& reply, const std::string& track_url) {
  std::vector<std::string> entries;
  boost::split(entries, reply.get_header("RTP-Info"), boost::is_any_of(","));
  const std::string track_name = track_url.substr(track_url.rfind('/') + 1);
  for (const std::string& entry : entries) {
    RtspParameters parameters = parse_rtsp_parameters(entry, ';');
    if (entries.size() == 1 || parameters["url"].ends_with(track_name))
      return parse_leading_number(parameters["rtptime"]);
  }
  return std::nullopt;
}

}  // namespace

RtspSession::RtspSession(RtspCamera camera, KeepAlivePolicy& keep_alive, InterruptCheck should_interrupt)
    : camera_(std::move(camera)),
      keep_alive_(keep_alive),
      should_interrupt_(std::move(should_interrupt)),
      authenticator_(camera_.user, camera_.password) {
  RtspMessage sdp = request_description();
  for (int redirect_count = 0; is_redirect(sdp) && redirect_count < kMaxRedirectCount; ++redirect_count) {
    follow_redirect(sdp.get_header("Location"));
    sdp = request_description();
  }
  require_success("DESCRIBE", sdp);
  description_ = parse_session_description(sdp.body, camera_.url.text,
                                           sdp.get_header("Content-Base", sdp.get_header("Content-Location")));
  set_up_track();
  const SteadyClock::time_point play_time = SteadyClock::now();
  RtspMessage play = exchange_request("PLAY", description_.session_url, "Range: npt=0.000-\r\n");
  // Some cameras have no aggregate control, and some refuse a range on a live stream.
  if (play.status / 100 != 2) play = exchange_request("PLAY", description_.session_url);
  if (play.status / 100 != 2) {
    description_.session_url = description_.track_urls.front();
    play = exchange_request("PLAY", description_.session_url);
  }
  if (play.status / 100 != 2) connection_->write_final_text(format_request("TEARDOWN", description_.session_url));
  require_success("PLAY", play);
  pending_requests_.push_back({request_count_, "PLAY", play_time, /*starts_stream=*/true});
  // The reply is to this request, whatever its CSeq says.
  if (!early_packet_) play_reply_ = {play.status, {"RTP-Info: " + play.get_header("RTP-Info")}};
}

// Cameras allow few sessions, and some keep one until its timeout unless it is torn down.
// NOLINTNEXTLINE(bugprone-exception-escape): formatting a request has succeeded before.
RtspSession::~RtspSession() {
  if (rejection_count_ < kMaxRejectionCount) {
    connection_->write_final_text(format_request("TEARDOWN", description_.session_url));
  }
}

RtspSession::Input RtspSession::read_input() {
  if (early_packet_) return handle_packet(*std::exchange(early_packet_, std::nullopt));
  if (play_reply_) return handle_message(*std::exchange(play_reply_, std::nullopt));
  if (SteadyClock::now() >= keep_alive_time_) send_keep_alive();
  if (!connection_->wait_for_input()) {
    const std::optional<ByteView> datagram = connection_->take_datagram();
    return datagram ? Input{*datagram} : Input{};
  }
  const auto input = read_rtsp_input(*connection_);
  const bool follows_video = std::exchange(follows_video_, false);
  if (const auto* packet = std::get_if<InterleavedPacket>(&input)) return handle_packet(*packet);
  if (const auto* message = std::get_if<RtspMessage>(&input)) return handle_message(*message);
  // The sequence numbers show the loss of a packet that was itself skipped.
  const Bytes& stray_bytes = std::get<StrayBytes>(input).data;
  return follows_video && !stray_bytes.empty() ? Input{Loss{stray_bytes}} : Input{};
}

void RtspSession::request_round_trip() {
  // The reply to a later request shows whether the camera ignores a repeated PLAY.
  if (pending_requests_.empty() || pending_requests_.back().is_repeated_play())
    keep_alive_time_ = std::min(keep_alive_time_, last_request_time_ + kMinRequestInterval);
}

bool RtspSession::request_stream_clock() {
  if (keep_alive_.accepts_play() && pending_requests_.empty() && rejection_count_ < kMaxRejectionCount) {
    send_request("PLAY");
  }
  return keep_alive_.accepts_play();
}

void RtspSession::record_disconnection() {
  if (!pending_requests_.empty() && has_sent_optional_report_ && pending_requests_.back().method != "PLAY") {
    keep_alive_.record_report_refusal();
  } else if (!pending_requests_.empty() && SteadyClock::now() - last_request_time_ < kMinRequestInterval) {
    keep_alive_.record_refusal(pending_requests_.back().method);
  } else if (last_request_time_ != SteadyClock::time_point{}) {
    keep_alive_.escalate();
  }
}

// Returns the reply to DESCRIBE, or a redirect. A camera need not implement OPTIONS.
RtspMessage RtspSession::request_description() {
  connection_.emplace(camera_.url, camera_.certificate_sha256, should_interrupt_);
  RtspMessage options = exchange_request("OPTIONS", camera_.url.text);
  if (is_redirect(options)) return options;
  keep_alive_.start_session(options.get_header("Public"));
  return exchange_request("DESCRIBE", camera_.url.text, "Accept: application/sdp\r\n");
}

// The credentials go only to the configured host, and TLS is never given up.
void RtspSession::follow_redirect(const std::string& location) {
  const std::string text = resolve_url(camera_.url.text, location);
  RtspUrl url;
  try {
    if (is_rtsp_url(text)) url = parse_rtsp_url(text);
  } catch (const ConfigError& error) {
    throw MediaError(fmt::format("the camera redirects to an invalid URL: {}", error.what()));
  }
  if (url.text.empty() || (camera_.url.uses_tls && !url.uses_tls)) {
    throw MediaError("the camera redirects to a URL that is not RTSP, or from rtsps:// to rtsp://");
  }
  if (!boost::iequals(url.host, camera_.url.host)) camera_.user = camera_.password = "";
  camera_.url = url;
  authenticator_ = RtspAuthenticator(camera_.user, camera_.password);
}

// Tries each URL of the track, and keeps the one that the camera accepts. Returns the most specific reply.
RtspMessage RtspSession::request_transport(std::string_view transport) {
  RtspMessage reply;
  for (const std::string& url : description_.track_urls) {
    RtspMessage setup = exchange_request("SETUP", url, fmt::format("Transport: {}\r\n", transport));
    if (setup.status / 100 == 2 || reply.status != kUnsupportedTransport) reply = std::move(setup);
    if (reply.status / 100 != 2) continue;
    description_.track_urls = {url};
    break;
  }
  return reply;
}

void RtspSession::set_up_track() {
  RtspMessage setup{.status = kUnsupportedTransport};
  try {
    setup = request_transport("RTP/AVP/TCP;unicast;interleaved=0-1");
  } catch (const DisconnectionError&) {
    // Some cameras refuse a transport by closing the connection.
    if (camera_.url.uses_tls) throw;
    may_be_closed_ = true;
  }
  if (setup.status / 100 == 2 && !is_tcp_accepted(setup)) {
    session_id_ = parse_session_id(setup);
    connection_->write_final_text(format_request("TEARDOWN", description_.session_url));
    session_id_.clear();
    connection_.emplace(camera_.url, camera_.certificate_sha256, should_interrupt_);
    setup.status = kUnsupportedTransport;
  }
  // UDP would carry the video of an rtsps:// camera unencrypted.
  const bool uses_udp = setup.status / 100 != 2 && !camera_.url.uses_tls;
  if (uses_udp) {
    const unsigned port = connection_->open_udp_ports();
    setup = request_transport(fmt::format("RTP/AVP;unicast;client_port={}-{}", port, port + 1));
  }
  require_success("SETUP", setup);
  auto transport = parse_rtsp_parameters(setup.get_header("Transport"), ';');
  rtp_channel_ = parse_leading_number(transport["interleaved"]).value_or(0);
  if (uses_udp) camera_rtcp_port_ = parse_rtcp_port(transport["server_port"]);
  const std::string session = setup.get_header("Session");
  session_id_ = parse_session_id(setup);
  const std::optional<unsigned> timeout_s = parse_leading_number(parse_rtsp_parameters(session, ';')["timeout"]);
  keep_alive_interval_ =
      Duration{1s} / kKeepAlivesPerTimeout *
      (timeout_s > 0U ? std::min(*timeout_s, kDefaultSessionTimeoutSeconds) : kDefaultSessionTimeoutSeconds);
  keep_alive_time_ = SteadyClock::now() + keep_alive_interval_;
}

// Sends rejected credentials again only if the camera says that the nonce was stale.
RtspMessage RtspSession::exchange_request(std::string_view method, const std::string& url, std::string_view headers) {
  for (int attempt_count = 1;; ++attempt_count) {
    RtspMessage reply = send_and_receive(method, url, headers);
    may_be_closed_ = reply.status / 100 != 2 || boost::iequals(reply.get_header("Connection"), "close");
    if (reply.status != kUnauthorized && (reply.status != kForbidden || attempt_count == 1)) return reply;
    const bool can_retry = reply.status == kUnauthorized && attempt_count < kMaxAttemptCount &&
                           authenticator_.select_challenge(reply.find_headers("WWW-Authenticate")) &&
                           (attempt_count == 1 || authenticator_.is_nonce_stale());
    if (!can_retry) {
      throw LoginError(fmt::format("the camera rejected the login with status {}; check video_user and video_password",
                                   reply.status));
    }
  }
}

RtspMessage RtspSession::send_and_receive(std::string_view method, const std::string& url, std::string_view headers) {
  while (true) {
    try {
      connection_->write_text(format_request(method, url, headers));
      return read_reply(method);
    } catch (const DisconnectionError&) {
      if (!std::exchange(may_be_closed_, false)) throw;
    }
    connection_->reconnect();
  }
}

RtspMessage RtspSession::read_reply(std::string_view method) {
  while (true) {
    auto input = read_rtsp_input(*connection_);
    if (auto* message = std::get_if<RtspMessage>(&input)) {
      if (message->status >= 200) return std::move(*message);
      handle_message(*message);
    } else if (method == "PLAY" && std::holds_alternative<InterleavedPacket>(input)) {
      // Some cameras send the first keyframe ahead of their reply, which read_input() then handles.
      early_packet_ = std::get<InterleavedPacket>(input);
      return {.status = 200};
    }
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

// Every channel is passed on until the declared one is used, because some cameras declare none or the wrong one.
RtspSession::Input RtspSession::handle_packet(const InterleavedPacket& packet) {
  is_channel_confirmed_ |= packet.channel == rtp_channel_;
  has_rtcp_ |= packet.channel == rtp_channel_ + 1;
  if (is_channel_confirmed_ && packet.channel != rtp_channel_ && packet.channel != rtp_channel_ + 1) return {};
  follows_video_ = !is_channel_confirmed_ || packet.channel == rtp_channel_;
  if (!packet.stray_bytes.empty()) {
    return UnverifiedPacket{{packet.data.begin(), packet.data.end()},
                            {packet.stray_bytes.begin(), packet.stray_bytes.end()}};
  }
  return packet.data;
}

RtspSession::Input RtspSession::handle_message(const RtspMessage& message) {
  const std::optional<unsigned> sequence_number = parse_leading_number(message.get_header("CSeq"));
  if (message.status == 0 && sequence_number) {
    // Some servers end a session whose client does not answer them.
    connection_->write_text(fmt::format("RTSP/1.0 200 OK\r\nCSeq: {}\r\n\r\n", *sequence_number));
  }
  const auto match = std::ranges::find_if(pending_requests_, [&](const PendingRequest& request) {
    return request.sequence_number == sequence_number.value_or(request.sequence_number);
  });
  if (message.status < 200 || match == pending_requests_.end()) return {};
  const PendingRequest request = *match;
  // Replies are in the order of their requests, so the earlier requests will get none.
  if (std::any_of(pending_requests_.begin(), match, std::mem_fn(&PendingRequest::is_repeated_play))) {
    keep_alive_.record_refusal("PLAY");
  }
  pending_requests_.erase(pending_requests_.begin(), match + 1);

  if (message.status == kUnauthorized) {
    authenticator_.select_challenge(message.find_headers("WWW-Authenticate"));
    rejection_count_ += authenticator_.is_nonce_stale() ? 0 : 1;
  } else if (message.status / 100 == 2) {
    rejection_count_ = 0;
  } else {
    keep_alive_.record_refusal(request.method);
  }
  if (message.status / 100 != 2) request_round_trip();
  const auto duration = std::chrono::duration_cast<Duration>(SteadyClock::now() - request.send_time);
  if (request.method == "PLAY" && message.status / 100 == 2) {
    const std::optional<unsigned> timestamp = find_rtp_time(message, description_.track_urls.front());
    if (timestamp) return StreamClock{*timestamp, duration, request.starts_stream};
    if (request.starts_stream) return {};
    keep_alive_.record_refusal(request.method);
  }
  return RoundTrip{duration};
}

void RtspSession::send_receiver_report() {
  if (!camera_rtcp_port_) {
    const std::string prefix{'$', static_cast<char>(rtp_channel_ + 1), 0, static_cast<char>(kReceiverReport.size())};
    connection_->write_text(prefix + std::string(kReceiverReport));
  } else if (*camera_rtcp_port_ != 0) {
    connection_->send_rtcp_datagram(*camera_rtcp_port_, kReceiverReport);
  }
}

void RtspSession::send_request(std::string_view method) {
  last_request_time_ = SteadyClock::now();
  connection_->write_text(format_request(method, description_.session_url));
  if (pending_requests_.size() == kMaxPendingRequestCount) pending_requests_.pop_front();
  pending_requests_.push_back({request_count_, method, last_request_time_});
}

void RtspSession::send_keep_alive() {
  last_request_time_ = SteadyClock::now();
  keep_alive_time_ = last_request_time_ + keep_alive_interval_;
  const bool is_rejected = rejection_count_ >= kMaxRejectionCount;
  const bool needs_report = has_rtcp_ || camera_rtcp_port_ || is_rejected || keep_alive_.needs_receiver_reports();
  // A camera may count nothing else as activity, and would show that only by ending the session.
  has_sent_optional_report_ = !needs_report && is_channel_confirmed_ && keep_alive_.accepts_receiver_reports();
  if (needs_report || has_sent_optional_report_) send_receiver_report();
  const std::optional<std::string_view> method = keep_alive_.select_method();
  if (method && !is_rejected) send_request(*method);
}

}  // namespace ridgeline
