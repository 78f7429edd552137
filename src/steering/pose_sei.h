// The pose travels inside the video as an SEI message, which decoders ignore. So it reaches viewers, the archive and
// exports with its frames, and no format changes. docs/steering.md has the layout.
#pragma once

#include <functional>
#include <memory>

#include "media/video_source.h"
#include "steering/pose.h"

namespace ridgeline {

using PoseLookup = std::function<std::optional<Pose>(MonotonicTime capture_time)>;

// Adds the pose to each H.264 or H.265 keyframe of `source`, and to each frame at which it changes.
std::unique_ptr<VideoSource> add_pose_sei(std::unique_ptr<VideoSource> source, PoseLookup find_pose);
// The JSON text of the frame's pose, which is "null" for an unknown one. Empty if the frame has no such message.
std::string find_pose_text(const VideoFrame& frame);

}  // namespace ridgeline
