#include "media/ffmpeg/open_source.h"

#include "media/ffmpeg/file_source.h"
#include "media/ffmpeg/rtsp_source.h"
#include "media/rtsp/rtsp_text.h"

namespace ridgeline {

std::unique_ptr<VideoSource> open_video_source(const VideoSourceConfig& config) {
  VideoSourceConfig complete_config = config;
  if (!config.on_warning) complete_config.on_warning = [](const std::string& /*message*/) {};
  if (is_rtsp_url(config.location)) return open_rtsp_source(complete_config);
  // The message omits the location, which may hold a password.
  if (config.location.find("://") != std::string::npos) {
    throw ConfigError("the video source must be a file path, or a URL that starts with rtsp:// or rtsps://");
  }
  return open_file_source(config.location, complete_config.on_warning);
}

}  // namespace ridgeline
