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
// Without the space, which is often the last byte of a slice: two bits of data, the stop bit and five zeros.
constexpr std::string_view kPadding{"\0\r\n", 3};
constexpr std::string_view kTwoZeros{"\0\0", 2};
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

// The channel and the RTP version tell a packet from a '$' among stray bytes. `bytes` has kInterleavedHeaderBytes + 1.
bool starts_packet(ByteView bytes) {
  return bytes[0] == '$' && bytes[1] <= kMaxChannel && (bytes[2] | bytes[3]) != 0 && bytes[4] >> 6 == 2;
}

bool is_packet_next(RtspConnection& connection) {
  return is_text_next(connection, "$") && starts_packet(connection.peek_bytes(kInterleavedHeaderBytes + 1));
}

bool is_message_next(RtspConnection& connection) {
  const auto is_next = [&](std::string_view text) { return is_text_next(connection, text); };
  return is_next(kReplyPrefix) || std::ranges::any_of(kRequestPrefixes, is_next);
}

std::string_view view_as_text(ByteView bytes) { return {reinterpret_cast<const char*>(bytes.data()), bytes.size()}; }

// `bytes` starts with an RTP packet of `size_bytes`. Returns the offset in it of a message or of another packet of the
// same source, which a camera has written without finishing this one.
std::optional<std::size_t> find_intrusion(ByteView bytes, std::size_t size_bytes) {
  constexpr std::size_t kRtpHeaderBytes = 12;
  constexpr std::size_t kSsrcBytes = 4;
  constexpr std::size_t kRtpSsrcOffset = 8;
  constexpr std::size_t kRtcpSsrcOffset = 4;
  if (size_bytes < kRtpHeaderBytes) return std::nullopt;
  const std::string_view text = view_as_text(bytes).substr(0, size_bytes + kInterleavedHeaderBytes + kRtpHeaderBytes);
  const std::string_view ssrc = text.substr(kRtpSsrcOffset, kSsrcBytes);
  std::size_t message_offset = text.find(kReplyPrefix);
  const std::string_view line = text.substr(std::min(message_offset, text.size()), kReplyPrefix.size() + 3);
  const bool is_start_line =
      line.size() == kReplyPrefix.size() + 3 &&
      (line.ends_with("\r\n") || (line[line.size() - 2] == ' ' && boost::is_digit()(line.back())));
  if (!is_start_line) message_offset = size_bytes;
  const std::size_t end_offset = std::min(message_offset, size_bytes);
  for (std::size_t offset = text.find('$'); offset < end_offset; offset = text.find('$', offset + 1)) {
    if (text.size() - offset < kInterleavedHeaderBytes + kRtpHeaderBytes || !starts_packet(bytes.subspan(offset)))
      continue;
    const std::string_view header = text.substr(offset + kInterleavedHeaderBytes);
    if (header.substr(kRtpSsrcOffset).starts_with(ssrc) || header.substr(kRtcpSsrcOffset).starts_with(ssrc))
      return offset;
  }
  return end_offset < size_bytes ? std::optional(end_offset) : std::nullopt;
}

// Skips padding, and complete interleaved data that is not RTP, such as an empty keep-alive or a vendor's metadata.
ByteView skip_ignored_bytes(ByteView bytes) {
  while (true) {
    bytes = bytes.subspan(std::min(view_as_text(bytes).find_first_not_of(kPadding), bytes.size()));
    if (bytes.size() < kInterleavedHeaderBytes || bytes[0] != '$') return bytes;
    const std::size_t size_bytes = kInterleavedHeaderBytes + (bytes[2] << 8 | bytes[3]);
    if (size_bytes > bytes.size() || (bytes.size() > kInterleavedHeaderBytes && starts_packet(bytes))) return bytes;
    bytes = bytes.subspan(size_bytes);
  }
}

// Whether `bytes` start with a byte of padding that may as well be the last byte of the packet before them.
bool starts_ambiguous_padding(ByteView bytes) {
  const std::string_view text = view_as_text(bytes);
  return !text.empty() && kPadding.find(text.front()) != std::string_view::npos && !text.starts_with("\r\n");
}

