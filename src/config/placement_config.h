// The [placement] table of a wired node's file, and of the registry.
#pragma once

#include "archive/placement.h"
#include "config/config_fields.h"

namespace ridgeline {

// The table omits `retired_nodes`, which follow from `wired.retired` or the registry's removed sites.
archive::PlacementConfig read_placement(const TomlTable& root);
// Adds nothing for the default placement.
void add_placement(const archive::PlacementConfig& placement, toml::table& root);

}  // namespace ridgeline
