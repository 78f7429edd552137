#pragma once

#include "core/block.h"
#include "core/byte_io.h"

namespace ridgeline {

// The one encoding of a BlockHeader, embedded in sealed blocks, wired messages and archive records. Changing it
// changes the version of each of those formats.
inline constexpr std::size_t kBlockHeaderBytes = 46;

void write_block_header(ByteWriter& writer, const BlockHeader& header);
BlockHeader read_block_header(ByteReader& reader);

// A block whose date may be off by over 1 s. The mark replaces skipped_count and skipped_cause, which only a live block
// after skipped ones needs, with a cause that no camera has. So every version stores it and passes it on.
inline void mark_date_as_estimated(BlockHeader& header) {
  header.skipped_count = 0;
  header.skipped_cause = GapCause::kSlowConnection;
}
inline bool has_estimated_date(const BlockHeader& header) { return header.skipped_cause == GapCause::kSlowConnection; }

}  // namespace ridgeline
