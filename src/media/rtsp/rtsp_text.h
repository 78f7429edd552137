// The text formats of RTSP: URLs, parameter lists and session descriptions.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "media/video_source.h"

namespace ridgeline {

struct RtspUrl {
  bool uses_tls = false;
  // An IPv6 address has no brackets.
  std::string host;
  std::string port;
  // Scheme, host and port, for messages. Some cameras take a password in the path.
  std::string origin;
  std::string text;
};

// Whether the scheme is rtsp or rtsps, in any letter case.
bool is_rtsp_url(std::string_view location);
// Requires is_rtsp_url(url). Throws ConfigError, whose message omits `url`.
RtspUrl parse_rtsp_url(const std::string& url);

// Resolves `reference` as RFC 3986 does. Returns `reference` if it is an RTSP URL, and `base_url` if either is
// malformed.
std::string resolve_url(const std::string& base_url, const std::string& reference);

using RtspParameters = std::map<std::string, std::string>;

// Parses `NAME=VALUE` and `NAME="VALUE"` items between `separator` characters. Names are converted to lower case.
RtspParameters parse_rtsp_parameters(std::string_view text, char separator);
// Empty unless `text` starts with a decimal number.
std::optional<unsigned> parse_leading_number(std::string_view text);

struct SessionDescription {
  // The first H.264 or H.265 track.
  Codec codec = Codec::kH264;
  unsigned payload_type = 0;
  // Of the RTP timestamps. The standards demand the default.
  std::int64_t ticks_per_second = kTicksPerSecond;
  // Annex B. May be empty.
  Bytes parameter_sets;
  // What the camera may mean by the track's control attribute, the most likely first. Not empty.
  std::vector<std::string> track_urls;
  std::string session_url;
  bool has_other_tracks = false;
};

// Throws MediaError if `sdp` has no H.264 or H.265 track that is sent in decode order. `content_base` may be empty.
SessionDescription parse_session_description(const std::string& sdp, const std::string& request_url,
                                             const std::string& content_base);

}  // namespace ridgeline
