#include "media/rtsp/rtsp_text.h"

#include <fmt/format.h>
#include <sodium.h>

#include <boost/algorithm/string.hpp>
#include <charconv>

#include "media/media_error.h"
#include "media/nal_unit.h"

namespace ridgeline {
namespace {

// The lines of the session as a whole, or of one track.
using SdpSection = std::vector<std::string>;

std::vector<std::string> split_text(const std::string& text, const char* separators) {
  std::vector<std::string> parts;
  return boost::split(parts, text, boost::is_any_of(separators));
}

// Returns the rest of the first line that starts with `prefix`, or an empty string.
std::string find_line(const SdpSection& section, const std::string& prefix) {
  for (const std::string& line : section) {
    if (boost::istarts_with(line, prefix)) return boost::trim_copy(line.substr(prefix.size()));
  }
  return {};
}

// Cameras expect concatenation, also after a query, rather than the reference resolution of RFC 3986.
std::string make_control_url(const SdpSection& section, const std::string& base_url) {
  std::string control = find_line(section, "a=control:");
  if (control.empty() || control == "*") return base_url;
  if (is_rtsp_url(control)) return control;
  return base_url + (base_url.ends_with('/') ? "" : "/") + control;
}

// Skips a set that is not Base64, since the stream may carry a good one.
void append_parameter_sets(const std::string& base64_list, Bytes& stream) {
  for (const std::string& text : split_text(base64_list, ",")) {
    Bytes nal_unit(text.size() + 1);
    std::size_t size_bytes = 0;
    const int result = sodium_base642bin(nal_unit.data(), nal_unit.size(), text.data(), text.size(), "= ", &size_bytes,
                                         nullptr, sodium_base64_VARIANT_ORIGINAL_NO_PADDING);
    if (result == 0 && size_bytes > 0) append_nal_unit(ByteView(nal_unit).first(size_bytes), stream);
  }
}

Bytes read_format_parameters(const std::string& text) {
  RtspParameters parameters = parse_rtsp_parameters(text, ';');
  if (parameters["packetization-mode"] == "2" || parse_leading_number(parameters["sprop-max-don-diff"]) > 0U) {
    throw MediaError("the camera sends RTP in interleaved packetization mode, which is not supported");
  }
  Bytes parameter_sets;
  for (const char* name : {"sprop-parameter-sets", "sprop-vps", "sprop-sps", "sprop-pps"}) {
    append_parameter_sets(parameters[name], parameter_sets);
  }
  return parameter_sets;
}

std::optional<SessionDescription> read_video_track(const SdpSection& section) {
  for (const std::string& field : split_text(find_line(section, "m=video "), " ")) {
    const std::optional<unsigned> payload_type = parse_leading_number(field);
    const std::string encoding = boost::to_upper_copy(find_line(section, fmt::format("a=rtpmap:{} ", field)));
    if (!payload_type || !(encoding.starts_with("H264/") || encoding.starts_with("H265/"))) continue;
    return SessionDescription{
        .codec = encoding.starts_with("H264") ? Codec::kH264 : Codec::kH265,
        .payload_type = *payload_type,
        .parameter_sets = read_format_parameters(find_line(section, fmt::format("a=fmtp:{} ", field)))};
  }
  return std::nullopt;
}

}  // namespace

bool is_rtsp_url(std::string_view location) {
  return boost::istarts_with(location, "rtsp://") || boost::istarts_with(location, "rtsps://");
}

RtspUrl parse_rtsp_url(const std::string& url) {
  const bool uses_tls = boost::istarts_with(url, "rtsps://");
  const std::string scheme = uses_tls ? "rtsps://" : "rtsp://";
  const std::string remainder = url.substr(scheme.size());
  if (remainder.find('@') != std::string::npos) {
    throw ConfigError("the RTSP URL must not contain '@': set video_user and video_password, or write %40 in a path");
  }
  if (std::ranges::any_of(remainder, [](unsigned char character) { return character <= ' ' || character == '"'; })) {
    throw ConfigError("spaces, quotes and control characters in the RTSP URL must be percent-encoded");
  }
  const std::string authority = remainder.substr(0, remainder.find_first_of("/?#"));
  const std::size_t colon_index = authority.find(':', authority.starts_with('[') ? authority.find(']') : 0);
  const std::string host = boost::trim_copy_if(authority.substr(0, colon_index), boost::is_any_of("[]"));
  if (host.empty()) throw ConfigError("the RTSP URL has no host");
  const char* default_port = uses_tls ? "322" : "554";
  const std::string port = colon_index == std::string::npos ? default_port : authority.substr(colon_index + 1);
  const unsigned port_number = parse_leading_number(port).value_or(0);
  if (port_number < 1 || port_number > 65535 || !boost::all(port, boost::is_digit())) {
    throw ConfigError("the RTSP URL's port must be a number in [1, 65535]");
  }
  return {uses_tls, host, port, scheme + authority, scheme + remainder};
}

RtspParameters parse_rtsp_parameters(std::string_view text, char separator) {
  std::vector<std::string> items(1);
  bool is_quoted = false;
  for (const char character : text) {
    if (character == '"') {
      is_quoted = !is_quoted;
    } else if (character == separator && !is_quoted) {
      items.emplace_back();
    } else {
      items.back() += character;
    }
  }
  RtspParameters parameters;
  for (const std::string& item : items) {
    const std::size_t equals_index = item.find('=');
    if (equals_index == std::string::npos) continue;
    parameters.emplace(boost::to_lower_copy(boost::trim_copy(item.substr(0, equals_index))),
                       boost::trim_copy(item.substr(equals_index + 1)));
  }
  return parameters;
}

std::optional<unsigned> parse_leading_number(std::string_view text) {
  unsigned number = 0;
  const bool is_number = std::from_chars(text.data(), text.data() + text.size(), number).ec == std::errc{};
  return is_number ? std::optional(number) : std::nullopt;
}

SessionDescription parse_session_description(const std::string& sdp, const std::string& base_url) {
  std::vector<SdpSection> sections(1);
  for (std::string& line : split_text(sdp, "\r\n")) {
    if (line.starts_with("m=")) sections.emplace_back();
    sections.back().push_back(std::move(line));
  }
  for (const SdpSection& section : sections) {
    std::optional<SessionDescription> description = read_video_track(section);
    if (!description) continue;
    description->session_url = make_control_url(sections.front(), base_url);
    description->track_url = make_control_url(section, description->session_url);
    description->has_other_tracks = sections.size() > 2;
    return *description;
  }
  throw MediaError("the camera offers no H.264 or H.265 track; change its codec from MJPEG or MPEG-4");
}

}  // namespace ridgeline
