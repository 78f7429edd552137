#pragma once

#include "archive/segment_log.h"
#include "archive/write_buffer.h"

namespace ridgeline::archive {

// Copies blocks of one segment to a new chunk file. It lays out the whole file first, and then reads the segment
// sequentially: reading in the order of the output would need a seek per block, or the whole segment in the page cache.
// It shares no state, so it may run on another thread.
class ChunkWriter {
 public:
  struct BlockCopy {
    StoredBlock source;
    // In the chunk file.
    std::uint64_t record_offset = 0;
    std::uint64_t media_offset = 0;
    // If false at the end, the media is zeros.
    bool is_intact = false;
  };

  struct Options {
    // About this much media is held in memory.
    std::size_t buffer_bytes = 0;
    // Whether to drop the segment's pages from the page cache once they have been read.
    bool evicts_segment = false;
    // For a segment on an SSD: the writes are then sequential, with a small buffer.
    bool reads_in_output_order = false;
  };

  // Requires at least one block, in key order, and an empty `output`.
  ChunkWriter(std::span<const StoredBlock> blocks, std::unique_ptr<File> segment, std::unique_ptr<File> output,
              Options options);

  // Copies about `budget_bytes`. Throws std::system_error if a write fails, after which the output is unusable.
  void run_step(std::size_t budget_bytes);
  // Calls `read_media` for each block that a step could not read or verify. If it throws, call again.
  void retry_failed_reads(const std::function<std::optional<SharedBytes>(const StoredBlock&)>& read_media);

  // Whether the output is complete and synced.
  [[nodiscard]] bool is_finished() const { return is_finished_; }
  [[nodiscard]] std::span<const BlockCopy> get_copies() const { return copies_; }
  [[nodiscard]] std::uint64_t get_output_size() const { return output_size_; }

 private:
  void lay_out_record(std::span<const StoredBlock> blocks);
  void accept_media(BlockCopy& copy, SharedBytes media);
  // These two return the number of bytes that they moved.
  std::size_t read_next_block();
  std::size_t write_next_run();
  void sync_output();

  std::unique_ptr<File> segment_;
  std::unique_ptr<File> output_;
  Options options_;
  std::vector<BlockCopy> copies_;
  std::uint64_t output_size_ = 0;
  // Both index `copies_`. The first has the next block to read at its back.
  std::vector<std::uint32_t> unread_indices_;
  std::vector<std::uint32_t> failed_indices_;
  // By offset. Each joins the buffer with the first block of its record.
  std::map<std::uint64_t, SharedBytes> directories_;
  WriteBuffer buffer_;
  std::size_t unsynced_bytes_ = 0;
  bool is_finished_ = false;
};

}  // namespace ridgeline::archive
