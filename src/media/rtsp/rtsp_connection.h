#pragma once

#include <functional>
#include <memory>

#include "media/media_error.h"
#include "media/rtsp/rtsp_text.h"

namespace ridgeline {

// An operation on the socket has failed.
class DisconnectionError : public MediaError {
 public:
  using MediaError::MediaError;
};

// Takes the time for which the camera has sent nothing, and returns whether to stop waiting.
using InterruptCheck = std::function<bool(Duration silence)>;

// A blocking, buffered TCP or TLS connection to a camera. Every method throws MediaError.
class RtspConnection {
 public:
  // The camera's certificate must have the normalized `certificate_sha256`. If that is empty, it must name url.host and
  // be signed by an authority that the system trusts. A blocked call fails soon after `should_interrupt` is true.
  RtspConnection(RtspUrl url, std::string certificate_sha256, InterruptCheck should_interrupt);
  ~RtspConnection();

  // Replaces the connection, and keeps the UDP ports.
  void reconnect();
  // The kernel stops retransmitting written bytes after `timeout`, also once the connection is closed.
  void set_delivery_timeout(Duration timeout);
  void write_text(const std::string& text);
  // Sends `text` if that is possible without waiting, also after an interruption. Ignores errors.
  void write_final_text(const std::string& text);
  // Returns false if no byte arrives within a moment, or before a datagram.
  bool wait_for_input();
  // The results are valid until the next call.
  ByteView peek_bytes(std::size_t size_bytes);
  ByteView read_bytes(std::size_t size_bytes);
  // The unread bytes that have been received. Does not wait.
  [[nodiscard]] ByteView peek_received_bytes() const { return ByteView(buffer_).subspan(read_offset_); }

  // Starts to receive RTP and RTCP from the camera over UDP. Returns the RTP port.
  unsigned open_udp_ports();
  // What wait_for_input() has received. It is valid until that is called again.
  std::optional<ByteView> take_datagram();
  // Requires open_udp_ports().
  void send_rtcp_datagram(std::uint16_t camera_port, std::string_view packet);

 private:
  class Socket;

  bool receive_input(bool accepts_datagram);

  RtspUrl url_;
  std::string certificate_sha256_;
  std::unique_ptr<Socket> socket_;
  Bytes buffer_;
  std::size_t read_offset_ = 0;
};

}  // namespace ridgeline
