#pragma once

#include <sqlite3.h>

#include <array>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "core/random.h"

namespace ridgeline::archive {

// Records the writes and syncs of the SQLite files that are opened while it exists, which must be closed first.
class IndexWriteLog {
 public:
  // The database and its write-ahead log.
  using Contents = std::array<std::string, 2>;

  IndexWriteLog() {
    instance_ = this;
    vfs_->xOpen = open_file;
  }
  IndexWriteLog(const IndexWriteLog&) = delete;
  IndexWriteLog& operator=(const IndexWriteLog&) = delete;
  ~IndexWriteLog() { vfs_->xOpen = base_open_; }

  struct Operation {
    bool is_log = false;
    std::size_t offset = 0;
    // Empty for a sync.
    std::string bytes;
  };
  std::vector<Operation> operations;

  // The files after a power loss that follows `operations`, and keeps each unsynced write with `survival_ratio`.
  static Contents apply_operations(Contents contents, std::span<const Operation> operations, double survival_ratio,
                                   Random& random) {
    std::array<std::size_t, 2> synced_counts{};
    for (std::size_t index = 0; index < operations.size(); ++index) {
      if (operations[index].bytes.empty()) synced_counts.at(operations[index].is_log ? 1 : 0) = index;
    }
    for (std::size_t index = 0; index < operations.size(); ++index) {
      const auto& [is_log, offset, bytes] = operations[index];
      if (index > synced_counts.at(is_log ? 1 : 0) && !random.draw_bernoulli(survival_ratio)) continue;
      std::string& content = contents.at(is_log ? 1 : 0);
      content.resize(std::max(content.size(), offset + bytes.size()));
      content.replace(offset, bytes.size(), bytes);
    }
    return contents;
  }

 private:
  template <bool kIsLog>
  static void wrap_methods(sqlite3_file* file) {
    static const sqlite3_io_methods* base = nullptr;
    static sqlite3_io_methods methods;
    base = std::exchange(file->pMethods, &methods);
    methods = *base;
    methods.xWrite = [](sqlite3_file* target, const void* bytes, int size_bytes, sqlite3_int64 offset) {
      instance_->operations.push_back(
          {kIsLog, static_cast<std::size_t>(offset), std::string(static_cast<const char*>(bytes), size_bytes)});
      return base->xWrite(target, bytes, size_bytes, offset);
    };
    methods.xSync = [](sqlite3_file* /*target*/, int /*flags*/) {
      instance_->operations.push_back({kIsLog});
      return SQLITE_OK;
    };
  }

  static int open_file(sqlite3_vfs* vfs, const char* name, sqlite3_file* file, int flags, int* output_flags) {
    const int result = instance_->base_open_(vfs, name, file, flags, output_flags);
    if (result == SQLITE_OK && (flags & SQLITE_OPEN_MAIN_DB) != 0) wrap_methods<false>(file);
    if (result == SQLITE_OK && (flags & SQLITE_OPEN_WAL) != 0) wrap_methods<true>(file);
    return result;
  }

  sqlite3_vfs* vfs_ = sqlite3_vfs_find("unix");
  decltype(sqlite3_vfs::xOpen) base_open_ = vfs_->xOpen;
  static inline IndexWriteLog* instance_ = nullptr;
};

}  // namespace ridgeline::archive
