#pragma once

#include "camera/ordered_disk_queue.h"
#include "camera/spool_files.h"
#include "wire/camera_messages.h"

namespace ridgeline {

// Holds each block until the archive has saved it. A block is written to disk only if that has not happened by its
// first retry time, which spares the flash. While the disk fails, the newest blocks wait in memory instead. A file is
// removed only if its block is saved, if its content is invalid, or for lack of space. Writes go before syncs, so that
// a disk with slow syncs leaves no backlog that would end with the process.
//
// A pending block is one that was captured without a final epoch. Its capture_utc is provisional, and it is not due
// until assign_epoch() has numbered and dated it, in this boot or a later one. No file is ever rewritten.
class Spool {
 public:
  using BlockHandler = std::function<void(const Block& block)>;

  struct Losses {
    // To the quota or to damage.
    std::uint64_t discarded_count = 0;
    std::uint64_t failed_write_count = 0;
    std::uint64_t failed_sync_count = 0;
    // The blocks that were discarded, that stay unreadable, or whose write or sync has failed.
    std::uint64_t block_count = 0;
    std::string last_reason;
  };

  // The pending blocks of one earlier boot.
  struct UnverifiedBoot {
    std::uint32_t first_sequence = 0;
    std::uint32_t end_sequence = 0;
    // Of one of the blocks, with its provisional time.
    BlockHeader header;
    // What the blocks get unless the archive knows them under an earlier epoch.
    std::uint32_t epoch = 0;
    Duration utc_offset{};
  };

  // Recovers the blocks and the epoch of earlier boots. Calls `on_numbered` before it first returns a formerly pending
  // block. Given `run_in_background`, only the constructor, the find methods and flush_all() wait for the disk.
  Spool(FileSystem& file_system, std::uint64_t quota_bytes, BlockHandler on_numbered = {},
        BackgroundRunner run_in_background = {});

  // The highest epoch that the disk recalls, or 0.
  [[nodiscard]] std::uint32_t get_epoch() const { return metadata_.epoch; }
  void store_epoch(std::uint32_t epoch);
  // Stores an epoch that assign_epoch() may yet give to the pending blocks, including those that are added later.
  void store_provisional_epoch(std::uint32_t epoch);

  // Where this boot's sequence numbers must start, to follow those of earlier boots' pending blocks.
  [[nodiscard]] std::uint32_t get_first_sequence() const { return first_sequence_; }
  // The header of the newest readable block, as it was added.
  std::optional<BlockHeader> find_newest_header();
  // The provisional time at which the newest readable pending block ends.
  std::optional<UtcTime> find_pending_end_time();
  // Gives every pending block `epoch`, and adds `utc_offset` to its provisional time. Also stores `epoch`.
  void assign_epoch(std::uint32_t epoch, Duration utc_offset);
  void correct_dates(const DateCorrection& correction);
  // `mapper` may change each block's header after the corrections. `was_pending` means that a grant has dated it.
  using DateMapper = std::function<void(BlockHeader& header, bool was_pending)>;
  void set_date_mapper(DateMapper mapper) { date_mapper_ = std::move(mapper); }
  [[nodiscard]] bool has_blocks_before(BlockId end) const { return !entries_.empty() && entries_.begin()->first < end; }

  // Keeps the pending blocks of earlier boots from being due until finish_verification(), in this boot or a later one.
  // Call it before assign_epoch().
  void require_verification();
  [[nodiscard]] const std::optional<UnverifiedRange>& get_unverified_range() const { return metadata_.unverified; }
  // Oldest first. Requires assign_epoch().
  [[nodiscard]] std::vector<UnverifiedBoot> list_unverified_boots() const;
  // `grants` are those of boots that the disk does not recall.
  void finish_verification(const EpochGrants& grants);

  // A block with the epoch 0 is pending.
  void add(const Block& block, MonotonicTime retry_time);
  // Returns whether any block was removed.
  bool remove_saved(const SavedRange& range);
  // Starts to write the blocks whose retry time has come, and handles the disk's results.
  void flush(MonotonicTime now);
  // When to call flush() for further results.
  [[nodiscard]] MonotonicTime get_deadline() const;
  // Writes every block, and waits for the disk. Those that it cannot write count as discarded.
  void flush_all();

