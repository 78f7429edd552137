#pragma once

#include <sqlite3.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <functional>

namespace ridgeline::archive {

// Makes SQLite's system calls fail. The index is a real file, which the faults of a simulated disk do not reach.
class IndexFaults {
 public:
  IndexFaults() {
    instance_ = this;
    for (const char* name : {"pwrite", "pwrite64"})
      replace_call(name, reinterpret_cast<sqlite3_syscall_ptr>(&write_bytes));
    for (const char* name : {"pread", "pread64"})
      replace_call(name, reinterpret_cast<sqlite3_syscall_ptr>(&read_bytes));
  }
  IndexFaults(const IndexFaults&) = delete;
  IndexFaults& operator=(const IndexFaults&) = delete;
  ~IndexFaults() { replace_call(nullptr, nullptr); }

  // While it returns true, no file can grow.
  std::function<bool()> is_disk_full = [] { return false; };
  bool is_unreadable = false;
  bool is_unwritable = false;

 private:
  static void replace_call(const char* name, sqlite3_syscall_ptr function) {
    sqlite3_vfs* vfs = sqlite3_vfs_find("unix");
    vfs->xSetSystemCall(vfs, name, function);
  }

  static ssize_t write_bytes(int file, const void* bytes, std::size_t size_bytes, off_t offset) {
    if (instance_->is_unwritable) {
      errno = EIO;
      return -1;
    }
    struct stat status {};
    ::fstat(file, &status);
    if (offset + static_cast<off_t>(size_bytes) <= status.st_size || !instance_->is_disk_full()) {
      return ::pwrite(file, bytes, size_bytes, offset);
    }
    errno = ENOSPC;
    return -1;
  }

  static ssize_t read_bytes(int file, void* bytes, std::size_t size_bytes, off_t offset) {
    if (!instance_->is_unreadable) return ::pread(file, bytes, size_bytes, offset);
    errno = EIO;
    return -1;
  }

  static inline IndexFaults* instance_ = nullptr;
};

}  // namespace ridgeline::archive
