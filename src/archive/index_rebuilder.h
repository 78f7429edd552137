#pragma once

#include <deque>

#include "archive/extent_index.h"
#include "archive/file_scanner.h"

namespace ridgeline::archive {

// Makes the index agree with the chunk files on the disks, in bounded steps: at a boot, and when a footage disk goes
// online or offline. It indexes the files that the index lacks, and drops the rows of absent ones.
class IndexRebuilder {
 public:
  // Also removes partial files.
  IndexRebuilder(DataFiles& files, ExtentIndex& index);

  [[nodiscard]] std::size_t get_remaining_file_count() const { return unindexed_files_.size() + scans_.size(); }
  [[nodiscard]] bool has_work() const {
    return get_remaining_file_count() > 0 || !absent_files_.empty() ||
           disk_change_count_ != files_.get_disk_change_count();
  }
  // Returns whether to call again at once. May be called again after it has thrown.
  bool run_step();
  // Whether rows of absent files have been dropped since the last call.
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
  // Returns whether it has advanced.
  static bool advance_scan(Scan& scan);
  void index_file(const Scan& scan);

  DataFiles& files_;
  ExtentIndex& index_;
  std::uint64_t disk_change_count_ = 0;
  // Files are indexed in ascending order, since a later copy of a block replaces a damaged one.
  std::deque<Scan> scans_;
  std::deque<FileNumber> unindexed_files_;
  // In descending order.
  std::vector<FileNumber> absent_files_;
  // Since when there have been any.
  MonotonicTime absence_time_;
  bool has_lost_files_ = false;
};

}  // namespace ridgeline::archive
