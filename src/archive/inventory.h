#pragma once

#include "archive/placement.h"
#include "archive/storage.h"

namespace ridgeline::archive {

// Does a bounded amount of work, and says where it stopped.
InventoryReply list_inventory(Storage& storage, MonotonicTime now, const InventoryRequest& request, ArchiveId requester,
                              const Placement& placement);

}  // namespace ridgeline::archive
