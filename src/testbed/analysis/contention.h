#pragma once

#include "testbed/analysis/history.h"

namespace ridgeline::analysis {

// Returns the cameras whose route may have had no capacity to spare in `window`, because a camera that shed video then
// shared a congested radio with them. If no such radio explains the shedding, or its gateway had a fault, all cameras
// of that gateway count.
std::set<CameraId> find_contending_cameras(const History& history, Period window);

}  // namespace ridgeline::analysis
