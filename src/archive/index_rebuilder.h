#pragma once

#include <deque>

#include "archive/extent_index.h"

namespace ridgeline::archive {

// Makes the index agree with the chunk files on the disk, in bounded steps.
class IndexRebuilder {
 public:
  // Removes partial files, drops the rows of absent files, and queues the files that the index does not list.
  IndexRebuilder(DataFiles& files, ExtentIndex& index);

  [[nodiscard]] std::size_t get_remaining_file_count() const { return unindexed_files_.size(); }
  [[nodiscard]] bool has_work() const { return !unindexed_files_.empty(); }
  // Requires has_work(). May be called again after it has thrown.
  void run_step();

 private:
  DataFiles& files_;
  ExtentIndex& index_;
  std::deque<FileNumber> unindexed_files_;
  // The state of the first unindexed file.
  std::optional<RecordScanner> scanner_;
  std::vector<Extent> extents_;
  std::uint64_t record_bytes_ = 0;
  StorageTime newest_stored_at_;
};

}  // namespace ridgeline::archive
