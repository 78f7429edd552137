#pragma once

#include "archive/data_files.h"
#include "archive/run_table.h"

namespace ridgeline::archive {

// Blocks of one camera that are consecutive in number and in time, inside one record of a chunk file.
struct Extent {
  CameraId camera = 0;
  BlockRange blocks;
  TimeRange times;
  FileNumber file = 0;
  std::uint64_t record_offset = 0;
  // Holds for all of the blocks or for none.
  bool has_estimated_dates = false;
  // Only for adding the extent, and empty if they are unknown. See ExtentIndex::find_keyframes().
  std::optional<std::vector<ListedBlock>> keyframes;
  // Only for an extent that the index has returned.
  bool has_indexed_keyframes = false;
};

constexpr BlockRange compute_hull(BlockRange first, BlockRange second) {
  return {std::min(first.begin, second.begin), std::max(first.end, second.end)};
}

// Extends the last of `extents` by `entry` if it continues it in the same record, or else appends an extent.
void add_to_extents(std::vector<Extent>& extents, const RecordEntry& entry, FileNumber file,
                    std::uint64_t record_offset);

struct ChunkFile {
  FileNumber number = 0;
  std::uint64_t size_bytes = 0;
  StorageTime newest_stored_at = StorageTime::min();
};

// What made a file expire.
struct ExpiryLimit {
  Duration max_age{};
  // If it went early for lack of space, the space that there was.
  std::optional<std::uint64_t> capacity_bytes;
};

// Locates the blocks in chunk files. A camera's extents never overlap. Methods throw like SqliteDatabase's.
class ExtentIndex {
 public:
  // Visitors return whether to continue, and must not use the index.
  using ExtentVisitor = std::function<bool(const Extent&)>;

  // Starts empty if `is_discarded`, or if the file at `path` has a schema version from before 0.8.0 or an unknown one.
  ExtentIndex(const std::string& path, bool is_discarded);

  // Where `extents` overlap existing ones, they replace them.
  void add_file(const ChunkFile& file, std::span<const Extent> extents);
  void remove_files(std::span<const FileNumber> numbers);
  // Removes the file, and records how far each camera's epochs have expired.
  void expire_file(FileNumber number, ExpiryLimit limit);
  // The blocks that expired under a shorter retention period than `max_age` no longer count as expired. Returns whether
  // there were any.
  bool withdraw_expiry_by_age(Duration max_age);
  // The least ExpiryLimit::capacity_bytes since the last withdraw_early_expiry().
  std::optional<std::uint64_t> find_early_expiry_capacity();
  // The blocks that went for lack of space no longer count as expired.
  void withdraw_early_expiry();
  void replace_extent(const Extent& old_extent, std::span<const Extent> new_extents);
  // Hides the file from find_oldest_file().
  void mark_file_held(FileNumber number);
  void unmark_held_files();
  void clear();
  // Changes whenever an extent is removed.
  [[nodiscard]] std::uint64_t get_change_count() const { return change_count_; }
  SqliteDatabase& get_database() { return database_; }

  std::vector<ChunkFile> list_files();
  // Removes the files that 0.8.0 has not yet searched for estimated dates.
  void remove_unchecked_files();
  std::optional<ChunkFile> find_oldest_file();
  // The `newest_stored_at` of the oldest file that is not held, and has at most `size_bytes` in such files after it.
  StorageTime find_start_of_newest_bytes(std::uint64_t size_bytes);
  // Of the file that holds block `key`.
  std::optional<StorageTime> find_newest_stored_at(BlockKey key);
  // The file's first extent, in key order, with a block at or after `key`.
  std::optional<Extent> find_extent_in_file(FileNumber number, BlockKey key);

  // In key order.
  std::vector<Extent> list_file_extents(FileNumber number);
  // The first `max_count` files, in block order, that are not held and have an extent of the camera below `key`.
  std::vector<ChunkFile> list_files_below(BlockKey key, std::size_t max_count);

  // True after an upgrade from 0.8.0, until list_next_runs() has been called for each camera.
  [[nodiscard]] bool lacks_runs() const { return next_unlisted_camera_.has_value(); }
  void list_next_runs();
  // The first run of consecutive blocks that overlaps `blocks`, whole. Requires !lacks_runs().
  std::optional<BlockRange> find_first_run(CameraId camera, BlockRange blocks) {
    return runs_.find_first_run(camera, blocks);
  }
  // Visits the extents that overlap `blocks`, in block order.
  void visit_extents(CameraId camera, BlockRange blocks, const ExtentVisitor& visitor);
  // Visits the extents that overlap `times`, in order of their end times. Omits the fields after `times`.
  void visit_extents(CameraId camera, TimeRange times, const ExtentVisitor& visitor);
  // With their mean media size. Empty for footage that 0.8.0 has indexed, and for what remains of a replaced extent.
  std::optional<std::vector<ListedBlock>> find_keyframes(const Extent& extent);
  // The times of the extents that overlap `times` and have estimated dates.
  std::vector<TimeRange> list_estimated_times(CameraId camera, TimeRange times);
  // The least range that contains the extents that overlap `times`; {kEndBlockNumber, 0} if there are none.
  BlockRange find_block_bounds(CameraId camera, TimeRange times);
  // The lowest camera at or above `camera` that has extents.
  std::optional<CameraId> find_next_camera(CameraId camera);
  // 0 if there is none.
  BlockNumber find_last_block(CameraId camera);
  // The end of the expired blocks in the epoch of `key`, or 0.
  BlockNumber find_expired_end(BlockKey key);
  // Whether an expired block of `camera` ends after `time`.
  bool has_expired_after(CameraId camera, UtcTime time);
  // Per camera, the highest epoch that has expired blocks.
  std::vector<CameraEpoch> list_expired_epochs();

 private:
  void create_schema();
  void write_schema_version();
  void insert_extent(const Extent& extent);
  void record_reversals(const Extent& extent);
  bool is_in_reversal(const Extent& extent);
  void delete_extent(const Extent& extent);
  void delete_file_rows(FileNumber number);

  SqliteDatabase database_;
  RunTable runs_{database_};
  std::optional<CameraId> next_unlisted_camera_;
  std::uint64_t change_count_ = 0;
};

}  // namespace ridgeline::archive
