#pragma once

#include "archive/data_files.h"

namespace ridgeline::archive {

// Reads the directories of a file's records, in steps on its disk's queue.
class FileScanner {
 public:
  FileScanner(DataFiles& files, FileNumber number) : files_(&files), number_(number) {}

  // Starts or completes a step, and returns the records that it has found, with their times converted. Empty while the
  // step runs. Skips unreadable bytes after DataFiles::require_persistent_errors(), and may be called again if that has
  // thrown. Requires !is_finished() and DataFiles::has_file().
  std::optional<std::vector<Record>> scan_records();
  [[nodiscard]] bool is_finished() const { return file_size_ && offset_ >= *file_size_; }
  [[nodiscard]] FileNumber get_number() const { return number_; }
  // Includes holes. Requires is_finished().
  [[nodiscard]] std::uint64_t get_file_size() const { return file_size_.value(); }

 private:
  struct Step {
    std::vector<Record> records;
    std::uint64_t file_size = 0;
    std::uint64_t end_offset = 0;
    bool has_error = false;
  };

  static Step run_step(FileReader& reader, std::uint64_t offset);

  DataFiles* files_;
  FileNumber number_;
  std::uint64_t offset_ = 0;
  std::optional<std::uint64_t> file_size_;
  DiskTaskPointer<Step> step_;
};

}  // namespace ridgeline::archive
