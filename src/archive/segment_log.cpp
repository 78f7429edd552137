#include "archive/segment_log.h"

#include <algorithm>

namespace ridgeline::archive {
namespace {

// Bounds the memory of one segment's entries when blocks are small.
constexpr std::size_t kMaxSegmentBlocks = 200'000;
constexpr std::uint64_t kMaxBacklogSegments = 3;
constexpr std::uint64_t kLargeCommitBytes = std::uint64_t{16} << 20;
// Four such segments are a tenth of the archive.
constexpr std::uint64_t kMinSegmentsPerArchive = 40;
// These two keep a new archive from sealing segments faster than they can be compacted.
constexpr std::uint64_t kMinTargetBytes = std::uint64_t{1} << 20;
constexpr Duration kMinTargetAge = 3s;

}  // namespace

SegmentLog::SegmentLog(DataFiles& files, SegmentLimits limits)
    : files_(files),
      limits_(limits),
      recovered_segments_(files.list_files(FileKind::kSegment)),
      recovered_time_(files.get_last_creation_time()) {
  for (const FileNumber number : recovered_segments_) recover_segment(number);
  measure_free_space();
}

void SegmentLog::recover_segment(FileNumber number) {
  sealed_segments_.push_back(number);
  for (RecordScanner scanner = files_.make_scanner(number); !scanner.is_finished();) {
    std::optional<Record> record = scanner.scan_next();
    if (!record) continue;
    files_.convert_times(number, *record);
    for (const RecordEntry& entry : record->entries) {
      recovered_time_ = std::max(recovered_time_, entry.stored_at);
      const auto [position, is_new] = blocks_.try_emplace(get_key(entry.header), StoredBlock{entry, number});
      // Of two copies, either may be torn.
      if (!is_new &&
          is_media_intact(files_.read_bytes(number, entry.media_offset, entry.media_size).view(), entry.checksum)) {
        position->second = {entry, number};
      }
    }
  }
}

void SegmentLog::add_block(const RecordEntry& entry, SharedBytes media) {
  const auto [position, is_new] = blocks_.try_emplace(get_key(entry.header));
  if (!is_new && !position->second.is_committed()) return;
  uncommitted_keys_.push_back(position->first);
  uncommitted_bytes_ += media.size() + sizeof(StoredBlock);
  position->second = {entry, 0, std::move(media)};
}

std::vector<BlockKey> SegmentLog::commit_blocks(StorageTime now) {
  if (uncommitted_keys_.empty()) return {};
  if (!active_segment_) active_segment_ = files_.add_file(FileKind::kSegment, now);
  std::ranges::sort(uncommitted_keys_);

  std::vector<SharedBytes> pieces;
  std::vector<RecordEntry> written;
  for (std::span<const BlockKey> rest = uncommitted_keys_; !rest.empty();) {
    const std::span<const BlockKey> keys = rest.first(std::min(rest.size(), kMaxRecordEntries));
    rest = rest.subspan(keys.size());
    Record record{.offset = written.empty() ? files_.get_size(*active_segment_) : written.back().get_media_end()};
    for (const BlockKey& key : keys) record.entries.push_back(blocks_.at(key).entry);
    pieces.push_back(encode_directory(record));
    for (const BlockKey& key : keys) pieces.push_back(blocks_.at(key).uncommitted_media);
    written.insert(written.end(), record.entries.begin(), record.entries.end());
  }
  try {
    files_.append_and_sync(*active_segment_, pieces);
  } catch (const std::system_error&) {
    const bool has_blocks = active_block_count_ > 0;
    seal_active_segment();
    // On a full disk, each retry would leave another file, and take the space that compaction needs to remove them.
    if (!has_blocks) {
      files_.remove_file(sealed_segments_.back());
      sealed_segments_.pop_back();
    }
    throw;
  }

  for (const RecordEntry& entry : written) blocks_.at(get_key(entry.header)) = {entry, *active_segment_};
  active_block_count_ += written.size();
  measure_free_space();
  const bool is_young = now < get_creation_time(*active_segment_) + kMinTargetAge;
  if (files_.get_size(*active_segment_) >= (is_young ? get_backlog_unit_bytes() : get_target_bytes()) ||
      active_block_count_ >= kMaxSegmentBlocks) {
    seal_active_segment();
  }
  uncommitted_bytes_ = 0;
  return std::exchange(uncommitted_keys_, {});
}

void SegmentLog::remove_block(const StoredBlock& block) {
  const auto found = blocks_.find(get_key(block.entry.header));
  if (found != blocks_.end() && found->second.file == block.file) blocks_.erase(found);
}

StorageTime SegmentLog::seal_old_segment(StorageTime now) {
  if (!active_segment_) return StorageTime::max();
  const StorageTime deadline = get_creation_time(*active_segment_) + limits_.age;
  if (now < deadline) return deadline;
  seal_active_segment();
  return StorageTime::max();
}

void SegmentLog::seal_active_segment() {
  sealed_segments_.push_back(*std::exchange(active_segment_, std::nullopt));
  active_block_count_ = 0;
}

void SegmentLog::remove_oldest_sealed_segment() {
  files_.remove_file(sealed_segments_.front());
  sealed_segments_.pop_front();
  measure_free_space();
}

std::uint64_t SegmentLog::get_target_bytes() const {
  return std::min(limits_.size_bytes, std::max(kMinTargetBytes, files_.get_used_bytes() / kMinSegmentsPerArchive));
}

std::uint64_t SegmentLog::get_backlog_unit_bytes() const {
  return std::clamp(free_bytes_ / (2 * (kMaxBacklogSegments + 1)), get_target_bytes(), limits_.size_bytes);
}

std::uint64_t SegmentLog::get_needed_free_bytes() const {
  std::uint64_t largest_bytes = 0;
  for (const FileNumber number : sealed_segments_) largest_bytes = std::max(largest_bytes, files_.get_size(number));
  return std::max(2 * get_target_bytes(), largest_bytes + uncommitted_bytes_);
}

bool SegmentLog::is_backlog_full() const {
  std::uint64_t size_bytes = 0;
  for (const FileNumber number : sealed_segments_) size_bytes += files_.get_size(number);
  return size_bytes >= kMaxBacklogSegments * get_backlog_unit_bytes() ||
         blocks_.size() >= (kMaxBacklogSegments + 1) * kMaxSegmentBlocks;
}

bool SegmentLog::is_commit_large() const {
  return uncommitted_bytes_ >= std::min(kLargeCommitBytes, get_backlog_unit_bytes() / 2);
}

bool SegmentLog::has_spare_capacity() const {
  return !is_commit_large() && sealed_segments_.size() < kMaxBacklogSegments - 1;
}

bool SegmentLog::is_recovered(const StoredBlock& block) const {
  return std::ranges::binary_search(recovered_segments_, block.file);
}

std::optional<StorageTime> SegmentLog::find_start_time() const {
  const std::optional<FileNumber> oldest = sealed_segments_.empty() ? active_segment_ : sealed_segments_.front();
  if (!oldest) return std::nullopt;
  return get_creation_time(*oldest);
}

}  // namespace ridgeline::archive
