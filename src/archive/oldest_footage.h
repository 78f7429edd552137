#pragma once

#include "archive/extent_index.h"
#include "archive/file_scanner.h"

namespace ridgeline::archive {

// Finds when the oldest block of the oldest chunk file was stored. The index has only each file's newest time.
class OldestFootage {
 public:
  explicit OldestFootage(DataFiles& files) : files_(files) {}

  // Scans a part of `file`. Returns whether to call again at once.
  bool run_step(const std::optional<ChunkFile>& file) {
    if (!file) time_.reset();
    if (!file || !files_.has_file(file->number)) return false;
    if (std::exchange(file_number_, file->number) != file->number) {
      time_ = file->newest_stored_at;
      scanner_.emplace(files_, file->number);
    }
    try {
      return scanner_ && !scanner_->is_finished() && scan_records(*scanner_);
    } catch (const std::system_error&) {
      // The estimate suffices. Reads and the scrub report the error.
      scanner_.reset();
      return false;
    }
  }

  [[nodiscard]] std::optional<StorageTime> get_time() const { return time_; }

 private:
  bool scan_records(FileScanner& scanner) {
    const std::optional<std::vector<Record>> records = scanner.scan_records();
    if (!records) return false;
    for (const Record& record : *records) {
      for (const RecordEntry& entry : record.entries)
        time_ = std::min(time_.value_or(entry.stored_at), entry.stored_at);
    }
    return true;
  }

  DataFiles& files_;
  FileNumber file_number_ = 0;
  std::optional<FileScanner> scanner_;
  std::optional<StorageTime> time_;
};

}  // namespace ridgeline::archive
