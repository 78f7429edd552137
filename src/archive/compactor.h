#pragma once

#include "archive/block_store.h"
#include "archive/chunk_writer.h"
#include "core/background_task.h"

namespace ridgeline::archive {

// Rewrites sealed segments as chunk files, a little faster than the log grows. A segment is removed only after its
// blocks are durable in published and indexed chunk files.
class Compactor {
 public:
  // Blocks whose ages differ by more than `max_age_spread` go to different files, so that old footage copied from a
  // peer does not stay as long as the live footage that arrived with it. If `run_in_background` is empty, poll() does
  // the copying itself.
  Compactor(DataFiles& files, SegmentLog& log, ExtentIndex& index, BlockStore& store, Duration max_age_spread,
            BackgroundRunner run_in_background)
      : files_(files),
        log_(log),
        index_(index),
        store_(store),
        max_age_spread_(max_age_spread),
        run_in_background_(std::move(run_in_background)) {}

  void handle_commit(std::size_t size_bytes);
  // Starts or completes a bounded step. Returns when to call again. May be called again after it has thrown.
  StorageTime poll(StorageTime now);
  [[nodiscard]] const std::optional<ChunkFile>& get_unfinished_file() const { return unfinished_file_; }
  [[nodiscard]] std::uint64_t get_written_bytes() const { return written_bytes_; }

 private:
  [[nodiscard]] bool has_work() const { return !log_.get_sealed_segments().empty(); }
  [[nodiscard]] std::vector<StoredBlock> select_blocks(StorageTime now) const;
  void start_file(StorageTime now);
  void start_step();
  // Does nothing while the step is running.
  void complete_step();
  void abandon_file();
  void publish_file();

  DataFiles& files_;
  SegmentLog& log_;
  ExtentIndex& index_;
  BlockStore& store_;
  Duration max_age_spread_;
  BackgroundRunner run_in_background_;
  // Belongs to the step while `step_result_` is valid. The step shares ownership, so it may outlive this object.
  std::shared_ptr<ChunkWriter> writer_;
  std::future<void> step_result_;
  // The output of `writer_`, or of a failed writer until it has been removed.
  std::optional<ChunkFile> unfinished_file_;
  StorageTime next_step_time_;
  std::size_t budget_bytes_ = 0;
  std::uint64_t written_bytes_ = 0;
};

}  // namespace ridgeline::archive
