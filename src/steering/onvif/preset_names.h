#pragma once

#include <pugixml.hpp>

#include "steering/ptz_device.h"

namespace ridgeline {

// The result of kListPresets for a GetPresetsResponse. ONVIF identifies a preset by its token, and Ridgeline by its
// name, so each gets a unique name that the API accepts.
PtzResult name_presets(pugi::xml_node response);

}  // namespace ridgeline
