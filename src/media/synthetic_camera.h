#pragma once

#include <functional>
#include <memory>

#include "core/ids.h"
#include "media/synthetic_source.h"

namespace ridgeline {

// What the test bed's events do to both streams of a camera.
struct SourceConditions {
  double bitrate_factor = 1;
  SourceConnection connection;
};

struct SyntheticCamera {
  std::unique_ptr<VideoSource> main_stream;
  // Null without a substream.
  std::unique_ptr<VideoSource> substream;
};

// The substream has `substream_ratio` times the bitrate, half the frame rate, and a 1 s GOP at a phase of its own. With
// a ratio of 0 there is none. Each boot has other frames. Every read first applies `get_conditions()`.
SyntheticCamera make_synthetic_camera(const SyntheticSourceConfig& config, double substream_ratio, BootId boot_id,
                                      const std::function<SourceConditions()>& get_conditions);

}  // namespace ridgeline
