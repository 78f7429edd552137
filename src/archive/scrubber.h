#pragma once

#include "archive/block_store.h"

namespace ridgeline::archive {

// Reads every chunk file once per period, so that damage is found while the other copies still exist.
class Scrubber {
 public:
  // Starts at a file chosen by `seed`, so that frequent restarts leave no file unchecked.
  Scrubber(DataFiles& files, ExtentIndex& index, BlockStore& store, Duration period, StorageTime now,
           std::uint64_t seed);

  // Does a step if one is due. Returns when the next one is.
  StorageTime poll(StorageTime now);
  [[nodiscard]] std::uint64_t get_verified_bytes() const { return verified_bytes_; }

 private:
  [[nodiscard]] StorageTime get_deadline() const;
  // Returns the number of bytes read, or nothing at the end of the file.
  std::optional<std::size_t> verify_next_block();

  DataFiles& files_;
  ExtentIndex& index_;
  BlockStore& store_;
  Duration period_;
  FileNumber file_ = 0;
  BlockKey next_key_;
  StorageTime last_step_time_;
  std::size_t last_step_bytes_;
  std::uint64_t verified_bytes_ = 0;
};

}  // namespace ridgeline::archive
