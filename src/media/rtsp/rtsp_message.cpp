#include "media/rtsp/rtsp_message.h"

#include <fmt/format.h>

#include <array>
#include <boost/algorithm/string.hpp>

#include "media/media_error.h"

namespace ridgeline {
namespace {

constexpr std::size_t kMaxLineBytes = 8192;
constexpr std::size_t kMaxHeaderCount = 100;
constexpr std::size_t kMaxBodyBytes = 64 << 10;
// Two interleaved packets of the largest size.
constexpr std::size_t kMaxStrayBytes = 128 << 10;
constexpr std::size_t kInterleavedHeaderBytes = 4;
constexpr unsigned kMaxChannel = 31;
constexpr std::string_view kReplyPrefix = "RTSP/1.";
constexpr std::array<std::string_view, 5> kRequestPrefixes{"OPTIONS ", "GET_PARAMETER ", "SET_PARAMETER ", "ANNOUNCE ",
                                                           "REDIRECT "};

// Waits for no byte beyond the first that differs.
bool is_text_next(RtspConnection& connection, std::string_view text) {
  for (std::size_t index = 0; index < text.size(); ++index) {
    if (connection.peek_bytes(index + 1).back() != static_cast<std::uint8_t>(text[index])) return false;
  }
  return true;
}

// The channel and the RTP version tell a packet from a '$' among stray bytes.
bool is_packet_next(RtspConnection& connection) {
  if (!is_text_next(connection, "$")) return false;
  const ByteView header = connection.peek_bytes(kInterleavedHeaderBytes + 1);
  return header[1] <= kMaxChannel && (header[2] | header[3]) != 0 && header[4] >> 6 == 2;
}

InterleavedPacket read_packet(RtspConnection& connection) {
  const ByteView header = connection.read_bytes(kInterleavedHeaderBytes);
  const unsigned channel = header[1];
  return {channel, connection.read_bytes(header[2] << 8 | header[3])};
}

std::string read_line(RtspConnection& connection) {
  for (std::string line; line.size() < kMaxLineBytes;) {
    const auto character = static_cast<char>(connection.read_bytes(1)[0]);
    if (character == '\n') return line;
    if (character != '\r') line += character;
  }
  throw MediaError(fmt::format("the camera sent a line of over {} bytes", kMaxLineBytes));
}

RtspMessage read_message(RtspConnection& connection) {
  RtspMessage message;
  const std::string start_line = read_line(connection);
  if (start_line.starts_with(kReplyPrefix)) {
    message.status = parse_leading_number(boost::trim_copy(start_line.substr(start_line.find(' ') + 1))).value_or(0);
  }
  for (std::string line = read_line(connection); !line.empty(); line = read_line(connection)) {
    if (message.header_lines.size() == kMaxHeaderCount) {
      throw MediaError(fmt::format("the camera sent more than {} headers", kMaxHeaderCount));
    }
    message.header_lines.push_back(line);
  }
  const std::size_t body_bytes = parse_leading_number(message.get_header("Content-Length")).value_or(0);
  if (body_bytes > kMaxBodyBytes) {
    throw MediaError(fmt::format("the camera sent a body of over {} bytes", kMaxBodyBytes));
  }
  const ByteView body = connection.read_bytes(body_bytes);
  message.body.assign(body.begin(), body.end());
  return message;
}

}  // namespace

std::vector<std::string> RtspMessage::find_headers(const std::string& name) const {
  std::vector<std::string> values;
  for (const std::string& line : header_lines) {
    const std::size_t colon_index = line.find(':');
    if (colon_index != std::string::npos && boost::iequals(boost::trim_copy(line.substr(0, colon_index)), name)) {
      values.push_back(boost::trim_copy(line.substr(colon_index + 1)));
    }
  }
  return values;
}

std::string RtspMessage::get_header(const std::string& name, const std::string& default_value) const {
  const std::vector<std::string> values = find_headers(name);
  return values.empty() ? default_value : values.front();
}

// If the stray bytes are the remains of a packet, the next sequence number shows the loss.
std::variant<RtspMessage, InterleavedPacket> read_rtsp_input(RtspConnection& connection) {
  const auto is_next = [&](std::string_view text) { return is_text_next(connection, text); };
  for (std::size_t stray_bytes = 0; stray_bytes < kMaxStrayBytes && !is_next("HTTP/1."); ++stray_bytes) {
    if (is_packet_next(connection)) return read_packet(connection);
    if (is_next(kReplyPrefix) || std::ranges::any_of(kRequestPrefixes, is_next)) return read_message(connection);
    connection.read_bytes(1);
  }
  throw MediaError("the camera sent data that is neither RTSP 1.0 nor interleaved RTP");
}

}  // namespace ridgeline
