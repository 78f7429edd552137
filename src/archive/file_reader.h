#pragma once

#include <atomic>
#include <system_error>

#include "archive/record.h"
#include "core/file_system.h"

namespace ridgeline::archive {

// Whether `error` reports a bad sector, checksum or inode, and not a lack of resources or permissions.
bool is_damage_error(const std::system_error& error);

// Reads one data file, on any thread. Bytes that remain unreadable after a few attempts are empty, and set
// has_error(). Other I/O errors throw std::system_error.
class FileReader {
 public:
  using ErrorCounter = std::shared_ptr<std::atomic<std::uint64_t>>;

  // Counts each failed attempt in `error_count`, unless that is null.
  FileReader(FileSystem& file_system, const std::string& name, ErrorCounter error_count = nullptr);

  SharedBytes read_bytes(std::uint64_t offset, std::size_t size_bytes);
  // The result refers to this object.
  ReadFunction make_read_function() { return std::bind_front(&FileReader::read_bytes, this); }
  void prefetch_range(std::uint64_t offset, std::uint64_t size_bytes);
  [[nodiscard]] std::uint64_t get_size() const { return size_bytes_; }
  [[nodiscard]] bool has_error() const { return has_error_; }
  void clear_error() { has_error_ = false; }

 private:
  void try_access(const std::function<void()>& access);

  ErrorCounter error_count_;
  std::unique_ptr<File> file_;
  std::uint64_t size_bytes_ = 0;
  bool has_error_ = false;
};

}  // namespace ridgeline::archive
