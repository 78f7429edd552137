#pragma once

#include "archive/block_store.h"
#include "archive/hold_store.h"

namespace ridgeline::archive {

// Keeps held footage when its chunk file is due for deletion. A file has all cameras, so the held extents go through
// the log again, with their ages. Compaction puts them in a file of their own, which stays until a hold is released.
class HoldKeeper {
 public:
  enum class Progress : std::uint8_t {
    // The file may be deleted.
    kReleased,
    // Look for the oldest file again: at once, or after a commit.
    kContinue,
    kWait,
  };

  HoldKeeper(DataFiles& files, SegmentLog& log, ExtentIndex& index, BlockStore& store, const HoldStore& holds)
      : files_(files), log_(log), index_(index), store_(store), holds_(holds) {}

  // Makes the kept files candidates for deletion again, at boot and after a release.
  void apply_releases();
  // Does a bounded step toward the deletion of `file`, or hides it from retention if all of it is held.
  Progress release_file(const ChunkFile& file, bool is_disk_full);
  // On a full disk, held extents could not be copied, and so no file could be deleted. These keep room for that.
  void reserve_space(StorageTime now);
  void free_reserved_space();
  [[nodiscard]] std::uint64_t get_reserve_bytes() const;

  // The size of the kept files.
  [[nodiscard]] std::uint64_t get_held_bytes() const { return held_bytes_; }

 private:
  // The copying of one file's held extents.
  struct Job {
    FileNumber file = 0;
    std::uint64_t hold_change_count = 0;
    std::deque<CameraRange> ranges;
    std::optional<BlockKey> last_copied_key;
  };

  // Returns false if every extent is held.
  bool start_job(FileNumber file);
  void copy_next_block();

  DataFiles& files_;
  SegmentLog& log_;
  ExtentIndex& index_;
  BlockStore& store_;
  const HoldStore& holds_;
  Job job_;
  std::optional<std::uint64_t> applied_release_count_;
  std::optional<FileNumber> reserve_file_;
  StorageTime reserve_retry_time_ = StorageTime::min();
  std::uint64_t held_bytes_ = 0;
};

}  // namespace ridgeline::archive
