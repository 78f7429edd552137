#pragma once

#include <fmt/format.h>

#include <csignal>
#include <string>

#include "core/error.h"

namespace ridgeline {

// See rtsp_server/main.cpp.
struct RtspServerOptions {
  std::string payloader = "rtph264pay";
  std::string fault = "none";
  std::string other_tracks;
  std::string arguments;
};

// Serves an MP4 file until it is destroyed. The small MTU makes every keyframe span several RTP packets.
class RtspServerProcess {
 public:
  RtspServerProcess(const std::string& path, const RtspServerOptions& options) {
    const std::string command = fmt::format(
        "echo $$; exec '{}/test_rtsp_server' '( filesrc location={} ! qtdemux ! {} name=pay0 mtu=400 {} )' {} {}",
        RIDGELINE_BINARY_DIRECTORY, path, options.payloader, options.other_tracks, options.fault, options.arguments);
    output_ = popen(command.c_str(), "r");
    RIDGELINE_CHECK(output_ != nullptr && std::fscanf(output_, "%d %d", &pid_, &port_) == 2);
  }
  RtspServerProcess(const RtspServerProcess&) = delete;
  RtspServerProcess& operator=(const RtspServerProcess&) = delete;
  ~RtspServerProcess() {
    kill(pid_, SIGKILL);
    pclose(output_);
  }

  void send_signal(int number) const { kill(pid_, number); }
  [[nodiscard]] std::string get_url() const { return fmt::format("rtsp://127.0.0.1:{}/video", port_); }

 private:
  FILE* output_ = nullptr;
  pid_t pid_ = 0;
  int port_ = 0;
};

}  // namespace ridgeline
