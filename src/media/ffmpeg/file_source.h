#pragma once

#include "media/ffmpeg/open_source.h"

namespace ridgeline {

// See open_video_source(). Requires on_warning.
std::unique_ptr<VideoSource> open_file_source(const std::string& path, WarningHandler on_warning);

}  // namespace ridgeline
