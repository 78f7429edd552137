#pragma once

#include <algorithm>
#include <system_error>

#include "core/file_system.h"

namespace ridgeline {

// Passes calls on to another file system, and counts them.
class FaultyFileSystem final : public FileSystem {
 public:
  explicit FaultyFileSystem(FileSystem& target) : target_(target) {}

  std::unique_ptr<File> open_file(const std::string& name) override {
    const bool exists = std::ranges::binary_search(target_.list_files(), name);
    fail_if(exists ? is_unreadable : is_read_only);
    return target_.open_file(name);
  }
  std::vector<std::string> list_files() override {
    fail_if(is_unreadable);
    return target_.list_files();
  }
  void rename_file(const std::string& old_name, const std::string& new_name) override {
    fail_if(is_read_only);
    target_.rename_file(old_name, new_name);
  }
  void remove_file(const std::string& name) override {
    fail_if(is_read_only);
    target_.remove_file(name);
  }
  void sync_directory() override {
    fail_if(is_read_only);
    ++directory_sync_count;
    target_.sync_directory();
  }

  // The directory cannot be changed.
  bool is_read_only = false;
  // The directory cannot be listed, and no existing file can be opened.
  bool is_unreadable = false;
  int call_count = 0;
  std::uint32_t directory_sync_count = 0;

 private:
  void fail_if(bool has_fault) {
    ++call_count;
    if (has_fault) throw std::system_error(std::make_error_code(std::errc::io_error));
  }

  FileSystem& target_;
};

}  // namespace ridgeline
