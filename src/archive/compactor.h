#pragma once

#include "archive/block_store.h"

namespace ridgeline::archive {

// Rewrites sealed segments as chunk files, in bounded steps. A segment is removed only after its blocks are durable in
// published and indexed chunk files.
class Compactor {
 public:
  // Blocks whose ages differ by more than `max_age_spread` go to different files, so that old footage copied from a
  // peer does not stay as long as the live footage that arrived with it.
  Compactor(DataFiles& files, SegmentLog& log, ExtentIndex& index, BlockStore& store, Duration max_age_spread)
      : files_(files), log_(log), index_(index), store_(store), max_age_spread_(max_age_spread) {}

  [[nodiscard]] bool has_work() const { return !log_.get_sealed_segments().empty(); }
  // Copies about `budget_bytes`. Requires has_work(). May be called again after it has thrown.
  void run_step(StorageTime now, std::size_t budget_bytes);
  [[nodiscard]] std::uint64_t get_written_bytes() const { return written_bytes_; }

 private:
  // The writing of one chunk file.
  struct Job {
    ChunkFile file;
    std::vector<StoredBlock> blocks;
    std::size_t copied_count = 0;
    // The record being copied, and how many of its entries are done.
    Record record;
    std::size_t record_position = 0;
    std::vector<SharedBytes> unwritten_pieces;
    std::vector<Extent> extents;
  };

  void start_job(StorageTime now);
  void start_record();
  void copy_next_block();
  void finish_job();

  DataFiles& files_;
  SegmentLog& log_;
  ExtentIndex& index_;
  BlockStore& store_;
  Duration max_age_spread_;
  std::optional<Job> job_;
  // The output of the current or of an abandoned job.
  std::optional<FileNumber> unfinished_file_;
  std::uint64_t written_bytes_ = 0;
};

}  // namespace ridgeline::archive
