#include "archive/retention.h"

namespace ridgeline::archive {
namespace {

// Kept free under the quota for what is written between two polls.
constexpr std::uint64_t kMaxHeadroomBytes = std::uint64_t{64} << 20;
constexpr Duration kDiskFullGracePeriod = 30s;
// A failing write is retried more often than this.
constexpr Duration kMaxDiskFullErrorGap = 2s;
constexpr Duration kHoldPollInterval = 10ms;

std::uint64_t subtract_saturating(std::uint64_t value, std::uint64_t amount) { return value - std::min(value, amount); }

}  // namespace

StorageTime Retention::poll(StorageTime now, const std::optional<ChunkFile>& unfinished_file) {
  peak_bytes_ = std::max(peak_bytes_, files_.get_used_bytes());
  hold_keeper_.apply_releases();
  const std::optional<ChunkFile> oldest = index_.find_oldest_file();
  if (!oldest) {
    oldest_file_.reset();
    disk_full_target_bytes_.reset();
    return StorageTime::max();
  }
  const StorageTime expiry_time = oldest->newest_stored_at + limits_.max_age;
  // Old footage copied from a peer is the next to be deleted, so it takes the headroom before it displaces newer files.
  const bool needs_headroom = !unfinished_file || unfinished_file->newest_stored_at >= oldest->newest_stored_at;
  if (!is_over_size_limit(needs_headroom) && now < expiry_time) {
    oldest_file_ = oldest;
    if (limits_.quota_bytes == 0) hold_keeper_.reserve_space(now);
    return expiry_time;
  }
  switch (hold_keeper_.release_file(*oldest, is_freeing_disk_space())) {
    case HoldKeeper::Progress::kContinue:
      return now;
    case HoldKeeper::Progress::kWait:
      return now + kHoldPollInterval;
    case HoldKeeper::Progress::kReleased:
      break;
  }

  is_shortened_ = now < expiry_time;
  // The file goes first, because the index may need the space.
  files_.remove_file(oldest->number);
  index_.expire_file(oldest->number);
  deleted_bytes_ += oldest->size_bytes;
  return now;
}

bool Retention::is_over_size_limit(bool needs_headroom) {
  const std::uint64_t used_bytes = files_.get_used_bytes();
  if (disk_full_target_bytes_ && used_bytes > *disk_full_target_bytes_) return true;
  disk_full_target_bytes_.reset();
  const std::uint64_t headroom_bytes = needs_headroom ? std::min(limits_.segment_bytes, kMaxHeadroomBytes) : 0;
  // Holds displace other footage from half of the quota at most.
  const std::uint64_t exempt_bytes = subtract_saturating(hold_keeper_.get_held_bytes(), limits_.quota_bytes / 2);
  return limits_.quota_bytes != 0 && used_bytes - exempt_bytes + headroom_bytes > limits_.quota_bytes;
}

void Retention::handle_disk_full(StorageTime now) {
  if (!last_disk_full_time_ || now - *last_disk_full_time_ > kMaxDiskFullErrorGap) first_disk_full_time_ = now;
  last_disk_full_time_ = now;
  if (!is_shortened_ && now - first_disk_full_time_ < kDiskFullGracePeriod) return;
  hold_keeper_.free_reserved_space();
  const std::uint64_t used_bytes = files_.get_used_bytes();
  peak_bytes_ = std::max(peak_bytes_, used_bytes);
  // The last commit can double a segment's size, and compaction needs room for a copy of that beside a retried commit.
  const std::uint64_t max_deleted_bytes = std::max(peak_bytes_ / 10, 4 * limits_.segment_bytes);
  disk_full_target_bytes_ = std::max(subtract_saturating(used_bytes, 2 * limits_.segment_bytes),
                                     subtract_saturating(peak_bytes_, max_deleted_bytes));
  disk_full_target_bytes_ = subtract_saturating(*disk_full_target_bytes_, hold_keeper_.get_reserve_bytes());
}

}  // namespace ridgeline::archive
