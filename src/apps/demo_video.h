#pragma once

#include <filesystem>
#include <vector>

namespace ridgeline {

// Returns up to `max_count` 720p H.264 loops of a camera that pans over generated ridges. Runs ffmpeg for those that
// are not yet in `directory`.
std::vector<std::filesystem::path> generate_demo_videos(const std::filesystem::path& directory, int max_count);

}  // namespace ridgeline
