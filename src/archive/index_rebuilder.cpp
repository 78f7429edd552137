#include "archive/index_rebuilder.h"

#include <algorithm>

namespace ridgeline::archive {
namespace {

// With more absent files than this, and than present ones, clearing the index is quicker than deleting rows.
constexpr std::size_t kMaxAbsentFiles = 64;
// A disk that returns sooner, as after a bus reset, needs neither a scan nor a refill.
constexpr Duration kOfflineGracePeriod = 30s;
constexpr std::size_t kScansPerDisk = 2;
// Consecutive files have their rows on the same pages, which a batch writes once.
constexpr std::ptrdiff_t kFilesPerBatch = 32;
// Each report restarts reconciliation. In this time, a refill copies less than the first batch has held.
constexpr Duration kLossReportInterval = 1min;

}  // namespace

IndexRebuilder::IndexRebuilder(DataFiles& files, IndexQueue& index) : files_(files), index_(index) {
  for (const FileNumber number : files.list_files(FileKind::kPartial)) files.remove_file(number);
  // The index has the times from before such a jump. It is emptied first, in case of a crash in between.
  if (files.has_unrecorded_clock_jumps()) index->clear();
  files.record_clock_jumps();
  compare_files();
  if (!may_drop_absent_files()) return;
  if (absent_files_.size() > std::max(kMaxAbsentFiles, files.list_files(FileKind::kChunks).size())) {
    index->clear();
    compare_files();
  } else if (absent_files_.size() <= kMaxAbsentFiles) {
    index->remove_files(std::exchange(absent_files_, {}));
  }
}

void IndexRebuilder::compare_files() {
  index_->remove_unchecked_files();
  std::vector<FileNumber> indexed;
  std::vector<FileNumber> absent;
  for (const ChunkFile& file : index_->list_files()) {
    (files_.has_file(file.number) ? indexed : absent).push_back(file.number);
    if (files_.has_file(file.number)) files_.set_size(file.number, file.size_bytes);
  }
  if (absent.size() > absent_files_.size()) absence_time_ = files_.get_time();
  // Retention waits for the oldest.
  absent_files_.assign(absent.rbegin(), absent.rend());
  batch_start_time_.reset();
  scans_.clear();
  unindexed_files_.clear();
  std::ranges::set_difference(files_.list_files(FileKind::kChunks), indexed, std::back_inserter(unindexed_files_));
  disk_change_count_ = files_.get_disk_change_count();
}

// A node waits out an outage of all its footage disks.
bool IndexRebuilder::may_drop_absent_files() const {
  const DiskSet& disks = files_.get_disks();
  return !disks.has_offline_disk() ||
         (disks.count_online_footage_disks() > 0 && files_.get_time() >= absence_time_ + kOfflineGracePeriod);
}

// The other users of the index get it for as long as each batch has had it.
bool IndexRebuilder::drop_absent_files() {
  const MonotonicTime now = files_.get_time();
  if (batch_start_time_) next_batch_time_ = now + (now - *std::exchange(batch_start_time_, std::nullopt));
  if (now < next_batch_time_) return false;
  const auto begin = absent_files_.end() - std::min(std::ssize(absent_files_), kFilesPerBatch);
  index_.start_task(
      [batch = std::vector(begin, absent_files_.end())](ExtentIndex& index) { index.remove_files(batch); });
  absent_files_.erase(begin, absent_files_.end());
  batch_start_time_ = absent_files_.empty() ? std::nullopt : std::optional(now);
  if (absent_files_.empty() || now >= next_report_time_) {
    has_lost_files_ = true;
    next_report_time_ = now + kLossReportInterval;
  }
  return true;
}

bool IndexRebuilder::run_step() {
  if (disk_change_count_ != files_.get_disk_change_count()) compare_files();
  // Before the scans, whose extents may replace theirs.
  if (!absent_files_.empty() && may_drop_absent_files()) return drop_absent_files();
  bool has_advanced = false;
  for (; !scans_.empty() && scans_.front().scanner.is_finished(); scans_.pop_front()) {
    index_file(scans_.front());
    has_advanced = true;
  }
  const std::size_t max_scan_count = kScansPerDisk * files_.get_disks().get_count();
  for (; scans_.size() < max_scan_count && !unindexed_files_.empty(); unindexed_files_.pop_front()) {
    scans_.push_back({FileScanner(files_, unindexed_files_.front())});
  }
  for (Scan& scan : scans_) has_advanced = advance_scan(scan) || has_advanced;
  return has_advanced;
}

bool IndexRebuilder::advance_scan(Scan& scan) {
  const auto records = scan.scanner.is_finished() ? std::nullopt : scan.scanner.scan_records();
  if (!records) return false;
  for (const Record& record : *records) {
    scan.record_bytes += record.entries.back().get_media_end() - record.offset;
    for (const RecordEntry& entry : record.entries) {
      add_to_extents(scan.extents, entry, scan.scanner.get_number(), record.offset);
      scan.newest_stored_at = std::max(scan.newest_stored_at, entry.stored_at);
    }
  }
  return true;
}

void IndexRebuilder::index_file(const Scan& scan) {
  const FileNumber number = scan.scanner.get_number();
  // The rest of the file may be holes. A file without a readable record is kept for the retention period, counted from
  // its creation.
  const ChunkFile file = scan.extents.empty()
                             ? ChunkFile{number, scan.scanner.get_file_size(), get_creation_time(number)}
                             : ChunkFile{number, scan.record_bytes, scan.newest_stored_at};
  files_.set_size(number, file.size_bytes);
  index_.add_file(file, scan.extents);
}

}  // namespace ridgeline::archive
