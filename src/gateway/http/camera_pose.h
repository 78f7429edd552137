// Where a camera looked when it took a picture.
#pragma once

#include "gateway/http/handlers.h"
#include "steering/pose.h"

namespace ridgeline {

Json describe_pose(const std::optional<Pose>& pose);
// The inverse. Throws a 400.
std::optional<Pose> parse_pose(const Json& pose);
// From Picture::pose_text.
std::optional<Pose> parse_pose_text(const std::string& text);
// By its site, or by its reports.
Task<bool> is_camera_steerable(Exchange& exchange);
// Empty if exchange.camera is steerable, or its site does not give its view at `time`.
Task<std::optional<Pose>> find_fixed_pose(Exchange& exchange, UtcTime time);

}  // namespace ridgeline
