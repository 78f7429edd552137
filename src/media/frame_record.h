// Block::media is a concatenation of self-delimiting frame records, so a block can be sent while it fills.
// docs/disk-format.md has the byte layout.
#pragma once

#include <optional>
#include <vector>

#include "media/video_source.h"

namespace ridgeline {

// Requires decode_ticks in [0, 2^48) and presentation_ticks - decode_ticks in the range of int32_t.
void append_frame_record(const VideoFrame& frame, Bytes& media);

// The frames share `media`'s storage. Empty if `media` is malformed.
std::optional<std::vector<VideoFrame>> parse_frame_records(const SharedBytes& media);
// Returns the first frame of `media`. Throws MediaError unless `media` is well formed and starts with a keyframe.
VideoFrame parse_leading_keyframe(const SharedBytes& media);

}  // namespace ridgeline
