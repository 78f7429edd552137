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
// Twice a commit of 400 cameras. Smaller commits stay in the page cache, where replays of the last minutes find them
// without a seek per block. Larger ones show heavy load, under which filling the cache is the bottleneck.
constexpr std::size_t kMinDirectAppendBytes = 1'500'000;

void append_and_sync(FileSystem& file_system, File& file, std::span<const SharedBytes> pieces, bool is_new) {
  file.append(pieces);
  file.sync();
  if (is_new) file_system.sync_directory();
}

}  // namespace

SegmentLog::SegmentLog(DataFiles& files, SegmentLimits limits)
    : files_(files),
      limits_(limits),
      recovered_segments_(files.list_files(FileKind::kSegment)),
      recovered_time_(files.get_last_creation_time()) {
  for (const FileNumber number : recovered_segments_) recover_segment(number);
  measure_free_space();
  if (!files.get_disks().has_footage_disks()) return;
  // The backlog must fit on the data directory's disk, however large the archive is.
  std::uint64_t capacity_bytes = free_bytes_;
  for (const FileNumber number : recovered_segments_) capacity_bytes += files.get_size(number);
  limits_.size_bytes =
      std::min(limits_.size_bytes, std::max(kMinTargetBytes, capacity_bytes / (2 * (kMaxBacklogSegments + 1))));
}

