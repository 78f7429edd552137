#pragma once

#include "core/block.h"
#include "media/media_error.h"

namespace ridgeline {

// Decodes the first frame of a keyframe block and returns it as a JPEG file, scaled down to `max_width` pixels if that
// is positive. Takes tens of milliseconds, so call it off the event loop. Thread-safe.
// Throws MediaError if the block does not start with an H.264 or H.265 keyframe that decodes.
Bytes make_jpeg_snapshot(const Block& block, int max_width = 0);

}  // namespace ridgeline
