#include "archive/index_rebuilder.h"

#include <algorithm>

namespace ridgeline::archive {
namespace {

constexpr int kRecordsPerStep = 32;
// With more absent files than this, the index belongs to another disk, and clearing it is quicker than deleting rows.
constexpr std::ptrdiff_t kMaxAbsentFiles = 64;
// Each error can take seconds, and delays the boot.
constexpr int kMaxProbeErrorCount = 3;

// Whether the file has footage that the index lacks because it was cut off or damaged. Throws std::system_error.
bool is_file_replaced(DataFiles& files, const ChunkFile& file) {
  if (!file.scanned_length && !file.damage_offset) return false;
  const std::unique_ptr<File> handle = files.open_unshared_file(file.number);
  if (file.scanned_length && handle->get_size() != *file.scanned_length) return true;
  if (!file.damage_offset) return false;
  const std::optional<Record> record = read_directory(std::bind_front(&File::read, handle.get()), *file.damage_offset);
  return record && std::ranges::all_of(record->entries, [&](const RecordEntry& entry) {
           return is_media_intact(handle->read(entry.media_offset, entry.media_size).view(), entry.checksum);
         });
}

}  // namespace

IndexRebuilder::IndexRebuilder(DataFiles& files, ExtentIndex& index) : files_(files), index_(index) {
  for (const FileNumber number : files.list_files(FileKind::kPartial)) files.remove_file(number);
  const std::vector<FileNumber> present = files.list_files(FileKind::kChunks);
  const auto is_absent = [&](const ChunkFile& file) { return !std::ranges::binary_search(present, file.number); };
  std::vector<ChunkFile> indexed = index.list_files();
  if (std::ranges::count_if(indexed, is_absent) > kMaxAbsentFiles) {
    index.clear();
    indexed.clear();
  }
  int error_count = 0;
  const auto is_replaced = [&](const ChunkFile& file) {
    try {
      return error_count < kMaxProbeErrorCount && is_file_replaced(files, file);
    } catch (const std::system_error&) {
      ++error_count;
      return false;
    }
  };
  std::vector<FileNumber> current;
  for (const ChunkFile& file : indexed) {
    if (is_absent(file) || files.has_new_times(file.number) || is_replaced(file)) {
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
    intact_end_ = 0;
    newest_stored_at_ = StorageTime::min();
  }
  for (int step = 0; step < kRecordsPerStep && !scanner_->is_finished(); ++step) {
    std::optional<Record> record = scanner_->scan_next();
    if (!record || record->entries.empty()) continue;
    files_.convert_times(number, *record);
    record_bytes_ += record->entries.back().get_media_end() - record->offset;
    if (record->offset == intact_end_) intact_end_ = record->entries.back().get_media_end();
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
  ChunkFile file{.number = number,
                 .size_bytes = files_.get_size(number),
                 .newest_stored_at = newest_stored_at_,
                 .scanned_length = scanner_->get_file_size()};
  if (intact_end_ < scanner_->get_file_size()) file.damage_offset = intact_end_;
  index_.add_file(file, extents_);
  unindexed_files_.pop_front();
  scanner_.reset();
}

}  // namespace ridgeline::archive
