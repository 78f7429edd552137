// The periods in which cameras were in reserve mode, which explain gaps in their timelines. Each is a shared record.
#pragma once

#include "gateway/http/fleet_monitor.h"
#include "gateway/http/server_state.h"

namespace ridgeline {

// Opens and closes the periods that `reading` shows to have started or ended.
Task<> record_reserve_periods(ServerState& server, const FleetReading& reading);
// The parts of `range` that lie in a period of `camera` and outside `footage`, which is sorted and disjoint.
std::vector<FootageSpan> list_reserve_gaps(const ServerState& server, CameraId camera, FootageSpan range,
                                           const std::vector<FootageSpan>& footage);

}  // namespace ridgeline
