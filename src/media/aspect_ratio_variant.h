#pragma once

#include "core/bytes.h"

namespace ridgeline {

// Returns an H.264 sequence parameter set that differs from `sequence_set` only in its sample aspect ratio, and shows
// the same. libavcodec restarts at such a change, and then hides the pictures of an intra refresh until it is complete.
// Returns a malformed `sequence_set` unchanged.
Bytes vary_aspect_ratio(ByteView sequence_set);

}  // namespace ridgeline
