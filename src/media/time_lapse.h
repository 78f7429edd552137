#pragma once

#include "core/block.h"

namespace ridgeline {

inline constexpr Duration kTimeLapseFrameDuration = 100ms;

// Returns the keyframe of `keyframe_block` alone, timed as frame `frame_index` of a time-lapse. Throws MediaError.
Block make_time_lapse_block(const Block& keyframe_block, std::int64_t frame_index);

}  // namespace ridgeline
