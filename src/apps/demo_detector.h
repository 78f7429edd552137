#pragma once

#include <map>
#include <thread>

#include "client/websocket/endpoints.h"
#include "core/ids.h"
#include "core/units.h"

namespace ridgeline {

// Stands in for a detector in the demo. It analyzes no picture, but knows where the panorama cameras draw their smoke,
// and posts that as simulated detections. `positions` are the cameras'.
std::jthread start_demo_detector(Endpoints endpoints, std::map<CameraId, Position> positions);

}  // namespace ridgeline
