// Block::media is a concatenation of self-delimiting frame records, so a block can be sent while it fills.
#pragma once

#include <optional>
#include <vector>

#include "media/video_source.h"

namespace ridgeline {

void append_frame_record(const VideoFrame& frame, Bytes& media);

// The frames share `media`'s storage. Empty if `media` is malformed.
std::optional<std::vector<VideoFrame>> parse_frame_records(const SharedBytes& media);

}  // namespace ridgeline
