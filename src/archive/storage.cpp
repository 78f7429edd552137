#include "archive/storage.h"

#include <spdlog/spdlog.h>

namespace ridgeline::archive {
namespace {

constexpr Duration kScrubDeferral = 100ms;
constexpr Duration kMaxClockLead = 1min;

std::uint64_t get_segment_bytes(const ArchiveConfig& config) {
  return config.quota_bytes == 0 ? config.segment_bytes : std::min(config.segment_bytes, config.quota_bytes / 8);
}

// A file is deleted as a whole, so the ages in it should differ by a small share of the retention period.
Duration get_max_age_spread(const ArchiveConfig& config) { return config.retention / 16; }

}  // namespace

Storage::Storage(MonotonicTime now, DataFiles& files, const ArchiveConfig& config, bool is_index_discarded)
    : files_(files),
      holds_(files.get_disks().get_file_system(kDataDirectory)),
      index_(files.get_disks(), config.index_path, is_index_discarded),
      rebuilder_(files, index_),
      log_(files, {get_segment_bytes(config), std::min<Duration>(1h, get_max_age_spread(config) / 2)}),
      clock_origin_(now - log_.get_recovered_time().time_since_epoch()),
      store_(files, log_, index_),
      compactor_(files, log_, index_, store_, get_max_age_spread(config)),
      refill_writer_(files, index_, store_, get_segment_bytes(config) / 4, get_max_age_spread(config)),
      hold_keeper_(files, log_, index_, store_, holds_),
      retention_(files, log_, index_, holds_, hold_keeper_, {config.retention, config.quota_bytes}),
      oldest_footage_(files),
      preloader_(files.get_disks(), config.index_path) {
  for (DiskIndex disk = 0; disk < files.get_disks().get_count(); ++disk)
    scrubbers_.emplace_back(files, index_, store_, disk, config.scrub_period, get_time(now));
  hold_mirror_.poll();
  if (!holds_.is_damaged()) return;
  spdlog::error(
      "the file \"{}\" is damaged or unreadable, so no footage is deleted until a peer restores it; without a peer, "
      "delete the damaged file, restart, and add any missing holds again",
      kHoldFileName);
}

void Storage::start_commit(MonotonicTime now) {
  compactor_.handle_commit(log_.get_uncommitted_bytes());
  log_.start_commit(get_time(now));
}

void Storage::handle_disk_full(MonotonicTime now, bool is_commit) {
  log_.measure_free_space();
  if (is_commit && files_.get_disks().has_footage_disks() &&
      files_.list_files(FileKind::kChunks, kDataDirectory).empty())
    return;
  retention_.handle_disk_full(get_time(now));
}

MonotonicTime Storage::run_maintenance(MonotonicTime now, bool defers_scrub) {
  const StorageTime time = get_time(now);
  // A disk has come online with a later storage clock than this boot found. New files must not seem that much older.
  if (files_.get_last_creation_time() > time + kMaxClockLead)
    throw StaleIndexError("a disk has files from after the storage clock");
  preloader_.poll();
  hold_mirror_.poll();
  StorageTime deadline = log_.seal_old_segment(time);
  if (!index_.is_busy()) deadline = std::min(deadline, run_index_users(time, defers_scrub));
  if (oldest_footage_.run_step(retention_.get_oldest_file())) deadline = time;
  return clock_origin_ + std::min(deadline, time + 1h).time_since_epoch();
}

// A step that needs lookups is skipped once an earlier one has started a task, whose completion causes another call.
StorageTime Storage::run_index_users(StorageTime time, bool defers_scrub) {
  const bool lacks_runs = index_->lacks_runs();
  StorageTime deadline = StorageTime::max();
  for (DiskIndex disk = 0; disk < scrubbers_.size(); ++disk) {
    const bool is_deferred = defers_scrub || files_.get_disks().is_in_read_burst(disk);
    deadline = std::min(deadline, is_deferred ? time + kScrubDeferral : scrubbers_[disk].poll(time));
  }
  const StorageTime retention_deadline = retention_.poll(time, compactor_.get_unfinished_file());
  deadline = std::min({deadline, retention_deadline, refill_writer_.poll(time)});
  if (!index_.is_busy() && rebuilder_.has_work() && rebuilder_.run_step()) deadline = time;
  // Compaction waits until retention has made room for its output.
  if (retention_deadline > time) deadline = std::min(deadline, compactor_.poll(time));
  if (lacks_runs && preloader_.is_finished()) {
    index_.start_task(&ExtentIndex::list_next_runs);
    deadline = time;
  }
  return deadline;
}

Duration Storage::get_oldest_footage_age(MonotonicTime now) const {
  const StorageTime time = get_time(now);
  return time - std::min({time, oldest_footage_.get_time().value_or(time), log_.find_start_time().value_or(time)});
}

void Storage::visit_metrics(const MetricVisitor& visitor) const {
  visitor("archive_blocks_damaged_total", static_cast<double>(store_.get_damaged_block_count()));
  visitor("archive_bytes_compacted_total", static_cast<double>(compactor_.get_written_bytes()));
  std::uint64_t scrubbed_bytes = 0;
  for (const Scrubber& scrubber : scrubbers_) scrubbed_bytes += scrubber.get_verified_bytes();
  visitor("archive_bytes_scrubbed_total", static_cast<double>(scrubbed_bytes));
  visitor("archive_bytes_expired_total", static_cast<double>(retention_.get_deleted_bytes()));
  visitor("archive_held_bytes", static_cast<double>(hold_keeper_.get_held_bytes()));
  visitor("archive_sealed_segments", static_cast<double>(log_.get_sealed_segments().size()));
  visitor("archive_absent_files", static_cast<double>(rebuilder_.get_absent_file_count()));
  visitor("archive_unindexed_files", static_cast<double>(rebuilder_.get_remaining_file_count()));
}

}  // namespace ridgeline::archive
