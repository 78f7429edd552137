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
// serves one stream to all readers of a path, so transcoding needs paths of its own.
constexpr std::array<std::pair<const char*, const char*>, 4> kPathKinds{{{"", " --recording"},
                                                                         {"watch/", ""},
                                                                         {"hls/", " --idr-keyframes --recording"},
                                                                         {"watch/hls/", " --idr-keyframes"}}};

// MediaMTX allows few characters in a path, and reserves two names.
std::string make_path_name(const PlannedSite& site) {
  static const std::regex kValidName("(?!all$|all_others$)[A-Za-z0-9][A-Za-z0-9_-]*");
  return std::regex_match(site.label, kValidName) ? site.label : fmt::format("camera/{}", site.id.index);
}

}  // namespace

const char* const kMediaMtxResumeScript = R"script(# Written by `ridgeline provision`, which overwrites changes.
# Once a path's video is lost, MediaMTX holds its requests, and later numbers its HLS segments from the start again. A
# player would wait for its old number, unless three requests in a row fail. So the path is blocked for a moment.
edit_config() {
  flock . sed -i "$1" mediamtx.yml || return
  # MediaMTX ignores a change within 1 s of another.
  sleep 2
  flock . sed -i '' mediamtx.yml
  exit 0
}
if [ "$1" = blocked ]; then
  # Covers a wait of 4 s for the player's next request, and its retries after 1 s and 2 s.
  sleep 7
  edit_config "\\|^  \"$MTX_PATH\": {|d; s|^  \"blocked/$MTX_PATH\":|  \"$MTX_PATH\":|"
  exit 1
fi
lock="${TMPDIR:-/tmp}/ridgeline-mediamtx-$(id -u)-$RTSP_PORT-$(echo "$MTX_PATH" | tr / .)"
# A path without readers is stopped and lost at once, and must stay stopped.
[ "$1" = lost ] || exec flock "$lock" sleep 3
sleep 1
flock --nonblock "$lock" true || exit 0
# runOnInit ends the block, also if MediaMTX is restarted meanwhile.
edit_config "s|^  \"$MTX_PATH\":\$|& {runOnInit: sh resume.sh blocked}\\n  \"blocked/$MTX_PATH\":|"
# The directory is read-only. MediaMTX stops the command after 10 s, and forgets the held requests. An HLS muxer among
# them would block the path for good, so one more request starts the command again.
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
      // FFmpeg's parser would hold each frame until the next one. Without it, a frame must fit max_packet_size.
      text += fmt::format(
          "  \"{}{}\":\n"
          "    runOnDemand: sh -c 'ridgeline watch {} --video --terminate-frames --endpoints endpoints.json{}{} |\n"
          "      ffmpeg -v error -probesize 32 -fflags +noparse+nofillin -max_packet_size 16M -f mpegts -i -\n"
          "      -c copy -copyinkf -f rtsp -rtsp_transport tcp\n"
          "      rtsp://publisher:{}@127.0.0.1:$RTSP_PORT/$MTX_PATH'\n",
          prefix, make_path_name(site), to_string(site.id), has_certificates ? " --ca-file gateways.pem" : "", options,
          passwords.publisher);
    }
  }
  return text;
}

}  // namespace ridgeline