void SegmentLog::recover_segment(FileNumber number) {
  sealed_segments_.push_back(number);
  FileReader reader = files_.open_reader(number);
  const auto check_read = [&](std::uint64_t offset) {
    const bool has_failed = reader.has_error();
    reader.clear_error();
    if (!has_failed) return;
    files_.record_read(number, offset, has_failed);
    files_.require_persistent_errors(number);
  };
  const auto read_bytes = [&](std::uint64_t offset, std::size_t size_bytes) {
    SharedBytes bytes = reader.read_bytes(offset, size_bytes);
    check_read(offset);
    return bytes;
  };
  check_read(0);
  files_.set_size(number, reader.get_size());
  for (RecordScanner scanner(read_bytes, reader.get_size()); !scanner.is_finished();) {
    std::optional<Record> record = scanner.scan_next();
    if (!record) continue;
    files_.convert_times(number, *record);
    for (const RecordEntry& entry : record->entries) {
      recovered_time_ = std::max(recovered_time_, entry.stored_at);
      const auto [position, is_new] = blocks_.try_emplace(get_key(entry.header), StoredBlock{entry, number});
      // Of two copies, either may be torn.
      if (!is_new && is_media_intact(read_bytes(entry.media_offset, entry.media_size).view(), entry.checksum)) {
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

void SegmentLog::start_commit(StorageTime now) {
  Commit& commit =
      commit_.emplace(Commit{std::exchange(uncommitted_keys_, {}), {}, std::exchange(uncommitted_bytes_, 0)});
  if (commit.keys.empty()) return;
  if (!active_segment_) {
    active_segment_ = files_.add_file(FileKind::kSegment, now);
    active_file_ = std::make_shared<std::unique_ptr<File>>();
  }
  std::ranges::sort(commit.keys);
  std::vector<SharedBytes> pieces;
  const std::uint64_t begin_offset = files_.get_size(*active_segment_);
  std::uint64_t end_offset = begin_offset;
  for (std::span<const BlockKey> rest = commit.keys; !rest.empty();) {
    const std::span<const BlockKey> keys = rest.first(std::min(rest.size(), kMaxRecordEntries));
    rest = rest.subspan(keys.size());
    Record record{.offset = end_offset};
    for (const BlockKey& key : keys) record.entries.push_back(blocks_.at(key).entry);
    pieces.push_back(encode_directory(record));
    for (const BlockKey& key : keys) pieces.push_back(blocks_.at(key).uncommitted_media);
    commit.entries.insert(commit.entries.end(), record.entries.begin(), record.entries.end());
    end_offset = record.entries.back().get_media_end();
  }
  const bool is_direct = end_offset - begin_offset >= kMinDirectAppendBytes;
  if (is_direct) active_direct_bytes_ += end_offset - begin_offset;
  const auto write = [file = active_file_, name = files_.get_name(*active_segment_), pieces = std::move(pieces),
                      is_direct](FileSystem& file_system) {
    const bool is_new = *file == nullptr;
    if (is_new) *file = file_system.open_file(name);
    (*file)->set_direct_writes(is_direct);
    append_and_sync(file_system, **file, pieces, is_new);
    return CommitResult{file_system.get_free_bytes()};
  };
  commit.task = files_.get_disks().start_task(kDataDirectory, IoClass::kCommit, write);
}

std::optional<std::vector<BlockKey>> SegmentLog::finish_commit(StorageTime now) {
  if (commit_->task && !commit_->task->is_done) return std::nullopt;
  Commit commit = *std::exchange(commit_, std::nullopt);
  if (!commit.task) return std::move(commit.keys);
  try {
    free_bytes_ = commit.task->get_result().free_bytes;
  } catch (const std::system_error&) {
    abandon_commit(std::move(commit));
    throw;
  }
  files_.set_size(*active_segment_, commit.entries.back().get_media_end());
  for (const RecordEntry& entry : commit.entries) blocks_.at(get_key(entry.header)) = {entry, *active_segment_};
  active_block_count_ += commit.entries.size();
  const Duration age = now - get_creation_time(*active_segment_);
  if (files_.get_size(*active_segment_) >= (age < kMinTargetAge ? get_backlog_unit_bytes() : get_target_bytes()) ||
      active_block_count_ >= kMaxSegmentBlocks || age >= limits_.age) {
    seal_active_segment();
  }
  return std::move(commit.keys);
}

void SegmentLog::abandon_commit(Commit commit) {
  uncommitted_keys_.insert(uncommitted_keys_.end(), commit.keys.begin(), commit.keys.end());
  uncommitted_bytes_ += commit.size_bytes;
  const bool has_blocks = active_block_count_ > 0;
  const std::shared_ptr<std::unique_ptr<File>> file = active_file_;
  seal_active_segment();
  // On a full disk, each retry would leave another file, and take the space that compaction needs to remove them.
  if (!has_blocks) {
    files_.remove_file(sealed_segments_.back());
    sealed_segments_.pop_back();
  } else {
    files_.set_size(sealed_segments_.back(), (*file)->get_size());
  }
}

void SegmentLog::remove_block(const StoredBlock& block) {
  const auto found = blocks_.find(get_key(block.entry.header));
  if (found != blocks_.end() && found->second.file == block.file) blocks_.erase(found);
}

StorageTime SegmentLog::seal_old_segment(StorageTime now) {
  if (!active_segment_ || is_committing()) return StorageTime::max();
  const StorageTime deadline = get_creation_time(*active_segment_) + limits_.age;
  if (now < deadline) return deadline;
  seal_active_segment();
  return StorageTime::max();
}

void SegmentLog::seal_active_segment() {
  if (2 * std::exchange(active_direct_bytes_, 0) > files_.get_size(*active_segment_))
    uncached_segments_.insert(*active_segment_);
  active_file_.reset();
  sealed_segments_.push_back(*std::exchange(active_segment_, std::nullopt));
  active_block_count_ = 0;
}

void SegmentLog::remove_oldest_sealed_segment() {
  files_.remove_file(sealed_segments_.front());
  uncached_segments_.erase(sealed_segments_.front());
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
  return std::max(2 * get_target_bytes(), largest_bytes + count_unsynced_bytes());
}

std::uint64_t SegmentLog::count_sealed_bytes() const {
  std::uint64_t size_bytes = 0;
  for (const FileNumber number : sealed_segments_) size_bytes += files_.get_size(number);
  return size_bytes;
}

bool SegmentLog::is_backlog_full() const {
  return count_sealed_bytes() >= kMaxBacklogSegments * get_backlog_unit_bytes() ||
         blocks_.size() >= (kMaxBacklogSegments + 1) * kMaxSegmentBlocks;
}

// The running commit counts, since its blocks return if it fails. Each retry would otherwise admit more.
bool SegmentLog::is_commit_large() const {
  return count_unsynced_bytes() >= std::min(kLargeCommitBytes, get_backlog_unit_bytes() / 2);
}

// Each boot seals a segment early. The next reconciliation must not wait for the compaction of such small ones.
bool SegmentLog::has_spare_capacity() const {
  constexpr std::uint64_t kLimit = kMaxBacklogSegments - 1;
  return !is_commit_large() && (sealed_segments_.size() < kLimit || count_sealed_bytes() < kLimit * get_target_bytes());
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
