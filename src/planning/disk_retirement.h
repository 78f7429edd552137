// A block's three copies may be on the same disk of each node, so a disk is retired on one node at a time.
#pragma once

#include "planning/pending_actions.h"
#include "planning/plan.h"

namespace ridgeline {

// `archive.disks`, without the site's `archive.retired_disks`.
std::vector<std::string> list_site_disks(const PlanSettings& settings, const PlannedSite& site);

// Throws ConfigError if `archive.retired_disks` names no archive node, or if a node would lose a disk of its file in
// `nodes_directory` while another one loses one too or is not reconciled. Returns a warning if one does lose a disk.
std::optional<std::string> check_disk_retirement(const Plan& plan, const std::filesystem::path& nodes_directory,
                                                 const PendingActions& pending_actions,
                                                 const std::function<ReconciledDisks()>& fetch_reconciled_disks);

}  // namespace ridgeline
