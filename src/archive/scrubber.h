#pragma once

#include "archive/block_store.h"

namespace ridgeline::archive {

// Reads every chunk file of one disk once per period, so that damage is found while the other copies still exist. Each
// file has a fixed phase in a cycle of the storage clock, so neither new files nor restarts postpone it. Tasks verify
// the records, and the node reads only a suspect one itself, through the BlockStore, which handles the damage.
class Scrubber {
 public:
  Scrubber(DataFiles& files, IndexQueue& index, BlockStore& store, DiskIndex disk, Duration period, StorageTime now);

  // Starts or completes a step if one is due. Returns when to call again if no task completes.
  StorageTime poll(StorageTime now);
  [[nodiscard]] std::uint64_t get_verified_bytes() const { return verified_bytes_; }

 private:
  // When a file is due, and its number.
  using Turn = std::pair<StorageTime, FileNumber>;
  // What remains of a file.
  struct Progress {
    // Of the indexed records, in descending order.
    std::vector<std::uint64_t> record_offsets;
    // The rest of the record that is being verified, in descending order.
    std::vector<RecordEntry> entries;
    std::uint64_t record_offset = 0;
    // These describe the last step, which ends at a suspect record.
    std::size_t step_bytes = 0;
    bool is_record_suspect = false;
    bool has_read_error = false;

    [[nodiscard]] bool is_finished() const { return record_offsets.empty() && entries.empty(); }
  };

  static Progress run_step(FileReader& reader, Progress progress);
  // The first after `turn_`.
  [[nodiscard]] Turn find_next_turn() const;
  // Returns false if no file is due.
  bool start_turn(StorageTime now);
  void complete_step();
  // Throws ReadPending.
  void check_suspect_block();

  DataFiles& files_;
  IndexQueue& index_;
  BlockStore& store_;
  DiskIndex disk_;
  Duration cycle_;
  Turn turn_;
  // These three concern the file of `turn_`.
  Progress progress_;
  DiskTaskPointer<Progress> step_;
  std::vector<CameraRange> suspect_ranges_;
  ReadWaiter waiter_;
  StorageTime step_start_time_;
  StorageTime next_step_time_;
  std::uint64_t verified_bytes_ = 0;
};

}  // namespace ridgeline::archive
