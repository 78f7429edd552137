#pragma once

#include "media/rtsp/rtsp_authenticator.h"
#include "media/rtsp/rtsp_camera.h"
#include "media/rtsp/rtsp_connection.h"

namespace ridgeline {

// Plays a camera's video track, with RTP interleaved in the RTSP 1.0 connection (RFC 2326). Blocks. Throws MediaError.
class RtspSession {
 public:
  RtspSession(const RtspCamera& camera, std::function<bool()> should_interrupt);
  ~RtspSession();

  [[nodiscard]] const SessionDescription& get_description() const { return description_; }
  // The result is valid until the next call. Also keeps the session alive.
  ByteView read_rtp_packet();

 private:
  struct Reply;

  Reply exchange_request(std::string_view method, const std::string& url, std::string_view headers = "");
  std::string format_request(std::string_view method, const std::string& url, std::string_view headers = "");
  Reply read_reply();
  std::string read_line();
  [[nodiscard]] bool is_packet_next() { return connection_.peek_bytes(1)[0] == '$'; }
  std::pair<unsigned, ByteView> read_interleaved_packet();
  void send_keep_alive();

  RtspConnection connection_;
  RtspAuthenticator authenticator_;
  SessionDescription description_;
  std::string session_id_;
  unsigned request_count_ = 0;
  unsigned rtp_channel_ = 0;
  std::string_view keep_alive_method_;
  Duration keep_alive_interval_{};
  std::chrono::steady_clock::time_point keep_alive_time_;
};

}  // namespace ridgeline
