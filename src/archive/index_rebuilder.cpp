#include "archive/index_rebuilder.h"

#include <algorithm>

namespace ridgeline::archive {
namespace {

constexpr int kRecordsPerStep = 32;
// With more absent files than this, the index belongs to another disk, and clearing it is quicker than deleting rows.
constexpr std::ptrdiff_t kMaxAbsentFiles = 64;

}  // namespace

IndexRebuilder::IndexRebuilder(DataFiles& files, ExtentIndex& index) : files_(files), index_(index) {
  for (const FileNumber number : files.list_files(FileKind::kPartial)) files.remove_file(number);
  // The index has the times from before such a jump. It is emptied first, in case of a crash in between.
  if (files.has_unrecorded_clock_jumps()) index.clear();
  files.record_clock_jumps();
  index.remove_unchecked_files();
  const std::vector<FileNumber> present = files.list_files(FileKind::kChunks);
  const auto is_absent = [&](const ChunkFile& file) { return !std::ranges::binary_search(present, file.number); };
  std::vector<ChunkFile> indexed = index.list_files();
  if (std::ranges::count_if(indexed, is_absent) > kMaxAbsentFiles) {
    index.clear();
    indexed.clear();
  }
  std::vector<FileNumber> current;
  for (const ChunkFile& file : indexed) {
    if (is_absent(file)) {
      index.remove_file(file.number);
    } else {
      files.set_size(file.number, file.size_bytes);
      current.push_back(file.number);
    }
  }
  std::ranges::set_difference(present, current, std::back_inserter(unindexed_files_));
}

void IndexRebuilder::run_step() {
  const FileNumber number = unindexed_files_.front();
  if (!scanner_) {
    scanner_ = files_.make_scanner(number);
    extents_.clear();
    record_bytes_ = 0;
    newest_stored_at_ = StorageTime::min();
  }
  for (int step = 0; step < kRecordsPerStep && !scanner_->is_finished(); ++step) {
    std::optional<Record> record = scanner_->scan_next();
    if (!record || record->entries.empty()) continue;
    files_.convert_times(number, *record);
    record_bytes_ += record->entries.back().get_media_end() - record->offset;
    for (const RecordEntry& entry : record->entries) {
      add_to_extents(extents_, entry, number, record->offset);
      newest_stored_at_ = std::max(newest_stored_at_, entry.stored_at);
    }
  }
  if (!scanner_->is_finished()) return;
  // A file without a readable record is kept for the retention period, counted from its creation.
  if (extents_.empty()) newest_stored_at_ = get_creation_time(number);
  // The rest of the file may be holes.
  if (record_bytes_ > 0) files_.set_size(number, record_bytes_);
  index_.add_file({number, files_.get_size(number), newest_stored_at_}, extents_);
  unindexed_files_.pop_front();
  scanner_.reset();
}

}  // namespace ridgeline::archive
