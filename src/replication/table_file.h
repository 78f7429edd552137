// A ReplicatedTable on disk: a log of checksummed TableUpdates. The functions block, and run on any thread.
#pragma once

#include "core/file_system.h"
#include "replication/table_record.h"

namespace ridgeline {

inline constexpr const char* kTableFileName = "table";

struct TableFile {
  std::vector<TableRecord> records;
  // False if the file is absent, unreadable, torn or damaged. It must then be replaced before an append.
  bool is_intact = false;
};

struct TableWrite {
  std::vector<TableRecordPointer> records;
  // Otherwise the records are appended.
  bool replaces_file = false;
};

// Returns the records before the first damage. Throws ConfigError if the file has another format version.
TableFile read_table_file(FileSystem& file_system);
// Returns true once `write` is durable, or false after an I/O error.
bool write_table_file(FileSystem& file_system, const TableWrite& write);

}  // namespace ridgeline
