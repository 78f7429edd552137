#include "media/ffmpeg/open_source.h"

#include <strings.h>

namespace ridgeline {

bool is_rtsp_url(const std::string& location) {
  return strncasecmp(location.c_str(), "rtsp://", 7) == 0 || strncasecmp(location.c_str(), "rtsps://", 8) == 0;
}

}  // namespace ridgeline
