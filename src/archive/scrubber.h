#pragma once

#include "archive/block_store.h"

namespace ridgeline::archive {

// Reads every chunk file once per period, so that damage is found while the other copies still exist. Each file has a
// fixed phase in a cycle of the storage clock, so neither new files nor restarts postpone it.
class Scrubber {
 public:
  Scrubber(DataFiles& files, ExtentIndex& index, BlockStore& store, Duration period, StorageTime now);

  // Does a step if one is due. Returns when the next one is.
  StorageTime poll(StorageTime now);
  [[nodiscard]] std::uint64_t get_verified_bytes() const { return verified_bytes_; }

 private:
  // When a file is due, and its number.
  using Turn = std::pair<StorageTime, FileNumber>;

  // The first after `turn_`.
  [[nodiscard]] Turn find_next_turn() const;
  // Returns the number of bytes read, or nothing at the end of the file.
  std::optional<std::size_t> verify_next_block();

  DataFiles& files_;
  ExtentIndex& index_;
  BlockStore& store_;
  Duration cycle_;
  Turn turn_;
  // In the file of `turn_`; empty after its end.
  std::optional<BlockKey> next_key_;
  StorageTime next_step_time_;
  std::uint64_t verified_bytes_ = 0;
};

}  // namespace ridgeline::archive
