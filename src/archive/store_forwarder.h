// Passes a block from one of its archive nodes to the next. A forwarder keeps no state and acks for no other node, so
// its failure can delay saving, but cannot make a block count as saved.
#pragma once

#include "archive/archive_links.h"
#include "wire/store_forwarding.h"

namespace ridgeline::archive {

// The nearest of `nodes` without a long queue, so that a block visits all nodes of a site before it leaves. Cameras
// are divided among nodes at the same distance. Requires a node.
ArchiveId choose_next_hop(MonotonicTime now, const ArchiveLinks& links, const ArchiveIds& nodes, CameraId camera);

// Sends `request` to one of its targets, and reports to its origin those that this node reaches slowly or not at all.
void forward_block(MonotonicTime now, ArchiveLinks& links, WiredNetwork& network, ForwardRequest request);

// An archive node's handling of `request`. Returns whether `self` must store the block.
bool accept_forwarded_block(MonotonicTime now, ArchiveLinks& links, WiredNetwork& network, ArchiveId self,
                            ForwardRequest request);

}  // namespace ridgeline::archive
