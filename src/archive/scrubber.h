#pragma once

#include "archive/block_store.h"

namespace ridgeline::archive {

// Reads every chunk file of one disk once per period, so that damage is found while the other copies still exist. Each
// file has a fixed phase in a cycle of the storage clock, so neither new files nor restarts postpone it.
class Scrubber {
 public:
  Scrubber(DataFiles& files, ExtentIndex& index, BlockStore& store, DiskIndex disk, Duration period, StorageTime now);

  // Does a step if one is due. Returns when the next one is.
  StorageTime poll(StorageTime now);
  [[nodiscard]] std::uint64_t get_verified_bytes() const { return verified_bytes_; }

 private:
  // When a file is due, and its number.
  using Turn = std::pair<StorageTime, FileNumber>;

  // The first after `turn_`.
  [[nodiscard]] Turn find_next_turn() const;
  // Returns false if no file is due.
  bool start_turn(StorageTime now);
  // Verifies the next blocks of one extent. Returns the bytes to charge. Throws ReadPending.
  std::size_t verify_blocks();

  DataFiles& files_;
  ExtentIndex& index_;
  BlockStore& store_;
  DiskIndex disk_;
  Duration cycle_;
  Turn turn_;
  // In the file of `turn_`; empty after its end.
  std::optional<BlockKey> next_key_;
  bool is_directory_evicted_ = false;
  ReadWaiter waiter_;
  StorageTime next_step_time_;
  std::uint64_t verified_bytes_ = 0;
};

}  // namespace ridgeline::archive
