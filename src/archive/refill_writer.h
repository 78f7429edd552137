#pragma once

#include <list>

#include "archive/block_store.h"

namespace ridgeline::archive {

// Appends records that a peer has sent to new chunk files, on several footage disks at once. Through the log, the SSD
// would limit a refill, and wear. The blocks count as stored only once their file is published.
class RefillWriter {
 public:
  struct Block {
    RecordEntry entry;
    SharedBytes media;
  };

  // As in Compactor, the ages in one file differ by at most `max_age_spread`.
  RefillWriter(DataFiles& files, IndexQueue& index, BlockStore& store, std::uint64_t file_bytes,
               Duration max_age_spread)
      : files_(files), index_(index), store_(store), file_bytes_(file_bytes), max_age_spread_(max_age_spread) {}

  // False without footage disks, or if they are nearly full: only the log can wait for retention to make room.
  [[nodiscard]] bool is_usable() const;
  // False while the disks are behind.
  [[nodiscard]] bool has_room() const;
  [[nodiscard]] bool has_unpublished_blocks() const { return !outputs_.empty(); }
  // Requires is_usable(), and 1 to kMaxRecordEntries blocks of one camera, in ascending order.
  void add_record(StorageTime now, std::vector<Block> blocks);
  // Starts and completes writes. Returns when to call again if no task completes.
  StorageTime poll(StorageTime now);

  // Those published since the last call, sorted.
  std::vector<BlockKey> take_published_keys();
  // Whether blocks have been discarded after an error since the last call.
  bool take_failure() { return std::exchange(has_failed_, false); }

 private:
  struct Output {
    ChunkFile file;
    DiskIndex disk = 0;
    StorageTime oldest_stored_at;
    StorageTime last_record_time;
    std::vector<Record> records;
    // Not yet given to a task.
    std::vector<SharedBytes> pieces;
    std::uint64_t submitted_bytes = 0;
    std::uint64_t written_bytes = 0;
    // Belongs to the running task, which opens it.
    std::shared_ptr<std::unique_ptr<File>> handle = std::make_shared<std::unique_ptr<File>>();
    // Gives whether it has published the file.
    DiskTaskPointer<bool> task;
    StorageTime task_deadline;
    bool is_closed = false;
  };

  Output& select_output(StorageTime now, StorageTime oldest, StorageTime newest);
  // Returns false once the output has been published or discarded.
  bool advance_output(StorageTime now, Output& output);
  void start_write(StorageTime now, Output& output);
  void publish_file(const Output& output);
  void discard_file(const Output& output);

  DataFiles& files_;
  IndexQueue& index_;
  BlockStore& store_;
  std::uint64_t file_bytes_;
  Duration max_age_spread_;
  std::list<Output> outputs_;
  std::vector<BlockKey> published_keys_;
  // After a failure, the log takes over for a while.
  MonotonicTime pause_end_time_ = kDistantPast;
  bool has_failed_ = false;
};

}  // namespace ridgeline::archive
