#pragma once

#include "archive/block_store.h"

namespace ridgeline::archive {

// Finds the estimated dates in the files that an index of version 3 or earlier listed, newest file first.
class EstimateScanner {
 public:
  EstimateScanner(ExtentIndex& index, BlockStore& store) : index_(index), store_(store) {}

  // Reads at most one directory. Returns when to call again.
  StorageTime poll(StorageTime now);

 private:
  static constexpr FileNumber kEndFileNumber = std::numeric_limits<FileNumber>::max();

  ExtentIndex& index_;
  BlockStore& store_;
  // The current file, or the last one if `next_key_` is empty.
  FileNumber file_ = kEndFileNumber;
  std::optional<BlockKey> next_key_;
  bool has_read_error_ = false;
  StorageTime next_step_time_ = StorageTime::min();
};

}  // namespace ridgeline::archive
