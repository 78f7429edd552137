#pragma once

#include <map>
#include <optional>
#include <set>

#include "core/block.h"
#include "core/file_system.h"
#include "wire/camera_messages.h"

namespace ridgeline {

// Holds each block until the archive has saved it. A block is written to disk only if that has not happened by its
// first retry time, which spares the flash. While the disk fails, the newest blocks wait in memory instead.
class Spool {
 public:
  // Recovers the blocks and the epoch of earlier boots.
  Spool(FileSystem& file_system, std::uint64_t quota_bytes);

  // The highest epoch that the disk recalls, or 0.
  [[nodiscard]] std::uint32_t get_epoch() const { return epoch_; }
  void store_epoch(std::uint32_t epoch);

  // A block with the epoch 0 is never due, and does not survive the boot, since nothing could order or date it then.
  void add(const Block& block, MonotonicTime retry_time);
  // Removes the oldest block that has the epoch 0.
  std::optional<Block> take_block_without_epoch();
  // Returns whether any block was removed.
  bool remove_saved(const SavedRange& range);
  // Writes the blocks whose retry time has come.
  void flush(MonotonicTime now);

  // The oldest block whose retry time has come. It is next due at `retry_time`.
  std::optional<Block> take_due_block(MonotonicTime now, MonotonicTime retry_time);

  // The disk space that the blocks take, or would take.
  [[nodiscard]] std::uint64_t get_size_bytes() const { return size_bytes_; }
  // Blocks lost to the quota or to disk errors.
  [[nodiscard]] std::uint64_t get_discarded_count() const { return discarded_count_; }

 private:
  struct Entry {
    std::uint64_t size_bytes = 0;
    MonotonicTime retry_time = kDistantPast;
    // Empty once the block is on disk.
    std::optional<Block> block;
    int failed_read_count = 0;
  };
  using Entries = std::map<BlockId, Entry>;

  bool write_block(BlockId key, const Block& block);
  std::optional<Block> load_block(Entries::iterator position);
  void release_memory(Entries::iterator position);
  Entries::iterator erase(Entries::iterator position);
  void discard(Entries::iterator position);

  FileSystem& file_system_;
  std::uint64_t quota_bytes_;
  std::uint32_t epoch_ = 0;
  Entries entries_;
  // The entries that are not on disk.
  std::set<BlockId> unwritten_;
  std::uint64_t unwritten_bytes_ = 0;
  MonotonicTime write_retry_time_ = kDistantPast;
  std::uint64_t size_bytes_ = 0;
  std::uint64_t discarded_count_ = 0;
};

}  // namespace ridgeline
