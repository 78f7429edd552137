#pragma once

#include "archive/held_size_meter.h"
#include "archive/hold_keeper.h"

namespace ridgeline::archive {

struct RetentionLimits {
  Duration max_age{};
  // 0 = no quota.
  std::uint64_t quota_bytes = 0;
};

// Deletes chunk files, oldest first, by age, by quota, or because the disk is full.
class Retention {
 public:
  Retention(DataFiles& files, const SegmentLog& log, IndexQueue& index, const HoldStore& holds, HoldKeeper& hold_keeper,
            RetentionLimits limits)
      : files_(files),
        log_(log),
        index_(index),
        hold_keeper_(hold_keeper),
        held_size_meter_(log, index, holds),
        limits_(limits) {}

  // Deletes at most one file. Returns when to call again if nothing is written meanwhile. `unfinished_file` is the
  // output of the running compaction.
  StorageTime poll(StorageTime now, const std::optional<ChunkFile>& unfinished_file);
  // Frees the room that the log needs. The cause may be transient or another program, so deletion starts only once the
  // errors have persisted at this capacity, and stops a tenth or twice that room below the peak size, whichever is
  // more.
  void handle_disk_full(StorageTime now);

  // Whether deleted footage would fit again, or be within the retention period. True once per occurrence.
  bool take_regained_space() { return std::exchange(has_regained_space_, false); }
  // Whether the last file deleted was younger than `max_age`.
  [[nodiscard]] bool is_shortened() const { return is_shortened_; }
  // The next to be deleted, as of the last poll().
  [[nodiscard]] const std::optional<ChunkFile>& get_oldest_file() const { return oldest_file_; }
  [[nodiscard]] std::uint64_t get_deleted_bytes() const { return deleted_bytes_; }

 private:
  [[nodiscard]] bool is_freeing_disk_space() const { return disk_full_target_bytes_.has_value(); }
  [[nodiscard]] bool has_recent_disk_full_error(StorageTime now) const;
  // What the data files could use of the disk.
  std::uint64_t measure_disk_capacity();
  // The size that an early deletion enforces.
  std::uint64_t get_size_limit();
  [[nodiscard]] std::uint64_t limit_to_quota(std::uint64_t size_bytes) const;
  bool is_over_size_limit(bool needs_headroom);
  [[nodiscard]] bool is_over_quota(std::uint64_t held_bytes, bool needs_headroom) const;
  // Whether the quota is still exceeded with all held footage counted, and not only the kept files. If not, or if that
  // is not known yet, sets `next_quota_check_time_`.
  bool confirm_quota_excess(StorageTime now, bool needs_headroom);
  // These three return when to call again.
  StorageTime check_free_space(StorageTime now);
  StorageTime delete_due_file(StorageTime now, const std::optional<ChunkFile>& unfinished_file);
  StorageTime delete_file(StorageTime now, const ChunkFile& file, bool is_early);

  DataFiles& files_;
  const SegmentLog& log_;
  IndexQueue& index_;
  HoldKeeper& hold_keeper_;
  HeldSizeMeter held_size_meter_;
  RetentionLimits limits_;
  // Until the next deletion, or until the size is within the limit.
  bool is_quota_excess_confirmed_ = false;
  StorageTime next_quota_check_time_ = StorageTime::min();
  std::uint64_t peak_bytes_ = 0;
  std::uint64_t disk_change_count_ = 0;
  std::optional<std::uint64_t> disk_full_target_bytes_;
  // The capacity at which the errors last persisted.
  std::optional<std::uint64_t> full_disk_capacity_;
  StorageTime next_space_check_time_ = StorageTime::min();
  bool has_checked_max_age_ = false;
  bool has_regained_space_ = false;
  std::optional<ChunkFile> oldest_file_;
  // Chosen for lack of space, while its held extents are being copied.
  std::optional<ChunkFile> pending_file_;
  // The first and the latest of the current series of errors.
  StorageTime first_disk_full_time_;
  std::optional<StorageTime> last_disk_full_time_;
  bool is_shortened_ = false;
  std::uint64_t deleted_bytes_ = 0;
};

}  // namespace ridgeline::archive
