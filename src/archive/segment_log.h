#pragma once

#include <deque>

#include "archive/data_files.h"

namespace ridgeline::archive {

struct StoredBlock {
  RecordEntry entry;
  // 0 until the block is committed.
  FileNumber file = 0;
  SharedBytes uncommitted_media;

  [[nodiscard]] bool is_committed() const { return file != 0; }
};

// A segment is sealed when it reaches either limit, or earlier in a small archive.
struct SegmentLimits {
  std::uint64_t size_bytes = 0;
  Duration age{};
};

// The blocks that are not yet in chunk files: those waiting for the group commit, and those in segments.
class SegmentLog {
 public:
  using Blocks = std::map<BlockKey, StoredBlock>;

  // Scans and seals the existing segments. Their media is verified when it is read, at the latest by compaction.
  SegmentLog(DataFiles& files, SegmentLimits limits);

  // Replaces a committed copy of the block.
  void add_block(const RecordEntry& entry, SharedBytes media);
  // Starts to make the added blocks durable. Requires !is_committing().
  void start_commit(StorageTime now);
  // Returns the sorted keys of that commit, or nothing while it runs. After an error the blocks remain, and the next
  // commit writes them to a new segment, because a sync that follows a failed one proves nothing. Requires
  // is_committing().
  std::optional<std::vector<BlockKey>> finish_commit(StorageTime now);
  [[nodiscard]] bool is_committing() const { return commit_.has_value(); }
  // Does nothing if `block` has been replaced.
  void remove_block(const StoredBlock& block);

  // Seals the active segment if it has reached its age limit. Returns when to call again.
  StorageTime seal_old_segment(StorageTime now);
  // Requires that all its blocks have been removed.
  void remove_oldest_sealed_segment();

  // Call when the disk's free space may have changed by more than the log knows.
  void measure_free_space() { free_bytes_ = files_.get_log_free_bytes(); }

  // The size at which segments are sealed now. A full disk frees room for a few, which must not be much of the archive.
  [[nodiscard]] std::uint64_t get_target_bytes() const;
  // Bounds one commit, and a third of the backlog. It shrinks with the free space, which both must fit in.
  [[nodiscard]] std::uint64_t get_backlog_unit_bytes() const;
  // The free space with which the next commit and each segment's compaction can succeed.
  [[nodiscard]] std::uint64_t get_needed_free_bytes() const;
  [[nodiscard]] const SegmentLimits& get_limits() const { return limits_; }
  [[nodiscard]] const Blocks& get_blocks() const { return blocks_; }
  [[nodiscard]] const std::deque<FileNumber>& get_sealed_segments() const { return sealed_segments_; }
  // These two exclude the running commit.
  [[nodiscard]] bool has_uncommitted_blocks() const { return !uncommitted_keys_.empty(); }
  [[nodiscard]] std::size_t get_uncommitted_bytes() const { return uncommitted_bytes_; }
  // Whether compaction is so far behind that new blocks must wait. Segments cannot be deleted, so without this limit
  // they could fill the disk and leave compaction no room.
  [[nodiscard]] bool is_backlog_full() const;
  [[nodiscard]] bool is_commit_large() const;
  // Whether the disk keeps up, so that repair and holds may add blocks. Segments cannot be deleted, so under a quota a
  // longer backlog would displace newer footage.
  [[nodiscard]] bool has_spare_capacity() const;
  // Whether an earlier boot wrote `block` to a segment, so that it may never have been synced.
  [[nodiscard]] bool is_recovered(const StoredBlock& block) const;
  // Whether most of the segment was appended past the page cache.
  [[nodiscard]] bool is_uncached(FileNumber segment) const { return uncached_segments_.contains(segment); }
  // The latest time found in the files at boot.
  [[nodiscard]] StorageTime get_recovered_time() const { return recovered_time_; }
  // When the oldest segment was created.
  [[nodiscard]] std::optional<StorageTime> find_start_time() const;

 private:
  struct CommitResult {
    std::uint64_t free_bytes = 0;
  };
  struct Commit {
    std::vector<BlockKey> keys;
    std::vector<RecordEntry> entries;
    // As in `uncommitted_bytes_`.
    std::size_t size_bytes = 0;
    // Null without blocks.
    DiskTaskPointer<CommitResult> task;
  };

  void recover_segment(FileNumber number);
  [[nodiscard]] std::size_t count_unsynced_bytes() const {
    return uncommitted_bytes_ + (commit_ ? commit_->size_bytes : 0);
  }
  [[nodiscard]] std::uint64_t count_sealed_bytes() const;
  void abandon_commit(Commit commit);
  void seal_active_segment();

  DataFiles& files_;
  SegmentLimits limits_;
  Blocks blocks_;
  std::vector<BlockKey> uncommitted_keys_;
  std::size_t uncommitted_bytes_ = 0;
  std::optional<FileNumber> active_segment_;
  // Belongs to the running commit, which opens the file.
  std::shared_ptr<std::unique_ptr<File>> active_file_;
  std::size_t active_block_count_ = 0;
  std::uint64_t active_direct_bytes_ = 0;
  std::optional<Commit> commit_;
  std::set<FileNumber> uncached_segments_;
  std::deque<FileNumber> sealed_segments_;
  std::vector<FileNumber> recovered_segments_;
  StorageTime recovered_time_;
  std::uint64_t free_bytes_ = 0;
};

}  // namespace ridgeline::archive