// Whether `bytes`, which may end anywhere, start with something other than padding, interleaved data or a message.
bool starts_stray_bytes(ByteView bytes) {
  // Two zeros are padding. read_rtsp_input() reports them even so, since the first may have arrived alone.
  if (starts_ambiguous_padding(bytes) && !view_as_text(bytes).starts_with(kTwoZeros)) return true;
  bytes = skip_ignored_bytes(bytes);
  const std::string_view text = view_as_text(bytes);
  // read_rtsp_input() checks the length of incomplete data once it has arrived.
  if (text.starts_with('$')) return bytes.size() > 1 && bytes[1] > kMaxChannel;
  const auto may_start = [&](std::string_view prefix) { return prefix.starts_with(text.substr(0, prefix.size())); };
  return !may_start(kReplyPrefix) && std::ranges::none_of(kRequestPrefixes, may_start);
}

// Whether only further bytes can show that `bytes` start a message, interleaved data or a line end. The last byte of a
// packet is often such a letter, '$' or CR.
bool is_partial_prefix(ByteView bytes) {
  const std::string_view text = view_as_text(bytes);
  if (text == "$" || text == "\r") return true;
  const auto continues_text = [&](std::string_view prefix) { return prefix != text && prefix.starts_with(text); };
  return !text.empty() && (continues_text(kReplyPrefix) || std::ranges::any_of(kRequestPrefixes, continues_text));
}

// Returns the stray bytes that `bytes` start with, up to the next packet.
ByteView find_stray_bytes(ByteView bytes) {
  if (!starts_stray_bytes(bytes)) return {};
  for (std::size_t offset = 1; offset + kInterleavedHeaderBytes < bytes.size(); ++offset) {
    if (starts_packet(bytes.subspan(offset))) return bytes.first(offset);
  }
  return bytes;
}

// Empty if the packet holds another packet or a message, which is then the next input.
std::optional<InterleavedPacket> read_packet(RtspConnection& connection) {
  const ByteView header = connection.read_bytes(kInterleavedHeaderBytes);
  const unsigned channel = header[1];
  const std::size_t size_bytes = header[2] << 8 | header[3];
  connection.peek_bytes(size_bytes);
  while (is_partial_prefix(connection.peek_received_bytes().subspan(size_bytes))) {
    connection.peek_bytes(connection.peek_received_bytes().size() + 1);
  }
  const ByteView received = connection.peek_received_bytes();
  const std::optional<std::size_t> intrusion_offset = find_intrusion(received, size_bytes);
  const ByteView stray_bytes = find_stray_bytes(received.subspan(size_bytes));
  const ByteView data = connection.read_bytes(intrusion_offset.value_or(size_bytes));
  return intrusion_offset ? std::nullopt : std::optional(InterleavedPacket{channel, data, stray_bytes});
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

bool is_padding(ByteView bytes) { return skip_ignored_bytes(bytes).empty(); }

std::variant<RtspMessage, InterleavedPacket, StrayBytes> read_rtsp_input(RtspConnection& connection) {
  Bytes skipped;
  while (skipped.size() < kMaxStrayBytes && !is_text_next(connection, "HTTP/1.")) {
    const bool is_packet = is_packet_next(connection);
    if (!is_packet && !is_message_next(connection)) {
      skipped.push_back(connection.read_bytes(1).front());
      continue;
    }
    if (!is_padding(skipped)) return StrayBytes{std::move(skipped)};
    if (starts_ambiguous_padding(skipped)) {
      // Interleaved data and its own padding are no part of the packet's separator.
      return StrayBytes{{skipped.begin(), std::ranges::find(skipped, '$')}};
    }
    if (!is_packet) return read_message(connection);
    if (const std::optional<InterleavedPacket> packet = read_packet(connection)) return *packet;
    return StrayBytes{};
  }
  throw MediaError("the camera sent data that is neither RTSP 1.0 nor interleaved RTP");
}

}  // namespace ridgeline
