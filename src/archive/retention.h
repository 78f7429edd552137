#pragma once

#include "archive/extent_index.h"

namespace ridgeline::archive {

struct RetentionLimits {
  Duration max_age{};
  // 0 = no quota.
  std::uint64_t quota_bytes = 0;
  std::uint64_t segment_bytes = 0;
};

// Deletes chunk files, oldest first, by age, by quota, or because the disk is full.
class Retention {
 public:
  Retention(DataFiles& files, ExtentIndex& index, RetentionLimits limits)
      : files_(files), index_(index), limits_(limits) {}

  // Deletes at most one file. Returns when to call again if nothing is written meanwhile. `unfinished_file` is the
  // output of the running compaction.
  StorageTime poll(StorageTime now, const std::optional<ChunkFile>& unfinished_file);
  // Frees room for two segments. The cause may be transient or another program, so deletion starts only once the errors
  // have persisted, and stops a tenth or four segments below the peak size, whichever is more.
  void handle_disk_full(StorageTime now);

  // Whether the last file deleted was younger than `max_age`.
  [[nodiscard]] bool is_shortened() const { return is_shortened_; }
  // The age of the oldest file's newest block, as of the last poll().
  [[nodiscard]] std::optional<StorageTime> get_oldest_time() const { return oldest_time_; }
  [[nodiscard]] std::uint64_t get_deleted_bytes() const { return deleted_bytes_; }

 private:
  bool is_over_size_limit(bool needs_headroom);

  DataFiles& files_;
  ExtentIndex& index_;
  RetentionLimits limits_;
  std::uint64_t peak_bytes_ = 0;
  std::optional<std::uint64_t> disk_full_target_bytes_;
  std::optional<StorageTime> oldest_time_;
  // The first and the latest of the current series of errors.
  StorageTime first_disk_full_time_;
  std::optional<StorageTime> last_disk_full_time_;
  bool is_shortened_ = false;
  std::uint64_t deleted_bytes_ = 0;
};

}  // namespace ridgeline::archive
