// Answers to the requests for metadata. Each does a bounded amount of work and says where it stopped.
#pragma once

#include "archive/placement.h"
#include "archive/storage.h"

namespace ridgeline::archive {

// Leaves `coverage` to the caller. Throws ReadPending.
ListReply list_blocks(Storage& storage, const ListRequest& request);

InventoryReply list_inventory(Storage& storage, MonotonicTime now, const InventoryRequest& request, ArchiveId requester,
                              const Placement& placement);

}  // namespace ridgeline::archive
