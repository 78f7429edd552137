#pragma once

#include "media/video_source.h"
#include "steering/panorama/landscape.h"
#include "steering/ptz_driver.h"

namespace ridgeline {

// A simulated steerable camera, which encodes a drawn landscape to H.264 on other threads.
struct PanoramaCamera {
  std::unique_ptr<VideoSource> main_stream;
  std::unique_ptr<VideoSource> substream;
  PtzCamera ptz;
};

// `seed` selects the landscape and the initial bearing. Every camera sees the smoke of one fire from its `position`.
// Throws MediaError if FFmpeg lacks libx264.
PanoramaCamera make_panorama_camera(std::uint32_t seed, Position position);
// Where that camera shows the smoke at `pose`.
std::optional<SmokeBox> find_panorama_smoke(std::uint32_t seed, Position position, const Pose& pose);

}  // namespace ridgeline
