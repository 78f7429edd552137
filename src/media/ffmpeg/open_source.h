#pragma once

#include <functional>
#include <memory>
#include <string>

#include "media/video_source.h"

namespace ridgeline {

// Receives messages for the operator, which never hold credentials.
using WarningHandler = std::function<void(const std::string& message)>;

struct VideoSourceConfig {
  // A file path, or an rtsp:// or rtsps:// URL without credentials.
  std::string location;
  // RTSP only. Any characters, not percent-encoded.
  std::string user;
  std::string password;
  // rtsps:// only. The fingerprint of the one certificate to accept. If empty, the certificate must name the URL's host
  // and be signed by an authority that the system trusts.
  std::string certificate_sha256;
  // Optional. Called only inside open_video_source() and read_frame(), on the caller's thread.
  WarningHandler on_warning;
  // RTSP only. The source reconnects if a playing camera neither sends nor answers for this long. Its other timeouts
  // are multiples of this one.
  Duration stall_timeout = 5s;
  // RTSP only, and optional. Called on the source's thread when read_frame() has a frame or a warning to pass on.
  // Without it, get_next_read_time() asks for a read every 10 ms.
  std::function<void()> on_readable;
};

// Opens the first H.264 or H.265 track of config.location.
// A file is looped, is paced by the `now` given to read_frame(), and uses no thread, so it works in virtual time.
// An RTSP source needs real time. It connects on its own thread and reconnects for as long as it exists.
// Throws ConfigError for a malformed URL, and for a file that is missing, empty or without usable video.
std::unique_ptr<VideoSource> open_video_source(const VideoSourceConfig& config);

}  // namespace ridgeline
