#pragma once

#include <deque>

#include "media/media_error.h"
#include "media/rtsp/keep_alive.h"
#include "media/rtsp/rtsp_authenticator.h"
#include "media/rtsp/rtsp_camera.h"
#include "media/rtsp/rtsp_message.h"

namespace ridgeline {

class LoginError : public MediaError {
 public:
  using MediaError::MediaError;
};

// Plays a camera's video track, with RTP interleaved in the RTSP 1.0 connection (RFC 2326), or over UDP if the camera
// refuses that. Blocks. Throws MediaError.
class RtspSession {
 public:
  // A reply to a keep-alive request.
  struct RoundTrip {
    Duration duration{};
  };
  // The rtptime of a reply to PLAY.
  struct StreamClock {
    std::uint32_t timestamp = 0;
    // Since the request.
    Duration duration{};
    // Otherwise the reply is to request_stream_clock().
    bool is_start = false;
  };
  // Stray bytes have arrived after the last packet of the track, so it may have been incomplete.
  struct Loss {
    Bytes stray_bytes;
  };
  // A packet that may be incomplete, because stray bytes have arrived with it. If it is the track's, a Loss with the
  // whole run of those bytes follows.
  struct UnverifiedPacket {
    Bytes data;
    Bytes stray_bytes;
  };
  // The ByteView is a packet of the track or of its RTCP.
  using Input = std::variant<std::monostate, ByteView, RoundTrip, StreamClock, Loss, UnverifiedPacket>;

  // `should_interrupt` is given the time for which the camera has sent nothing. `keep_alive` must outlive the session.
  RtspSession(RtspCamera camera, KeepAlivePolicy& keep_alive, InterruptCheck should_interrupt);
  ~RtspSession();

  [[nodiscard]] const SessionDescription& get_description() const { return description_; }
  // Returns nothing if the camera is idle for a moment. A packet is valid until the next call. Keeps the session alive.
  Input read_input();
  // Sends a keep-alive request early, unless a request is recent, or one other than a repeated PLAY is unanswered.
  void request_round_trip();
  // Repeats PLAY, which leaves a playing stream as it is (RFC 2326, section 10.5), unless a request is unanswered.
  // Returns false if the camera has refused that, has skipped its reply, or has answered without an rtptime.
  bool request_stream_clock();
  // Tells the keep-alive policy that the camera has ended the session.
  void record_disconnection();

 private:
  using SteadyClock = std::chrono::steady_clock;

  struct PendingRequest {
    unsigned sequence_number = 0;
    std::string_view method;
    SteadyClock::time_point send_time;
    bool starts_stream = false;

    [[nodiscard]] bool is_repeated_play() const { return method == "PLAY" && !starts_stream; }
  };

  RtspMessage request_description();
  void follow_redirect(const std::string& location);
  void set_up_track();
  RtspMessage request_transport(std::string_view transport);
  RtspMessage exchange_request(std::string_view method, const std::string& url, std::string_view headers = "");
  RtspMessage send_and_receive(std::string_view method, const std::string& url, std::string_view headers);
  RtspMessage read_reply(std::string_view method);
  std::string format_request(std::string_view method, const std::string& url, std::string_view headers = "");
  Input handle_packet(const InterleavedPacket& packet);
  Input handle_message(const RtspMessage& message);
  void send_request(std::string_view method);
  void send_keep_alive();
  void send_receiver_report();

  RtspCamera camera_;
  KeepAlivePolicy& keep_alive_;
  InterruptCheck should_interrupt_;
  std::optional<RtspConnection> connection_;
  RtspAuthenticator authenticator_;
  SessionDescription description_;
  std::string session_id_;
  unsigned request_count_ = 0;
  // The last reply was a refusal, after which a camera may close the connection.
  bool may_be_closed_ = false;
  // The reply to PLAY, or a packet that arrived ahead of it.
  std::optional<RtspMessage> play_reply_;
  std::optional<InterleavedPacket> early_packet_;
  unsigned rtp_channel_ = 0;
  bool is_channel_confirmed_ = false;
  bool has_rtcp_ = false;
  bool follows_video_ = false;
  bool has_sent_optional_report_ = false;
  // Empty for interleaved RTP, and 0 if the camera does not name it.
  std::optional<std::uint16_t> camera_rtcp_port_;

  Duration keep_alive_interval_{};
  SteadyClock::time_point keep_alive_time_;
  SteadyClock::time_point last_request_time_;
  std::deque<PendingRequest> pending_requests_;
  // Consecutive keep-alives whose credentials were rejected.
  int rejection_count_ = 0;
};

}  // namespace ridgeline
