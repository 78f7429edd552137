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
  // Nothing, a packet of the track or of its RTCP, or a round trip.
  using Input = std::variant<std::monostate, ByteView, RoundTrip>;

  // `should_interrupt` is given the time for which the camera has sent nothing. `keep_alive` must outlive the session.
  RtspSession(RtspCamera camera, KeepAlivePolicy& keep_alive, InterruptCheck should_interrupt);
  ~RtspSession();

  [[nodiscard]] const SessionDescription& get_description() const { return description_; }
  // Returns nothing if the camera is idle for a moment. A packet is valid until the next call. Keeps the session alive.
  Input read_input();
  // Sends a keep-alive request early, unless one is recent or unanswered.
  void request_round_trip();
  // Tells the keep-alive policy that the camera has ended the session.
  void record_disconnection();

 private:
  using SteadyClock = std::chrono::steady_clock;

  struct PendingRequest {
    unsigned sequence_number = 0;
    std::string_view method;
    SteadyClock::time_point send_time;
  };

  RtspMessage request_description();
  void follow_redirect(const std::string& location);
  void set_up_track();
  RtspMessage request_transport(std::string_view transport);
  RtspMessage exchange_request(std::string_view method, const std::string& url, std::string_view headers = "");
  RtspMessage read_reply(std::string_view method);
  std::string format_request(std::string_view method, const std::string& url, std::string_view headers = "");
  Input handle_packet(const InterleavedPacket& packet);
  Input handle_message(const RtspMessage& message);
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
  // A packet that arrived ahead of the reply to PLAY.
  std::optional<InterleavedPacket> early_packet_;
  unsigned rtp_channel_ = 0;
  bool is_channel_confirmed_ = false;
  bool has_rtcp_ = false;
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
