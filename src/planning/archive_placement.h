#pragma once

#include "planning/registry.h"

namespace ridgeline {

// Applies `changes.retiring_labels`, and places cameras near their archive nodes: in a new installation whose archive
// nodes have coordinates, or if `changes.places_cameras`. That, or an added archive node, also balances the placed
// cameras. Requires the permanent IDs in `plan`. Throws ConfigError.
void update_placement(Registry& registry, const Plan& plan, const RegistryChanges& changes, bool is_new_installation,
                      std::uint32_t previous_archive_count);

}  // namespace ridgeline
