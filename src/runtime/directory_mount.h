#pragma once

#include <sys/types.h>

#include <atomic>
#include <filesystem>
#include <memory>
#include <mutex>

#include "runtime/file_descriptor.h"

namespace ridgeline {

// Follows the directory at one path while its disk is unmounted and mounted again. Thread-safe.
class DirectoryMount {
 public:
  DirectoryMount(std::filesystem::path path, bool is_locked) : path_(std::move(path)), is_locked_(is_locked) {}

  // Throws like lock_directory().
  void create_directory();
  // Opens the directory again if the path leads to another one. Throws EIO if the path is absent, or was a mount point
  // and is none now.
  std::shared_ptr<const FileDescriptor> get_descriptor();
  // Counts the directories that the path has ceased to lead to.
  [[nodiscard]] std::uint64_t get_generation() const { return generation_; }

 private:
  [[nodiscard]] bool is_mount_point(dev_t device) const;
  void adopt_descriptor(FileDescriptor descriptor);

  std::filesystem::path path_;
  bool is_locked_;
  std::mutex mutex_;
  std::shared_ptr<const FileDescriptor> descriptor_;
  std::pair<dev_t, ino_t> identity_;
  bool was_mount_point_ = false;
  std::atomic<std::uint64_t> generation_ = 0;
};

}  // namespace ridgeline
