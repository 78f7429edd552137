#pragma once

#include <functional>

#include "incidents/incident_index.h"

namespace ridgeline {

using PositionLookup = std::function<std::optional<GeographicPosition>(CameraId camera)>;

// The orders of each camera in `patrols`. A camera stays on its newest confirmed incident, or for a while on an alarm.
std::map<CameraId, PatrolOrders> make_patrol_orders(const std::vector<CameraPatrol>& patrols,
                                                    std::vector<IncidentPointer> incidents,
                                                    const PositionLookup& find_position, UtcTime now);

}  // namespace ridgeline
