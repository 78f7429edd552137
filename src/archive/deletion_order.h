#pragma once

#include "archive/extent_index.h"

namespace ridgeline::archive {

// The file to delete first for lack of space: `oldest`, unless another one has earlier footage. Ages exclude a node's
// downtime, so its footage from before an outage seems younger than what it has copied from its peers since.
// Late backfill does not precede `oldest` until half of `capacity_bytes` has arrived after it.
ChunkFile find_earliest_file(ExtentIndex& index, const ChunkFile& oldest, std::uint64_t capacity_bytes);

}  // namespace ridgeline::archive
