#pragma once

#include <cstdint>

#include "steering/pose.h"

struct AVFrame;

namespace ridgeline {

// Draws the ridges that a camera sees at `pose` into a writable YUV 4:2:0 `picture`. They depend only on `seed`.
void draw_landscape(std::uint32_t seed, const Pose& pose, AVFrame& picture);

}  // namespace ridgeline