  // A block whose retry time has come. It is next due at `retry_time`. Calls alternate between a round-robin cursor and
  // the oldest block, so that blocks that are never saved cannot starve the others. If is_loading(), call again.
  std::optional<Block> take_due_block(MonotonicTime now, MonotonicTime retry_time);
  [[nodiscard]] bool is_loading() const { return load_.has_value(); }
  void set_retry_time(BlockId block, MonotonicTime retry_time);

  // The disk space that the blocks take, or would take.
  [[nodiscard]] std::uint64_t get_size_bytes() const { return size_bytes_; }
  // Of this boot.
  [[nodiscard]] const Losses& get_losses() const { return losses_; }
  // A count that the disk recalls for the next boot.
  [[nodiscard]] std::uint64_t get_stored_loss_count() const { return metadata_.lost_block_count; }
  void store_loss_count(std::uint64_t count);

 private:
  struct Entry {
    // Differs from the key once a pending block has an epoch.
    BlockId file_id;
    std::uint64_t size_bytes = 0;
    MonotonicTime retry_time = kDistantPast;
    // Empty once the block is durable.
    std::optional<Block> block;
    int failed_read_count = 0;
    bool owns_file = false;
    // Only the sync is left.
    bool is_written = false;
    bool was_taken = false;
    bool is_counted_as_lost = false;
  };
  using Entries = std::map<BlockId, Entry>;
  struct Load {
    BlockId key;
    // Empty while the disk works.
    std::optional<BlockReadResult> result;
  };

  void apply_grants();
  void remove_unused_metadata();
  void find_earlier_boots();
  [[nodiscard]] bool is_unverified(const Entries::value_type& entry) const;
  [[nodiscard]] Duration compute_utc_offset(BlockId key, bool is_granted, MonotonicTime capture_time) const;
  void request_metadata_write();
  void start_metadata_write();
  void start_write(const Entry& entry);
  void finish_write(BlockId file_id, const WriteResult& result);
  // Discards, on average, `written_bytes` of the oldest blocks if the spool exceeds its share of the disk.
  void limit_disk_share(std::uint64_t written_bytes, std::uint64_t free_bytes);
  // The file IDs of the blocks that wait for a sync, oldest first.
  [[nodiscard]] std::vector<BlockId> list_unsynced_files() const;
  void start_sync(std::vector<BlockId> file_ids);
  void finish_sync(BlockId file_id, const WriteResult& result);
  Entries::iterator find_unwritten_entry(BlockId file_id);
  void handle_failed_write(Entry& entry, const WriteResult& result);
  void evict_oldest_block(std::string_view reason);
  void count_failure(const WriteResult& result);
  void start_load(MonotonicTime now, MonotonicTime retry_time);
  void remove_file(BlockId file_id);
  void release_memory(Entries::iterator position);
  Entries::iterator erase(Entries::iterator position);
  void discard(Entries::iterator position, std::string_view reason);
  void count_loss(Entry& entry, std::string_view reason);

  FileSystem& file_system_;
  std::uint64_t quota_bytes_;
  BlockHandler on_numbered_;
  DateMapper date_mapper_;
  SpoolMetadata metadata_;
  std::set<std::string> stored_names_;
  bool is_metadata_stale_ = false;
  bool is_writing_metadata_ = false;
  std::uint32_t first_sequence_ = 0;
  std::vector<UnverifiedBoot> earlier_boots_;
  Entries entries_;
  // The entries that are not durable.
  std::set<BlockId> unwritten_;
  std::uint64_t unwritten_bytes_ = 0;
  // The file IDs of the writes in progress.
  std::set<BlockId> writes_;
  bool is_syncing_ = false;
  MonotonicTime flush_time_ = kDistantPast;
  MonotonicTime write_retry_time_ = kDistantPast;
  MonotonicTime sync_retry_time_ = kDistantPast;
  MonotonicTime metadata_retry_time_ = kDistantPast;
  std::optional<Load> load_;
  BlockId cursor_;
  bool is_cursor_turn_ = false;
  std::uint64_t size_bytes_ = 0;
  // Written beyond the spool's share of the disk, less what has been discarded for that.
  std::int64_t excess_bytes_ = 0;
  Losses losses_;
  // Last, so that its destructor waits for the disk before any other member is destroyed.
  OrderedDiskQueue disk_;
};

}  // namespace ridgeline
