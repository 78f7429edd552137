#pragma once

#include "core/bytes.h"

namespace ridgeline {

// Returns Annex B H.264 in which each frame is two field pictures, which x264 cannot encode. The GOP has 10 frames.
Bytes encode_field_pictures(int frame_count);

}  // namespace ridgeline
