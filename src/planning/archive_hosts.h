// Which archive rows of a site list run on one host.
#pragma once

#include "archive/placement.h"
#include "planning/plan.h"

namespace ridgeline {

struct ArchiveHosts {
  // Rows with the same IP address or the same `host` share one.
  archive::HostMap stated;
  // As `stated`, unless the list has neither column. Rows at one position are then presumed to share a host, provided
  // that the positions suffice for all replicas.
  archive::HostMap presumed;
  // A trial on one machine.
  bool is_loopback = false;
};

// Requires the permanent IDs in `plan`. Throws ConfigError.
ArchiveHosts find_archive_hosts(const Plan& plan);

// Requires an archive row. Throws ConfigError if it has no coordinates.
GeographicPosition read_archive_position(const PlannedSite& site);

}  // namespace ridgeline
