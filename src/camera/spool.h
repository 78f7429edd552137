#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>

#include "core/block.h"
#include "core/file_system.h"
#include "wire/camera_messages.h"

namespace ridgeline {

// Holds each block until the archive has saved it. A block is written to disk only if that has not happened by its
// first retry time, which spares the flash. While the disk fails, the newest blocks wait in memory instead.
//
// A pending block is one that was captured without an epoch. Its capture_utc is provisional, and it is not due until
// assign_epoch() has numbered and dated it, in this boot or a later one. Its file is never rewritten.
class Spool {
 public:
  using BlockHandler = std::function<void(const Block& block)>;

  struct Losses {
    // To the quota or to disk errors.
    std::uint64_t discarded_count = 0;
    std::uint64_t failed_write_count = 0;
    std::uint64_t failed_sync_count = 0;
    // The blocks that were discarded, or whose write or sync has failed.
    std::uint64_t block_count = 0;
    std::string last_reason;
  };

  // Recovers the blocks and the epoch of earlier boots. Calls `on_numbered` before it first returns a formerly pending
  // block.
  Spool(FileSystem& file_system, std::uint64_t quota_bytes, BlockHandler on_numbered = {});

  // The highest epoch that the disk recalls, or 0.
  [[nodiscard]] std::uint32_t get_epoch() const { return epoch_; }
  void store_epoch(std::uint32_t epoch);

  // Where this boot's sequence numbers must start, to follow those of earlier boots' pending blocks.
  [[nodiscard]] std::uint32_t get_first_sequence() const { return first_sequence_; }
  // The provisional time at which the newest readable pending block ends.
  std::optional<UtcTime> find_pending_end_time();
  void discard_pending_blocks_of_earlier_boots();
  // Gives every pending block `epoch`, and adds `utc_offset` to its provisional time. Also stores `epoch`.
  void assign_epoch(std::uint32_t epoch, Duration utc_offset);

  // A block with the epoch 0 is pending.
  void add(const Block& block, MonotonicTime retry_time);
  // Returns whether any block was removed.
  bool remove_saved(const SavedRange& range);
  // Writes the blocks whose retry time has come.
  void flush(MonotonicTime now);
  // Writes every block, and waits for the disk. Those that it cannot write count as discarded.
  void flush_all();

  // A block whose retry time has come. It is next due at `retry_time`. Calls alternate between a round-robin cursor and
  // the oldest block, so that blocks that are never saved cannot starve the others.
  std::optional<Block> take_due_block(MonotonicTime now, MonotonicTime retry_time);
  void set_retry_time(BlockId block, MonotonicTime retry_time);

  // The disk space that the blocks take, or would take.
  [[nodiscard]] std::uint64_t get_size_bytes() const { return size_bytes_; }
  [[nodiscard]] const Losses& get_losses() const { return losses_; }

 private:
  struct Entry {
    std::uint64_t size_bytes = 0;
    MonotonicTime retry_time = kDistantPast;
    // Empty once the block is on disk.
    std::optional<Block> block;
    int failed_read_count = 0;
    bool was_taken = false;
    bool is_counted_as_lost = false;
  };
  using Entries = std::map<BlockId, Entry>;
  // The pending blocks below `end_sequence` that no earlier grant covers.
  struct Grant {
    std::uint32_t end_sequence = 0;
    Duration utc_offset{};
  };
  // By epoch.
  using Grants = std::map<std::uint32_t, Grant>;

  void recover_files();
  void apply_grant(const Grants::value_type& grant);
  [[nodiscard]] const Grant* find_grant(BlockId key) const;
  [[nodiscard]] std::string make_block_file_name(BlockId key) const;
  bool write_block(Entries::iterator position, bool must_wait);
  std::optional<Block> load_block(Entries::iterator position);
  void release_memory(Entries::iterator position);
  Entries::iterator erase(Entries::iterator position);
  void discard(Entries::iterator position, std::string_view reason);
  void count_loss(Entry& entry, std::string_view reason);

  FileSystem& file_system_;
  std::uint64_t quota_bytes_;
  BlockHandler on_numbered_;
  std::uint32_t epoch_ = 0;
  bool is_epoch_stored_ = true;
  std::uint32_t first_sequence_ = 0;
  Grants grants_;
  // The name of this boot's grant file, until it has been created.
  std::string unwritten_grant_name_;
  Entries entries_;
  // The entries that are not on disk.
  std::set<BlockId> unwritten_;
  std::uint64_t unwritten_bytes_ = 0;
  MonotonicTime write_retry_time_ = kDistantPast;
  BlockId cursor_;
  bool is_cursor_turn_ = false;
  std::uint64_t size_bytes_ = 0;
  Losses losses_;
};

}  // namespace ridgeline
