#pragma once

#include <list>

#include "archive/block_store.h"
#include "archive/chunk_writer.h"

namespace ridgeline::archive {

// Rewrites sealed segments as chunk files. With footage disks, it divides a segment's cameras among a few of them, and
// writes those files side by side. In the data directory, it shares the disk with the commits, and so runs only a
// little faster than the log grows. A segment is removed only after its blocks are durable in published and indexed
// chunk files.
class Compactor {
 public:
  // Blocks whose ages differ by more than `max_age_spread` go to different files, so that old footage copied from a
  // peer does not stay as long as the live footage that arrived with it.
  Compactor(DataFiles& files, SegmentLog& log, IndexQueue& index, BlockStore& store, Duration max_age_spread)
      : files_(files), log_(log), index_(index), store_(store), max_age_spread_(max_age_spread) {}

  void handle_commit(std::size_t size_bytes);
  // Starts or completes bounded steps. Returns when to call again if no task completes. May be called again after it
  // has thrown.
  StorageTime poll(StorageTime now);

  // The files that are being written, as one.
  [[nodiscard]] std::optional<ChunkFile> get_unfinished_file() const;
  [[nodiscard]] std::uint64_t get_written_bytes() const { return written_bytes_; }

 private:
  struct Output {
    ChunkFile file;
    StorageTime start_time;
    // Empty until the first step has laid out the file. It belongs to a running step, which may outlive this object.
    std::shared_ptr<ChunkWriter> writer;
    DiskTaskPointer<std::shared_ptr<ChunkWriter>> step;
    // What the steps so far were asked to copy.
    std::uint64_t requested_bytes = 0;
    ReadWaiter waiter;
    // It remains only to remove the file.
    bool has_failed = false;
  };

  [[nodiscard]] bool has_work() const { return !log_.get_sealed_segments().empty(); }
  [[nodiscard]] std::vector<StoredBlock> select_blocks(StorageTime now) const;
  void start_outputs(StorageTime now);
  void start_output(StorageTime now, DiskIndex disk, std::vector<StoredBlock> blocks);
  // Returns when to call again, or nothing once the output has been published or removed.
  std::optional<StorageTime> advance_output(StorageTime now, Output& output);
  // Returns whether the file has been published.
  bool complete_step(Output& output);
  void start_step(StorageTime now, Output& output);
  void publish_file(const Output& output);

  DataFiles& files_;
  SegmentLog& log_;
  IndexQueue& index_;
  BlockStore& store_;
  Duration max_age_spread_;
  std::list<Output> outputs_;
  StorageTime next_step_time_;
  std::size_t budget_bytes_ = 0;
  std::uint64_t written_bytes_ = 0;
};

}  // namespace ridgeline::archive
