#pragma once

#include "archive/data_files.h"

namespace ridgeline::archive {

// Reads the index file from start to end, into the page cache. Queries would otherwise block the node for a
// seek per page.
class IndexPreloader {
 public:
  IndexPreloader(DiskSet& disks, const std::string& index_path);

  // Starts or completes a step.
  void poll();
  [[nodiscard]] bool is_finished() const { return is_finished_; }

 private:
  DiskSet& disks_;
  std::string file_name_;
  std::uint64_t offset_ = 0;
  // Gives whether the file continues.
  DiskTaskPointer<bool> step_;
  bool is_finished_;
};

}  // namespace ridgeline::archive
