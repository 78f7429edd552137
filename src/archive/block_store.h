#pragma once

#include <set>

#include "archive/index_queue.h"
#include "archive/read_cache.h"

namespace ridgeline::archive {

struct BlockFilter {
  // Blocks must overlap the first, and must not start in the second.
  TimeRange times;
  TimeRange skipped = kNoTimes;
  bool keyframes_only = false;
};

// One node's blocks, whether in the segment log or in chunk files. A block that fails verification is forgotten and
// reported by take_lost_ranges(). One that cannot be read is reported too, but stays, since the error may pass. Methods
// throw like SqliteDatabase's, and those that need a data file also throw ReadPending.
class BlockStore {
 public:
  BlockStore(DataFiles& files, SegmentLog& log, IndexQueue& index) : files_(files), log_(log), index_(index) {}

  // The first block in `blocks`. May skip those that `filter` rejects.
  std::optional<StoredBlock> find_first_block(CameraId camera, BlockRange blocks, const BlockFilter& filter = {});
  // The same for `filter.keyframes_only`, without reading a data file. Empty if the index cannot tell.
  std::optional<ListedBlock> find_indexed_keyframe(CameraId camera, BlockRange blocks, const BlockFilter& filter);
  // The first of `blocks` in `extent` that `filter` accepts, or else the last. Requires that it has `blocks.begin`.
  std::optional<StoredBlock> find_block_in_extent(const Extent& extent, BlockRange blocks,
                                                  const BlockFilter& filter = {});
  // Empty if the media is damaged or unreadable.
  std::optional<SharedBytes> read_media(const StoredBlock& block);
  // Starts to read the media of the first blocks in `ranges`, which are in descending order, and removes those from
  // them. Returns the bytes, and adds the reads to `tasks`. Stops at `max_bytes`, or where a directory is not yet read.
  std::size_t prefetch_media(CameraId camera, std::vector<BlockRange>& ranges, std::size_t max_bytes, IoClass io_class,
                             DiskTasks& tasks);
  // Starts to read the directories, of the first `max_count` extents, that a listing would need for one block every
  // `stride` after `filter.skipped`, or for all.
  void prefetch_directories(CameraId camera, BlockRange blocks, BlockFilter filter, Duration stride,
                            std::size_t max_count);
  // Loads a block of a chunk file into the page cache, in the background.
  void read_block_ahead(BlockKey key);
  // Prepares for sequential reads from block `key` on.
  void read_ahead(BlockKey key);
  ReadCache& get_cache() { return cache_; }
  // Has a peer replace `range`, whose record or logged media is at `offset`.
  void report_read_error(FileNumber file, std::uint64_t offset, CameraRange range);
  // The file that a call has skipped blocks of since the last call, because it is unreadable.
  std::optional<FileNumber> take_unreadable_file() { return std::exchange(unreadable_file_, std::nullopt); }
  // Whether a read of this block of the log has ever failed.
  [[nodiscard]] bool has_read_error(const StoredBlock& block) const {
    return read_errors_.contains({block.file, block.entry.media_offset});
  }

  // The start of the first run of stored blocks in `blocks`; the run may continue. Reads no data file, and subtracts
  // the cost of the lookup from `row_budget`. If `skips_read_errors`, omits the blocks that need a copy from a peer.
  std::optional<BlockRange> find_first_run(CameraId camera, BlockRange blocks, int& row_budget,
                                           bool skips_read_errors = false);
  // At or after the time at which block `key` was stored. Reads no data file.
  std::optional<StorageTime> estimate_stored_at(BlockKey key);
  // A range that contains every block that overlaps `times`.
  BlockRange find_block_bounds(CameraId camera, TimeRange times);
  // The extents that the log's blocks of `camera` would form.
  [[nodiscard]] std::vector<Extent> list_log_extents(CameraId camera) const;
  // The lowest camera at or above `camera` that has blocks.
  std::optional<CameraId> find_next_camera(CameraId camera);
  std::vector<CameraEpoch> list_highest_epochs();

  std::vector<CameraRange> take_lost_ranges() { return std::exchange(lost_ranges_, {}); }
  [[nodiscard]] bool has_lost_ranges() const { return !lost_ranges_.empty(); }
  [[nodiscard]] std::uint64_t get_damaged_block_count() const { return damaged_block_count_; }

 private:
  // Null if the directory is damaged, and empty if it is unreadable.
  std::optional<std::shared_ptr<const Record>> load_directory(const Extent& extent);
  std::optional<Extent> find_first_extent(CameraId camera, BlockRange blocks, const BlockFilter& filter = {});
  // Null unless the log has one of `blocks`.
  [[nodiscard]] const StoredBlock* find_logged_block(CameraId camera, BlockRange blocks) const;
  void remove_damaged_block(const StoredBlock& block);
  void report_loss(CameraId camera, BlockRange blocks);

  DataFiles& files_;
  SegmentLog& log_;
  IndexQueue& index_;
  ReadCache cache_{files_};
  // Spares a query per block. Valid for this ExtentIndex::get_change_count().
  Extent last_extent_{.blocks = {0, 0}};
  std::uint64_t last_extent_change_count_ = 0;
  // The ends of the reported ranges, by the offset of a record in a chunk file, or of a block's media in a segment.
  std::map<std::pair<FileNumber, std::uint64_t>, std::set<BlockNumber>> read_errors_;
  std::set<CameraId> cameras_with_read_errors_;
  std::optional<FileNumber> unreadable_file_;
  std::vector<CameraRange> lost_ranges_;
  std::uint64_t damaged_block_count_ = 0;
};

}  // namespace ridgeline::archive
