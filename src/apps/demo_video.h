#pragma once

#include <filesystem>
#include <vector>

namespace ridgeline {

struct DemoVideo {
  std::filesystem::path main_stream;
  // The same view at 320x180 and a tenth of the bitrate.
  std::filesystem::path substream;
};

// Returns up to `max_count` 720p H.264 loops of a camera that pans over generated ridges. Runs ffmpeg for those that
// are not yet in `directory`.
std::vector<DemoVideo> generate_demo_videos(const std::filesystem::path& directory, int max_count);

}  // namespace ridgeline
