#include "archive/storage.h"

#include <spdlog/spdlog.h>

namespace ridgeline::archive {
namespace {

constexpr Duration kScrubDeferral = 100ms;

std::uint64_t get_segment_bytes(const ArchiveConfig& config) {
  return config.quota_bytes == 0 ? config.segment_bytes : std::min(config.segment_bytes, config.quota_bytes / 8);
}

// A file is deleted as a whole, so the ages in it should differ by a small share of the retention period.
Duration get_max_age_spread(const ArchiveConfig& config) { return config.retention / 16; }

}  // namespace

Storage::Storage(MonotonicTime now, DataFiles& files, const ArchiveConfig& config, bool is_index_discarded,
                 const NodeContext& context)
    : files_(files),
      holds_(files.get_file_system()),
      index_(config.index_path, is_index_discarded),
      rebuilder_(files, index_),
      log_(files, {get_segment_bytes(config), std::min<Duration>(1h, get_max_age_spread(config) / 2)}),
      clock_origin_(now - log_.get_recovered_time().time_since_epoch()),
      store_(files, log_, index_),
      compactor_(files, log_, index_, store_, get_max_age_spread(config), context.run_in_background),
      hold_keeper_(files, log_, index_, store_, holds_),
      retention_(files, log_, index_, holds_, hold_keeper_, {config.retention, config.quota_bytes}),
      oldest_footage_(files),
      scrubber_(files, index_, store_, config.scrub_period, get_time(now)) {
  if (!holds_.is_damaged()) return;
  spdlog::error(
      "the file \"{}\" is damaged or unreadable, so no footage is deleted until a peer restores it; without a peer, "
      "delete the damaged file, restart, and add any missing holds again",
      kHoldFileName);
}

std::vector<BlockKey> Storage::commit_blocks(MonotonicTime now) {
  const std::size_t size_bytes = log_.get_uncommitted_bytes();
  std::vector<BlockKey> keys = log_.commit_blocks(get_time(now));
  compactor_.handle_commit(size_bytes);
  return keys;
}

MonotonicTime Storage::run_maintenance(MonotonicTime now, bool defers_scrub) {
  const StorageTime time = get_time(now);
  const StorageTime retention_deadline = retention_.poll(time, compactor_.get_unfinished_file());
  StorageTime deadline = std::min(retention_deadline, log_.seal_old_segment(time));
  if (rebuilder_.has_work()) {
    rebuilder_.run_step();
    deadline = time;
  }
  // Compaction waits until retention has made room for its output.
  if (retention_deadline > time) deadline = std::min(deadline, compactor_.poll(time));
  if (oldest_footage_.run_step(retention_.get_oldest_file())) deadline = time;
  return clock_origin_ +
         std::min(deadline, defers_scrub ? time + kScrubDeferral : scrubber_.poll(time)).time_since_epoch();
}

Duration Storage::get_oldest_footage_age(MonotonicTime now) const {
  const StorageTime time = get_time(now);
  return time - std::min({time, oldest_footage_.get_time().value_or(time), log_.find_start_time().value_or(time)});
}

void Storage::visit_metrics(const MetricVisitor& visitor) const {
  visitor("archive_blocks_damaged_total", static_cast<double>(store_.get_damaged_block_count()));
  visitor("archive_bytes_compacted_total", static_cast<double>(compactor_.get_written_bytes()));
  visitor("archive_bytes_scrubbed_total", static_cast<double>(scrubber_.get_verified_bytes()));
  visitor("archive_bytes_expired_total", static_cast<double>(retention_.get_deleted_bytes()));
  visitor("archive_held_bytes", static_cast<double>(hold_keeper_.get_held_bytes()));
  visitor("archive_sealed_segments", static_cast<double>(log_.get_sealed_segments().size()));
  visitor("archive_unindexed_files", static_cast<double>(rebuilder_.get_remaining_file_count()));
}

}  // namespace ridgeline::archive
