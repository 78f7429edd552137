#include "media/rtsp/rtsp_text.h"

#include <fmt/format.h>
#include <sodium.h>

#include <boost/algorithm/string.hpp>
#include <boost/url.hpp>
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

// Most cameras expect this, also after a query, rather than the reference resolution of RFC 3986.
std::string append_control(const std::string& base_url, const std::string& control) {
  if (control.empty() || control == "*") return base_url;
  if (is_rtsp_url(control)) return control;
  return base_url + (base_url.ends_with('/') || control.starts_with('/') || control.starts_with('?') ? "" : "/") +
         control;
}

std::vector<std::string> list_control_urls(const std::string& control, const std::vector<std::string>& base_urls) {
  std::vector<std::string> urls;
  const auto add_url = [&](const std::string& url) {
    if (std::ranges::find(urls, url) == urls.end()) urls.push_back(url);
  };
  for (const std::string& base_url : base_urls) {
    if (control.starts_with('/') || control.starts_with('.')) add_url(resolve_url(base_url, control));
    add_url(append_control(base_url, control));
    if (control.empty() || control == "*") continue;
    add_url(resolve_url(base_url, control));
    const std::size_t query_index = base_url.find('?');
    if (query_index == std::string::npos || is_rtsp_url(control)) continue;
    add_url(append_control(base_url.substr(0, query_index), control) + base_url.substr(query_index));
  }
  // A camera behind a port forward names its own address.
  const std::size_t path_index = control.find('/', control.find("//") + 2);
  if (is_rtsp_url(control) && path_index != std::string::npos) {
    add_url(resolve_url(base_urls.back(), control.substr(path_index)));
  }
  return urls;
}

// Skips what is not a parameter set in Base64, since the stream may carry a good one.
void append_parameter_sets(Codec codec, const std::string& base64_list, Bytes& stream) {
  for (const std::string& text : split_text(base64_list, ",")) {
    Bytes nal_unit(text.size() + 1);
    std::size_t size_bytes = 0;
    const int result = sodium_base642bin(nal_unit.data(), nal_unit.size(), text.data(), text.size(), "= ", &size_bytes,
                                         nullptr, sodium_base64_VARIANT_ORIGINAL_NO_PADDING);
    if (result != 0) continue;
    Bytes decoded;
    append_nal_unit(ByteView(nal_unit).first(size_bytes), decoded);
    // Some cameras include start codes.
    for (const ByteView part : split_annex_b(decoded)) {
      if (is_parameter_set(classify_nal_unit(codec, part))) append_nal_unit(part, stream);
    }
  }
}

Bytes read_format_parameters(Codec codec, const std::string& text) {
  RtspParameters parameters = parse_rtsp_parameters(text, ';');
  if (parameters["packetization-mode"] == "2" || parse_leading_number(parameters["sprop-max-don-diff"]) > 0U) {
    throw MediaError("the camera sends RTP in interleaved packetization mode, which is not supported");
  }
  Bytes parameter_sets;
  for (const char* name : {"sprop-parameter-sets", "sprop-vps", "sprop-sps", "sprop-pps"}) {
    append_parameter_sets(codec, parameters[name], parameter_sets);
  }
  return parameter_sets;
}

// A dynamic payload type without an rtpmap is taken for H.264, until the stream shows otherwise.
std::optional<Codec> find_codec(const SdpSection& section, unsigned payload_type) {
  constexpr unsigned kMinDynamicType = 96;
  const std::string encoding = boost::to_upper_copy(find_line(section, fmt::format("a=rtpmap:{} ", payload_type)));
  const std::string name = boost::erase_all_copy(encoding.substr(0, encoding.find('/')), ".");
  if (name == "H265" || name == "HEVC") return Codec::kH265;
  if (name == "H264" || (name.empty() && payload_type >= kMinDynamicType)) return Codec::kH264;
  return std::nullopt;
}

std::int64_t find_clock_rate(const SdpSection& section, unsigned payload_type) {
  constexpr unsigned kMinClockRate = 100;
  const std::string encoding = find_line(section, fmt::format("a=rtpmap:{} ", payload_type));
  const unsigned rate = parse_leading_number(encoding.substr(encoding.find('/') + 1)).value_or(0);
  return rate >= kMinClockRate ? rate : kTicksPerSecond;
}

std::optional<SessionDescription> read_video_track(const SdpSection& section) {
  const std::vector<std::string> fields = split_text(find_line(section, "m=video "), " ");
  // The port and the protocol come first.
  for (std::size_t index = 2; index < fields.size(); ++index) {
    const std::optional<unsigned> payload_type = parse_leading_number(fields[index]);
    const std::optional<Codec> codec = payload_type ? find_codec(section, *payload_type) : std::nullopt;
    if (!codec) continue;
    return SessionDescription{
        .codec = *codec,
        .payload_type = *payload_type,
        .ticks_per_second = find_clock_rate(section, *payload_type),
        .parameter_sets = read_format_parameters(*codec, find_line(section, fmt::format("a=fmtp:{} ", *payload_type)))};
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

std::string resolve_url(const std::string& base_url, const std::string& reference) {
  if (is_rtsp_url(reference)) return reference;
  const auto parsed_base = boost::urls::parse_uri(base_url);
  const auto parsed_reference = boost::urls::parse_uri_reference(reference);
  boost::urls::url url;
  const bool is_resolved =
      parsed_base && parsed_reference && boost::urls::resolve(*parsed_base, *parsed_reference, url);
  return is_resolved ? std::string(url.buffer()) : base_url;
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

SessionDescription parse_session_description(const std::string& sdp, const std::string& request_url,
                                             const std::string& content_base) {
  const std::string base_url = content_base.empty() ? request_url : resolve_url(request_url, content_base);
  std::vector<SdpSection> sections(1);
  for (std::string& line : split_text(sdp, "\r\n")) {
    boost::trim(line);
    if (line.starts_with("m=")) sections.emplace_back();
    sections.back().push_back(std::move(line));
  }
  for (const SdpSection& section : sections) {
    std::optional<SessionDescription> description = read_video_track(section);
    if (!description) continue;
    const std::string session_control = find_line(sections.front(), "a=control:");
    description->session_url = list_control_urls(session_control, {base_url}).front();
    description->track_urls =
        list_control_urls(find_line(section, "a=control:"), {description->session_url, base_url, request_url});
    description->has_other_tracks = sections.size() > 2;
    return *description;
  }
  throw MediaError("the camera offers no H.264 or H.265 track; change its codec from MJPEG or MPEG-4");
}

}  // namespace ridgeline
