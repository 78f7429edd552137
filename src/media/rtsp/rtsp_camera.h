#pragma once

#include "media/rtsp/rtsp_text.h"

namespace ridgeline {

// How to reach a camera and log in.
struct RtspCamera {
  RtspUrl url;
  std::string user;
  std::string password;
  // Empty, or 64 hexadecimal digits in upper case. See RtspConnection.
  std::string certificate_sha256;
};

// Requires is_rtsp_url(url). Opens no connection. Throws ConfigError, whose message omits `url` and the credentials.
RtspCamera make_rtsp_camera(const std::string& url, const std::string& user, const std::string& password,
                            const std::string& certificate_sha256);
// The same for a parsed URL, which may be that of another of the camera's services.
RtspCamera make_camera_login(const RtspUrl& url, const std::string& user, const std::string& password,
                             const std::string& certificate_sha256);

}  // namespace ridgeline
