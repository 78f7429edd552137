// The ledger has one line, "CAMERA BLOCK_NUMBER", for each block that the archive has confirmed as saved.
#pragma once

#include <filesystem>
#include <map>
#include <set>

#include "wire/archive_messages.h"

namespace ridgeline::archive {

inline constexpr Duration kTestBlockDuration = 100ms;
inline constexpr std::size_t kMeanTestBlockBytes = 40'000;

// The header and the incompressible media depend only on `key`.
Block make_test_block(BlockKey key);

std::string format_ledger_line(BlockKey key);
// Throws ConfigError if the file is absent, malformed or empty.
std::map<CameraId, std::set<BlockNumber>> read_ledger(const std::filesystem::path& path);

}  // namespace ridgeline::archive
