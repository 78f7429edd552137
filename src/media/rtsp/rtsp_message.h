#pragma once

#include <variant>
#include <vector>

#include "media/rtsp/rtsp_connection.h"

namespace ridgeline {

// A reply, or a request from the camera.
struct RtspMessage {
  [[nodiscard]] std::vector<std::string> find_headers(const std::string& name) const;
  [[nodiscard]] std::string get_header(const std::string& name, const std::string& default_value = "") const;

  // 0 for a request.
  unsigned status = 0;
  std::vector<std::string> header_lines;
  std::string body;
};

// An RTP or RTCP packet. `data` is valid until the connection is read again.
struct InterleavedPacket {
  unsigned channel = 0;
  ByteView data;
  // Those that have arrived behind the packet. They may be its own end, if its length is too short or other bytes
  // were inserted.
  ByteView stray_bytes;
};

// Bytes that were skipped.
struct StrayBytes {
  // They may be the end of the previous packet. Empty if they were a packet with broken framing.
  Bytes data;
};

// Whether `bytes` are only zeros, CR, LF, and complete interleaved data that is not RTP or RTCP.
bool is_padding(ByteView bytes);
// Reads the next message, packet or run of stray bytes. Skips padding that starts with CRLF or with interleaved data.
// Throws MediaError.
std::variant<RtspMessage, InterleavedPacket, StrayBytes> read_rtsp_input(RtspConnection& connection);

}  // namespace ridgeline
