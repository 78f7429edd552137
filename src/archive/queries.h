// Answers to the requests for metadata. Each does a bounded amount of work and says where it stopped.
#pragma once

#include "archive/placement.h"
#include "archive/storage.h"

namespace ridgeline::archive {

// These two leave `coverage` to the caller. The first throws ReadPending.
ListReply list_blocks(Storage& storage, const ListRequest& request);
TimelineReply list_footage(Storage& storage, const TimelineRequest& request);
// For the times that `reply` covers.
EstimateNotice list_estimates(Storage& storage, const TimelineRequest& request, const TimelineReply& reply);
InventoryReply list_inventory(Storage& storage, MonotonicTime now, const InventoryRequest& request, ArchiveId requester,
                              const Placement& placement);

}  // namespace ridgeline::archive
