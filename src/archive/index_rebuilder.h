#pragma once

#include <deque>

#include "archive/file_scanner.h"
#include "archive/index_queue.h"

namespace ridgeline::archive {

// Makes the index agree with the chunk files on the disks, in bounded steps: at a boot, and when a footage disk goes
// online or offline. It indexes the files that the index lacks, and drops the rows of absent ones.
class IndexRebuilder {
 public:
  // Also removes partial files.
  IndexRebuilder(DataFiles& files, IndexQueue& index);

  [[nodiscard]] std::size_t get_remaining_file_count() const { return unindexed_files_.size() + scans_.size(); }
  [[nodiscard]] std::size_t get_absent_file_count() const { return absent_files_.size(); }
  // Whether the disks may have blocks that the index lacks.
  [[nodiscard]] bool has_unindexed_files() const {
    return get_remaining_file_count() > 0 || disk_change_count_ != files_.get_disk_change_count();
  }
  [[nodiscard]] bool has_work() const { return has_unindexed_files() || !absent_files_.empty(); }
  // Returns whether to call again at once. May be called again after it has thrown.
  bool run_step();
  // True once the last rows of absent files have been dropped, and at intervals before that.
  bool take_lost_files() { return std::exchange(has_lost_files_, false); }

 private:
  struct Scan {
    FileScanner scanner;
    std::vector<Extent> extents;
    std::uint64_t record_bytes = 0;
    StorageTime newest_stored_at = StorageTime::min();
  };

  void compare_files();
  [[nodiscard]] bool may_drop_absent_files() const;
  // These two return whether they have advanced.
  bool drop_absent_files();
  static bool advance_scan(Scan& scan);
  void index_file(const Scan& scan);

  DataFiles& files_;
  IndexQueue& index_;
  std::uint64_t disk_change_count_ = 0;
  // Files are indexed in ascending order, since a later copy of a block replaces a damaged one.
  std::deque<Scan> scans_;
  std::deque<FileNumber> unindexed_files_;
  // In descending order.
  std::vector<FileNumber> absent_files_;
  // Since when there have been any.
  MonotonicTime absence_time_;
  // Set while a batch of them is being dropped.
  std::optional<MonotonicTime> batch_start_time_;
  MonotonicTime next_batch_time_ = kDistantPast;
  MonotonicTime next_report_time_ = kDistantPast;
  bool has_lost_files_ = false;
};

}  // namespace ridgeline::archive
