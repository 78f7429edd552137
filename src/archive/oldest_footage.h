#pragma once

#include "archive/extent_index.h"

namespace ridgeline::archive {

// Finds when the oldest block of the oldest chunk file was stored. The index has only each file's newest time.
class OldestFootage {
 public:
  explicit OldestFootage(DataFiles& files) : files_(files) {}

  // Reads one directory of `file`. Returns whether any remain.
  bool run_step(const std::optional<ChunkFile>& file) {
    if (!file || !files_.has_file(file->number)) {
      if (!file) time_.reset();
      return false;
    }
    try {
      return scan_next_record(*file);
    } catch (const std::system_error&) {
      // The estimate suffices. Reads and the scrub report the error.
      scanner_.reset();
      return false;
    }
  }

  [[nodiscard]] std::optional<StorageTime> get_time() const { return time_; }

 private:
  bool scan_next_record(const ChunkFile& file) {
    if (std::exchange(file_number_, file.number) != file.number) {
      time_ = file.newest_stored_at;
      scanner_ = files_.make_scanner(file.number);
    }
    if (!scanner_ || scanner_->is_finished()) return false;
    Record record = scanner_->scan_next().value_or(Record{});
    files_.convert_times(file.number, record);
    for (const RecordEntry& entry : record.entries) time_ = std::min(time_.value_or(entry.stored_at), entry.stored_at);
    return true;
  }

  DataFiles& files_;
  FileNumber file_number_ = 0;
  std::optional<RecordScanner> scanner_;
  std::optional<StorageTime> time_;
};

}  // namespace ridgeline::archive
