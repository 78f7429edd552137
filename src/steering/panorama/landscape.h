#pragma once

#include <cstdint>
#include <optional>

#include "steering/pose.h"

struct AVFrame;

namespace ridgeline {

struct Landscape {
  // Selects the ridges.
  std::uint32_t seed = 0;
  // Of a column of smoke, clockwise from true north.
  double smoke_bearing_deg = 0;
};

// Fractions of a picture's width and height, from its top left corner.
struct SmokeBox {
  double left = 0;
  double top = 0;
  double right = 0;
  double bottom = 0;
};

// The lower part of the smoke, where it is still vertical. Empty unless the picture has all of that.
std::optional<SmokeBox> find_smoke_box(const Landscape& landscape, const Pose& pose, double aspect_ratio);
// Draws what a camera sees at `pose` into a writable YUV 4:2:0 `picture`.
void draw_landscape(const Landscape& landscape, const Pose& pose, AVFrame& picture);

}  // namespace ridgeline
