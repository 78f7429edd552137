#pragma once

#include <limits>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "core/bytes.h"

namespace ridgeline {

// A file whose bytes are each written once. Every method blocks, and throws std::system_error on an I/O error.
class File {
 public:
  virtual ~File() = default;

  // After an error, any prefix of `pieces` may have been appended.
  virtual void append(std::span<const SharedBytes> pieces) = 0;
  // Appends `size_bytes` zeros and reserves disk space for them. After an error, any number may have been appended.
  virtual void allocate(std::uint64_t size_bytes) = 0;
  // Requires a range that allocate() added and that is still unwritten. After an error, any part may have been written.
  virtual void write_at(std::uint64_t offset, std::span<const SharedBytes> pieces) = 0;
  // Returns fewer than `size_bytes` only at the end of the file.
  virtual SharedBytes read(std::uint64_t offset, std::size_t size_bytes) = 0;
  // Makes all written bytes durable. After an error, the bytes since the last successful call may be lost.
  virtual void sync() = 0;
  [[nodiscard]] virtual std::uint64_t get_size() const = 0;
  // Frees the disk space of a range, which then reads as zeros. Needs no free space. Returns false, and changes
  // nothing, if the file system lacks the operation or the file has another hard link.
  virtual bool punch_hole(std::uint64_t /*offset*/, std::uint64_t /*size_bytes*/) { return false; }

  // Makes large writes wait for the disk, and skip the page cache. Suits bytes that are synced at once.
  // Only a hint, so it never fails.
  virtual void set_direct_writes(bool /*is_enabled*/) {}
  // Drops the synced pages below `end_offset` from the page cache. Only a hint, so it never fails.
  virtual void evict_pages(std::uint64_t /*end_offset*/) {}
  // Announces reads of a range, so that the disk transfers it in one request, and nothing beyond it. Only a hint.
  virtual void prefetch_range(std::uint64_t /*offset*/, std::uint64_t /*size_bytes*/) {}
};

// A node's data directory. Every method blocks, and throws std::system_error on an I/O error.
class FileSystem {
 public:
  virtual ~FileSystem() = default;

  // Creates the file if it does not exist.
  virtual std::unique_ptr<File> open_file(const std::string& name) = 0;
  // For reading. Throws ENOENT if the file does not exist.
  virtual std::unique_ptr<File> open_existing_file(const std::string& name);
  // Sorted by name.
  virtual std::vector<std::string> list_files() = 0;
  // Replaces `new_name` atomically.
  virtual void rename_file(const std::string& old_name, const std::string& new_name) = 0;
  virtual void remove_file(const std::string& name) = 0;
  // Makes creations, renames and removals durable.
  virtual void sync_directory() = 0;
  // The space that this process can still use.
  virtual std::uint64_t get_free_bytes() { return std::numeric_limits<std::int64_t>::max(); }
  // Changes when another method finds that the directory has been unmounted or mounted again. Open files and earlier
  // listings are then those of another file system. Does not block.
  [[nodiscard]] virtual std::uint64_t get_mount_generation() const { return 0; }
};

}  // namespace ridgeline
