#pragma once

#include "media/ffmpeg/open_source.h"

namespace ridgeline {

// See open_video_source(). Requires config.on_warning.
std::unique_ptr<VideoSource> open_rtsp_source(const VideoSourceConfig& config);

}  // namespace ridgeline
