#pragma once

#include "archive/record.h"

namespace ridgeline::archive {

// The StorageTime of a file's creation, in microseconds. Unique among a node's disks, and positive.
using FileNumber = std::int64_t;

constexpr StorageTime get_creation_time(FileNumber number) { return StorageTime{Duration{number}}; }

enum class FileKind : std::uint8_t {
  // Records of all cameras, in arrival order.
  kSegment,
  // Records of one camera each, sorted. Immutable.
  kChunks,
  // A chunk file that compaction is writing.
  kPartial,
};

std::string format_file_name(FileNumber number, FileKind kind);
// Empty if `name` is not a data file. Throws ConfigError for one of another format version.
std::optional<std::pair<FileNumber, FileKind>> parse_file_name(std::string_view name);

}  // namespace ridgeline::archive
