#pragma once

#include "planning/pending_actions.h"
#include "planning/registry.h"

namespace ridgeline {

// Applies `changes.retiring_labels`, and keeps each camera's replicas on different hosts. Places cameras near their
// archive nodes: in a new installation whose archive nodes have coordinates, or if `changes.places_cameras`. That, or
// an added archive node, also balances the placed cameras. Requires the permanent IDs in `plan`. `previous_counts`
// counts the registry's entries before this run. Returns warnings. Throws ConfigError.
std::vector<std::string> update_placement(Registry& registry, const Plan& plan, const RegistryChanges& changes,
                                          const std::map<Role, std::uint32_t>& previous_counts);

// update_placement() checks one step from `previous`. This throws ConfigError if `registry` adds an archive
// node while the running installation may not have taken an earlier step.
void check_archive_steps_applied(const Registry& previous, const Registry& registry,
                                 const PendingActions& pending_actions);

}  // namespace ridgeline
