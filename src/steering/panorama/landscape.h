#pragma once

#include <cstdint>

#include "steering/pose.h"

struct AVFrame;

namespace ridgeline {

struct Landscape {
  // Selects the ridges.
  std::uint32_t seed = 0;
  // Of a column of smoke, clockwise from true north.
  double smoke_bearing_deg = 0;
};

// Draws what a camera sees at `pose` into a writable YUV 4:2:0 `picture`.
void draw_landscape(const Landscape& landscape, const Pose& pose, AVFrame& picture);

}  // namespace ridgeline
