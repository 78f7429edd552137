// The keyframes of an extent, as the index stores them. docs/disk-format.md has the layout.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "wire/archive_messages.h"

namespace ridgeline::archive {

// Requires ascending numbers from `first_number` on. Empty if the list would be too long for a row of the index.
std::optional<Bytes> encode_keyframes(std::span<const ListedBlock> keyframes, BlockNumber first_number,
                                      UtcTime first_utc);
// Each has the mean media size. Empty if `bytes` is malformed.
std::optional<std::vector<ListedBlock>> parse_keyframes(ByteView bytes, BlockNumber first_number, UtcTime first_utc);

}  // namespace ridgeline::archive
