#pragma once

#include "core/block.h"
#include "core/byte_io.h"

namespace ridgeline {

// The one encoding of a BlockHeader, embedded in sealed blocks, wired messages and archive records. Changing it
// changes the version of each of those formats.
inline constexpr std::size_t kBlockHeaderBytes = 46;

void write_block_header(ByteWriter& writer, const BlockHeader& header);
BlockHeader read_block_header(ByteReader& reader);

}  // namespace ridgeline
