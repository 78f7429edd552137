#include "media/rtsp/rtsp_camera.h"

#include <fmt/format.h>

#include <boost/algorithm/string.hpp>

namespace ridgeline {
namespace {

std::string normalize_certificate_fingerprint(const std::string& text) {
  constexpr std::size_t kDigitCount = 64;
  std::string digits = boost::to_upper_copy(text);
  std::erase_if(digits, boost::is_any_of(": "));
  if (digits.size() != kDigitCount || !boost::all(digits, boost::is_xdigit())) {
    throw ConfigError(fmt::format(R"(video.certificate_sha256 must be 64 hexadecimal digits, got "{}")", text));
  }
  return digits;
}

}  // namespace

RtspCamera make_rtsp_camera(const std::string& url, const std::string& user, const std::string& password,
                            const std::string& certificate_sha256) {
  return make_camera_login(parse_rtsp_url(url), user, password, certificate_sha256);
}

RtspCamera make_camera_login(const RtspUrl& url, const std::string& user, const std::string& password,
                             const std::string& certificate_sha256) {
  RtspCamera camera{.url = url, .user = user, .password = password};
  if (user.empty() && !password.empty()) throw ConfigError("video_password is set, but video_user is not");
  if (user.find_first_of(":\"\r\n") != std::string::npos) {
    throw ConfigError("video_user must not contain ':', '\"' or a line break");
  }
  if (certificate_sha256.empty()) return camera;
  if (!camera.url.uses_tls) {
    throw ConfigError(
        "video.certificate_sha256 is set, but the URL does not start with rtsps:// (for ONVIF, https://)");
  }
  camera.certificate_sha256 = normalize_certificate_fingerprint(certificate_sha256);
  return camera;
}

}  // namespace ridgeline
