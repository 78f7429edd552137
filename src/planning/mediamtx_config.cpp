#include "planning/mediamtx_config.h"

#include <fmt/format.h>

#include <array>
#include <nlohmann/json.hpp>
#include <regex>

namespace ridgeline {
namespace {

constexpr const char* kSettingsTemplate =
    R"(# Written by `ridgeline provision`, which overwrites changes. Override a setting with its MTX_ variable.
authInternalUsers:
  - {{user: ridgeline, pass: {}, permissions: [{{action: read}}]}}
  - {{user: publisher, pass: {}, ips: [127.0.0.1], permissions: [{{action: publish}}]}}
rtspAddress: 127.0.0.1:8554
rtspTransports: [tcp]
hlsAddress: 127.0.0.1:8888
webrtcAddress: 127.0.0.1:8889
webrtcLocalUDPAddress: 127.0.0.1:8189
webrtcAdditionalHosts: [127.0.0.1]
rtmp: false
srt: false
pathDefaults:
  overridePublisher: false
  runOnDemandRestart: true
  runOnUnDemand: sh resume.sh stopped
  runOnNotReady: sh resume.sh lost
paths:
)";

// Each path's prefix, and its options of `ridgeline watch`. MediaMTX starts an HLS segment only at an IDR picture, and
// serves one stream to all readers of a path.
constexpr std::array<std::pair<const char*, const char*>, 3> kPathKinds{
    {{"", " --idr-keyframes --recording"}, {"watch/", " --idr-keyframes"}, {"original/", " --recording"}}};

// MediaMTX allows few characters in a path, and reserves two names.
std::string make_path_name(const PlannedSite& site) {
  static const std::regex kValidName("(?!all$|all_others$)[A-Za-z0-9][A-Za-z0-9_-]*");
  return std::regex_match(site.label, kValidName) ? site.label : fmt::format("camera/{}", site.id.index);
}

}  // namespace

const char* const kMediaMtxResumeScript = R"script(# Written by `ridgeline provision`, which overwrites changes.
# MediaMTX stops a path's command 10 s after its video is lost, and forgets the requests that arrived meanwhile. An HLS
# muxer among them would block the path for good, so one more request starts the command again.
lock="${TMPDIR:-/tmp}/ridgeline-mediamtx-$(id -u)-$RTSP_PORT-$(echo "$MTX_PATH" | tr / .)"
# A path without readers is stopped and lost at once, and must stay stopped.
[ "$1" = lost ] || exec flock "$lock" sleep 3
sleep 1
flock --nonblock "$lock" true || exit 0
sleep 11
# The pipe keeps the password out of the process list.
echo "file rtsp://ridgeline:$(cat password)@127.0.0.1:$RTSP_PORT/$MTX_PATH" |
  timeout 15 ffprobe -v quiet -protocol_whitelist pipe,rtsp,rtp,tcp,udp -f concat -safe 0 pipe:
)script";

std::string format_mediamtx_config(const Plan& plan, const MediaMtxPasswords& passwords, bool has_certificates) {
  std::string text = fmt::format(kSettingsTemplate, nlohmann::json(passwords.reader).dump(),
                                 nlohmann::json(passwords.publisher).dump());
  for (const PlannedSite& site : plan.sites) {
    if (site.id.role != Role::kCamera) continue;
    for (const auto& [prefix, options] : kPathKinds) {
      text += fmt::format(
          "  \"{}{}\":\n"
          "    runOnDemand: sh -c 'ridgeline watch {} --video --endpoints endpoints.json{}{} |\n"
          "      ffmpeg -v error -analyzeduration 1 -f mpegts -i - -c copy -f rtsp -rtsp_transport tcp\n"
          "      rtsp://publisher:{}@127.0.0.1:$RTSP_PORT/$MTX_PATH'\n",
          prefix, make_path_name(site), to_string(site.id), has_certificates ? " --ca-file gateways.pem" : "", options,
          passwords.publisher);
    }
  }
  return text;
}

}  // namespace ridgeline
