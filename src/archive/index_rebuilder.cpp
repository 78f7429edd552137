#include "archive/index_rebuilder.h"

#include <algorithm>

namespace ridgeline::archive {
namespace {

// With more absent files than this, and than present ones, clearing the index is quicker than deleting rows.
constexpr std::size_t kMaxAbsentFiles = 64;
// A disk that returns sooner, as after a bus reset, needs neither a scan nor a refill.
constexpr Duration kOfflineGracePeriod = 30s;
constexpr std::size_t kScansPerDisk = 2;

}  // namespace

IndexRebuilder::IndexRebuilder(DataFiles& files, ExtentIndex& index) : files_(files), index_(index) {
  for (const FileNumber number : files.list_files(FileKind::kPartial)) files.remove_file(number);
  // The index has the times from before such a jump. It is emptied first, in case of a crash in between.
  if (files.has_unrecorded_clock_jumps()) index.clear();
  files.record_clock_jumps();
  compare_files();
  if (!may_drop_absent_files()) return;
  if (absent_files_.size() > std::max(kMaxAbsentFiles, files.list_files(FileKind::kChunks).size())) {
    index.clear();
    compare_files();
  } else if (absent_files_.size() <= kMaxAbsentFiles) {
    for (const FileNumber number : std::exchange(absent_files_, {})) index.remove_file(number);
  }
}

void IndexRebuilder::compare_files() {
  index_.remove_unchecked_files();
  std::vector<FileNumber> indexed;
  std::vector<FileNumber> absent;
  for (const ChunkFile& file : index_.list_files()) {
    (files_.has_file(file.number) ? indexed : absent).push_back(file.number);
    if (files_.has_file(file.number)) files_.set_size(file.number, file.size_bytes);
  }
  if (absent.size() > absent_files_.size()) absence_time_ = files_.get_time();
  // Retention waits for the oldest.
  absent_files_.assign(absent.rbegin(), absent.rend());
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

bool IndexRebuilder::run_step() {
  if (disk_change_count_ != files_.get_disk_change_count()) compare_files();
  // Before the scans, whose extents may replace theirs.
  if (!absent_files_.empty() && may_drop_absent_files()) {
    if (index_.remove_file_part(absent_files_.back())) absent_files_.pop_back();
    has_lost_files_ = true;
    return true;
  }
  const std::size_t max_scan_count = kScansPerDisk * files_.get_disks().get_count();
  for (; scans_.size() < max_scan_count && !unindexed_files_.empty(); unindexed_files_.pop_front()) {
    scans_.push_back({FileScanner(files_, unindexed_files_.front())});
  }
  if (!scans_.empty() && scans_.front().scanner.is_finished()) {
    index_file(scans_.front());
    scans_.pop_front();
    return true;
  }
  bool has_advanced = false;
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
