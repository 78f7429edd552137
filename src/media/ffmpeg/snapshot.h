// Pictures from blocks. These take tens of milliseconds, so call them off the event loop. Thread-safe.
#pragma once

#include <optional>
#include <span>

#include "core/block.h"
#include "media/media_error.h"

namespace ridgeline {

// On FFmpeg's scale from 2 (best) to 31. Thin smoke needs fine quantization.
inline constexpr int kFineJpegQuantizer = 3;

struct Snapshot {
  Bytes file;
  UtcTime capture_utc;
};

// Returns the first whole picture of `blocks`, which are consecutive and start with a keyframe block. That is the
// keyframe itself, unless the camera refreshes the picture gradually. Empty if the blocks end before it is whole.
// The JPEG file has square pixels, and is scaled down to `max_width` of them if that is positive.
// Throws MediaError unless the blocks hold H.264 or H.265 that decodes.
std::optional<Snapshot> make_jpeg_snapshot(std::span<const Block> blocks, int max_width = 0,
                                           int quantizer = kFineJpegQuantizer);

// The same picture, encoded anew as an Annex B IDR picture in the codec of `blocks`.
std::optional<Snapshot> make_idr_snapshot(std::span<const Block> blocks);

}  // namespace ridgeline
