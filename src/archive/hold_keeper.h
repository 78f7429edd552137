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
    // The file stays, hidden from retention.
    kKept,
    // The disk has no room for copies: call shrink_file().
    kMustShrink,
    // Call again: at once, or after a commit.
    kContinue,
    kWait,
  };

  HoldKeeper(DataFiles& files, SegmentLog& log, IndexQueue& index, BlockStore& store, const HoldStore& holds)
      : files_(files), log_(log), index_(index), store_(store), holds_(holds) {}

  // Makes the kept files candidates for deletion again: at boot, after a release, and once the disk has room for the
  // held extents of those that could not shrink.
  void apply_releases(bool is_disk_full);
  // Does a bounded step toward the deletion of `file`.
  Progress release_file(const ChunkFile& file, bool is_disk_full);
  // Replaces the records without held extents by holes, which needs no free space, and keeps the rest. Returns the
  // bytes freed.
  std::uint64_t shrink_file(const ChunkFile& file, StorageTime now, ExpiryLimit limit);

  // The size of the kept files.
  [[nodiscard]] std::uint64_t get_held_bytes() const { return held_bytes_; }

 private:
  // The copying of one file's held extents.
  struct Job {
    FileNumber file = 0;
    std::uint64_t hold_change_count = 0;
    std::deque<CameraRange> ranges;
    std::optional<BlockKey> last_copied_key;
    bool has_held_extents = false;
    // Of the first range, up to `prefetch_end`.
    DiskTasks reads;
    BlockKey prefetch_end;
  };

  [[nodiscard]] bool is_held(const Extent& extent) const;
  void keep_file(const ChunkFile& file);
  // Returns false if every extent is held.
  bool start_job(FileNumber file);
  void copy_next_block();

  DataFiles& files_;
  SegmentLog& log_;
  IndexQueue& index_;
  BlockStore& store_;
  const HoldStore& holds_;
  Job job_;
  ReadWaiter waiter_;
  std::optional<std::uint64_t> applied_release_count_;
  bool has_skipped_files_ = false;
  std::uint64_t held_bytes_ = 0;
};

}  // namespace ridgeline::archive
