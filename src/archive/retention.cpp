#include "archive/retention.h"

#include "archive/deletion_order.h"

namespace ridgeline::archive {
namespace {

// Kept free under the quota for what is written between two polls.
constexpr std::uint64_t kMaxHeadroomBytes = std::uint64_t{64} << 20;
constexpr Duration kDiskFullGracePeriod = 30s;
// A failing write is retried more often than this.
constexpr Duration kMaxDiskFullErrorGap = 2s;
constexpr Duration kHoldPollInterval = 10ms;
constexpr Duration kSpaceCheckInterval = 1s;
// The measured capacity varies by this much while files are being allocated and freed.
constexpr std::uint64_t kCapacityToleranceSegments = 2;

std::uint64_t subtract_saturating(std::uint64_t value, std::uint64_t amount) { return value - std::min(value, amount); }

}  // namespace

StorageTime Retention::poll(StorageTime now, const std::optional<ChunkFile>& unfinished_file) {
  if (!has_checked_max_age_ && index_->withdraw_expiry_by_age(limits_.max_age)) has_regained_space_ = true;
  has_checked_max_age_ = true;
  // Without a disk, the others must not count as having been freed.
  if (std::exchange(disk_change_count_, files_.get_disk_change_count()) != files_.get_disk_change_count())
    peak_bytes_ = 0;
  // The unfinished file counts as used even if the disk has no room for it.
  peak_bytes_ = std::max(peak_bytes_, files_.get_used_bytes() - (unfinished_file ? unfinished_file->size_bytes : 0));
  hold_keeper_.apply_releases(is_freeing_disk_space() || has_recent_disk_full_error(now));
  if (index_.is_busy()) return now;
  const StorageTime deadline = delete_due_file(now, unfinished_file);
  return index_.is_busy() ? deadline : std::min(deadline, check_free_space(now));
}

StorageTime Retention::delete_due_file(StorageTime now, const std::optional<ChunkFile>& unfinished_file) {
  const std::optional<ChunkFile> pending_file = std::exchange(pending_file_, std::nullopt);
  const std::optional<ChunkFile> oldest = index_->find_oldest_file();
  // A file of an offline disk waits for the disk's return, or for IndexRebuilder to drop it.
  if (oldest && !files_.has_file(oldest->number)) return now + kSpaceCheckInterval;
  if (!oldest) {
    oldest_file_.reset();
    disk_full_target_bytes_.reset();
    return StorageTime::max();
  }
  // Old footage copied from a peer is the next to be deleted, so it takes the headroom before it displaces newer files.
  const bool needs_headroom = !unfinished_file || unfinished_file->newest_stored_at >= oldest->newest_stored_at;
  const bool needs_space = is_over_size_limit(needs_headroom);
  const StorageTime expiry_time = oldest->newest_stored_at + limits_.max_age;
  if (now >= expiry_time) return delete_file(now, *oldest, /*is_early=*/false);
  if (!needs_space) is_quota_excess_confirmed_ = false;
  if (needs_space && (is_freeing_disk_space() || confirm_quota_excess(now, needs_headroom))) {
    const ChunkFile file =
        pending_file ? *pending_file
                     : find_earliest_file(index_.wait_for_index(), *oldest, limit_to_quota(measure_disk_capacity()));
    return files_.has_file(file.number) ? delete_file(now, file, /*is_early=*/true) : now + kSpaceCheckInterval;
  }
  oldest_file_ = oldest;
  return needs_space ? std::min(expiry_time, next_quota_check_time_) : expiry_time;
}

StorageTime Retention::delete_file(StorageTime now, const ChunkFile& file, bool is_early) {
  using enum HoldKeeper::Progress;
  const HoldKeeper::Progress progress = hold_keeper_.release_file(file, is_freeing_disk_space());
  if (progress == kKept) return now;
  if (progress == kContinue || progress == kWait) {
    if (is_early) pending_file_ = file;
    return progress == kWait ? now + kHoldPollInterval : now;
  }
  const ExpiryLimit limit{limits_.max_age, is_early ? std::optional(get_size_limit()) : std::nullopt};
  if (progress == kMustShrink) {
    deleted_bytes_ += hold_keeper_.shrink_file(file, now, limit);
  } else {
    // The file goes first, because the index may need the space.
    files_.remove_file(file.number);
    index_.start_task([number = file.number, limit](ExtentIndex& index) { index.expire_file(number, limit); });
    deleted_bytes_ += file.size_bytes;
  }
  is_shortened_ = is_early;
  is_quota_excess_confirmed_ = false;
  return now;
}

StorageTime Retention::check_free_space(StorageTime now) {
  if (now < next_space_check_time_) return next_space_check_time_;
  next_space_check_time_ = now + kSpaceCheckInterval;
  if (has_recent_disk_full_error(now)) return next_space_check_time_;
  const std::uint64_t certain_capacity =
      subtract_saturating(measure_disk_capacity(), kCapacityToleranceSegments * log_.get_target_bytes());
  const std::optional<std::uint64_t> former_capacity = index_->find_early_expiry_capacity();
  if (former_capacity && limit_to_quota(certain_capacity) > *former_capacity) {
    index_->withdraw_early_expiry();
    full_disk_capacity_.reset();
    is_shortened_ = false;
    has_regained_space_ = true;
  }
  if (index_->get_database().has_deferred_writes() && !files_.is_disk_offline()) {
    index_.start_task([free_bytes = files_.get_log_free_bytes()](ExtentIndex& index) {
      index.get_database().flush_deferred_writes(free_bytes);
    });
  }
  return next_space_check_time_;
}

bool Retention::has_recent_disk_full_error(StorageTime now) const {
  return last_disk_full_time_ && now - *last_disk_full_time_ <= kMaxDiskFullErrorGap;
}

std::uint64_t Retention::measure_disk_capacity() {
  constexpr std::uint64_t kMaxCapacityBytes = std::uint64_t{1} << 61;
  return std::min(files_.get_used_bytes() + files_.get_free_bytes(), kMaxCapacityBytes);
}

// Not the measured capacity alone: that lacks the space of removed files until the file system has freed it.
std::uint64_t Retention::get_size_limit() {
  if (!is_freeing_disk_space()) return limits_.quota_bytes;
  return limit_to_quota(std::max(measure_disk_capacity(), full_disk_capacity_.value_or(0)));
}

std::uint64_t Retention::limit_to_quota(std::uint64_t size_bytes) const {
  return limits_.quota_bytes == 0 ? size_bytes : std::min(size_bytes, limits_.quota_bytes);
}

bool Retention::is_over_size_limit(bool needs_headroom) {
  if (disk_full_target_bytes_ && files_.get_used_bytes() > *disk_full_target_bytes_) return true;
  disk_full_target_bytes_.reset();
  return is_over_quota(hold_keeper_.get_held_bytes(), needs_headroom);
}

bool Retention::confirm_quota_excess(StorageTime now, bool needs_headroom) {
  if (is_quota_excess_confirmed_) return true;
  if (now < next_quota_check_time_) return false;
  const std::optional<std::uint64_t> held_bytes = held_size_meter_.measure_bytes();
  is_quota_excess_confirmed_ = held_bytes && is_over_quota(*held_bytes, needs_headroom);
  if (!is_quota_excess_confirmed_)
    next_quota_check_time_ = now + (held_bytes ? kSpaceCheckInterval : kHoldPollInterval);
  return is_quota_excess_confirmed_;
}

bool Retention::is_over_quota(std::uint64_t held_bytes, bool needs_headroom) const {
  // Holds displace other footage from half of the quota at most.
  const std::uint64_t exempt_bytes = subtract_saturating(held_bytes, limits_.quota_bytes / 2);
  // The headroom only keeps the size under the quota, so it must not shrink the other half once holds exceed the quota.
  const std::uint64_t headroom_bytes =
      needs_headroom ? subtract_saturating(std::min(log_.get_target_bytes(), kMaxHeadroomBytes), exempt_bytes) : 0;
  return limits_.quota_bytes != 0 &&
         subtract_saturating(files_.get_used_bytes(), exempt_bytes) + headroom_bytes > limits_.quota_bytes;
}

void Retention::handle_disk_full(StorageTime now) {
  if (!has_recent_disk_full_error(now)) first_disk_full_time_ = now;
  last_disk_full_time_ = now;
  const std::uint64_t capacity_bytes = measure_disk_capacity();
  // A disk that is too small fills again and again at the same capacity. Waiting each time would stop the recording.
  const std::uint64_t tolerance_bytes = kCapacityToleranceSegments * log_.get_target_bytes();
  const bool is_capacity_known =
      full_disk_capacity_ && capacity_bytes <= *full_disk_capacity_ + tolerance_bytes &&
      capacity_bytes + files_.count_recently_removed_bytes() + tolerance_bytes >= *full_disk_capacity_;
  if (!is_capacity_known) {
    if (now - first_disk_full_time_ < kDiskFullGracePeriod) return;
    full_disk_capacity_ = capacity_bytes;
  }
  const std::uint64_t used_bytes = files_.get_used_bytes();
  const std::uint64_t needed_bytes = log_.get_needed_free_bytes();
  const std::uint64_t max_deleted_bytes = std::max(peak_bytes_ / 10, 2 * needed_bytes);
  disk_full_target_bytes_ =
      std::max(subtract_saturating(used_bytes, needed_bytes), subtract_saturating(peak_bytes_, max_deleted_bytes));
}

}  // namespace ridgeline::archive
