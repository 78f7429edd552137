#include "archive/block_store.h"

#include <algorithm>

namespace ridgeline::archive {
namespace {

// One request to a disk. It takes about as long as the seek.
constexpr std::size_t kMaxRunBytes = std::size_t{2} << 20;
// What a block is charged at least, which bounds the lookups of one prefetch.
constexpr std::size_t kMinBlockCostBytes = 4096;
// They are on different disks, whose rates add up.
constexpr int kReadAheadRecordCount = 4;
// Starting an index query costs about as much as stepping through this many rows.
constexpr int kLookupCostRows = 8;

bool is_selected(const Extent& extent, const BlockFilter& filter) {
  const auto& [times, skipped, keyframes_only] = filter;
  const bool is_skipped = skipped.begin <= extent.times.begin && extent.times.end <= skipped.end;
  return !is_skipped && (times == TimeRange{} || extent.times.overlaps(times));
}

// The extents that the blocks of `extent` form in its `record`, without `omitted_block`.
std::vector<Extent> split_extent(const Extent& extent, const Record& record, BlockNumber omitted_block) {
  std::vector<Extent> parts;
  for (const RecordEntry& entry : record.entries) {
    const BlockNumber number = entry.get_number();
    if (number < extent.blocks.begin || number >= extent.blocks.end || number == omitted_block) continue;
    add_to_extents(parts, entry, extent.file, extent.record_offset);
  }
  return parts;
}

}  // namespace

const StoredBlock* BlockStore::find_logged_block(CameraId camera, BlockRange blocks) const {
  const auto first = log_.get_blocks().lower_bound({camera, blocks.begin});
  return first != log_.get_blocks().end() && first->first < BlockKey{camera, blocks.end} ? &first->second : nullptr;
}

std::optional<StoredBlock> BlockStore::find_first_block(CameraId camera, BlockRange blocks, const BlockFilter& filter) {
  const StoredBlock* logged = find_logged_block(camera, blocks);
  if (logged != nullptr) blocks.end = logged->entry.get_number();
  while (const std::optional<Extent> extent = find_first_extent(camera, blocks, filter)) {
    if (auto block = find_block_in_extent(*extent, {std::max(blocks.begin, extent->blocks.begin), blocks.end}, filter))
      return block;
    blocks.begin = extent->blocks.end;
  }
  return logged != nullptr ? std::optional(*logged) : std::nullopt;
}

std::optional<ListedBlock> BlockStore::find_indexed_keyframe(CameraId camera, BlockRange blocks,
                                                             const BlockFilter& filter) {
  if (const StoredBlock* logged = find_logged_block(camera, blocks)) blocks.end = logged->entry.get_number();
  const std::optional<Extent> extent = find_first_extent(camera, blocks, filter);
  // A listing must not offer what a fetch is known to lack.
  if (!extent || !files_.has_file(extent->file) || read_errors_.contains({extent->file, extent->record_offset}))
    return std::nullopt;
  const std::optional<std::vector<ListedBlock>> keyframes = index_->find_keyframes(*extent);
  if (!keyframes) return std::nullopt;
  for (const ListedBlock& keyframe : *keyframes) {
    if (blocks.overlaps({keyframe.number, keyframe.number + 1}) && !filter.skipped.contains(keyframe.capture_utc))
      return keyframe;
  }
  return ListedBlock{std::min(blocks.end, extent->blocks.end) - 1};
}

std::optional<Extent> BlockStore::find_first_extent(CameraId camera, BlockRange blocks, const BlockFilter& filter) {
  if (!index_.may_contain({camera, blocks.begin})) return std::nullopt;
  if (last_extent_change_count_ == index_->get_change_count() && last_extent_.camera == camera &&
      last_extent_.blocks.begin <= blocks.begin && last_extent_.blocks.overlaps(blocks) &&
      is_selected(last_extent_, filter)) {
    return last_extent_;
  }
  std::optional<Extent> first;
  index_->visit_extents(camera, blocks, [&](const Extent& extent) {
    if (is_selected(extent, filter)) first = last_extent_ = extent;
    return !first;
  });
  if (first) last_extent_change_count_ = index_->get_change_count();
  return first;
}

std::optional<StoredBlock> BlockStore::find_block_in_extent(const Extent& extent, BlockRange blocks,
                                                            const BlockFilter& filter) {
  const BlockNumber number = blocks.begin;
  const auto directory = load_directory(extent);
  if (!directory) return std::nullopt;
  if (const Record* record = directory->get()) {
    auto entry = std::ranges::lower_bound(record->entries, number, {}, &RecordEntry::get_number);
    if (entry != record->entries.end() && get_key(entry->header) == BlockKey{extent.camera, number}) {
      const BlockNumber end = std::min(blocks.end, extent.blocks.end);
      const auto is_rejected = [&](const BlockHeader& header) {
        return (filter.keyframes_only && !header.is_keyframe) || filter.skipped.contains(header.capture_utc);
      };
      while (is_rejected(entry->header) && entry + 1 != record->entries.end() && entry[1].get_number() < end) ++entry;
      return StoredBlock{*entry, extent.file};
    }
  }
  index_->replace_extent(extent, {});
  report_loss(extent.camera, extent.blocks);
  return std::nullopt;
}

std::optional<std::shared_ptr<const Record>> BlockStore::load_directory(const Extent& extent) {
  // Its disk is offline. IndexRebuilder decides whether the file is lost.
  if (!files_.has_file(extent.file)) {
    unreadable_file_ = extent.file;
    return std::nullopt;
  }
  auto directory = cache_.get_directory(extent.file, extent.record_offset);
  if (!directory) report_read_error(extent.file, extent.record_offset, {extent.camera, extent.blocks});
  return directory;
}

std::size_t BlockStore::prefetch_media(CameraId camera, std::vector<BlockRange>& ranges, std::size_t max_bytes,
                                       IoClass io_class, DiskTasks& tasks) {
  std::vector<StoredBlock> run;
  const auto start_run = [&] {
    if (!run.empty()) tasks.push_back(cache_.prefetch_media(std::exchange(run, {}), io_class));
  };
  std::size_t total_bytes = 0;
  try {
    while (!ranges.empty() && total_bytes < max_bytes) {
      const std::optional<StoredBlock> block = find_first_block(camera, ranges.back());
      if (!block) {
        ranges.pop_back();
        continue;
      }
      const RecordEntry& entry = block->entry;
      ranges.back().begin = entry.get_number() + 1;
      total_bytes += std::max<std::size_t>(entry.media_size, kMinBlockCostBytes);
      if (!block->is_committed()) continue;
      if (!run.empty() && (run.back().file != block->file || run.back().entry.get_media_end() != entry.media_offset ||
                           entry.get_media_end() - run.front().entry.media_offset > kMaxRunBytes)) {
        start_run();
      }
      run.push_back(*block);
    }
  } catch (const ReadPending& pending) {
    tasks.push_back(pending.task);
  }
  start_run();
  return total_bytes;
}

void BlockStore::prefetch_directories(CameraId camera, BlockRange blocks, BlockFilter filter, Duration stride,
                                      std::size_t max_count) {
  TimeRange& skipped = filter.skipped;
  index_->visit_extents(camera, blocks, [&](const Extent& extent) {
    if (!is_selected(extent, filter) || !files_.has_file(extent.file)) return true;
    if (filter.keyframes_only && extent.has_indexed_keyframes) return false;
    cache_.prefetch_directory(extent.file, extent.record_offset);
    if (stride > 0s) {
      const UtcTime first = skipped.contains(extent.times.begin) ? skipped.end : extent.times.begin;
      const UtcTime last = first + std::max<Duration>(extent.times.end - 1us - first, 0us) / stride * stride;
      skipped = {last, last + stride};
    }
    return --max_count > 0;
  });
}

void BlockStore::read_block_ahead(BlockKey key) {
  const std::optional<Extent> extent = find_first_extent(key.camera, {key.number, key.number + 1});
  if (extent && files_.has_file(extent->file)) cache_.read_block_ahead(extent->file, extent->record_offset, key.number);
}

void BlockStore::read_ahead(BlockKey key) {
  int record_count = 0;
  index_->visit_extents(key.camera, BlockRange{key.number}, [&](const Extent& extent) {
    if (files_.has_file(extent.file)) cache_.read_record_ahead(extent.file, extent.record_offset);
    return ++record_count < kReadAheadRecordCount;
  });
}

std::optional<SharedBytes> BlockStore::read_media(const StoredBlock& block) {
  if (!block.is_committed()) return block.uncommitted_media;
  std::optional<SharedBytes> media = cache_.get_media(block);
  if (!media) {
    const BlockKey key = get_key(block.entry.header);
    const BlockRange blocks{key.number, key.number + 1};
    const std::optional<Extent> extent = find_first_extent(key.camera, blocks);
    if (extent && extent->file == block.file) {
      report_read_error(block.file, extent->record_offset, {key.camera, extent->blocks});
    } else {
      report_read_error(block.file, block.entry.media_offset, {key.camera, blocks});
    }
  } else if (!is_media_intact(media->view(), block.entry.checksum)) {
    remove_damaged_block(block);
    media.reset();
  }
  return media;
}

void BlockStore::report_read_error(FileNumber file, std::uint64_t offset, CameraRange range) {
  unreadable_file_ = file;
  cameras_with_read_errors_.insert(range.camera);
  if (!read_errors_[{file, offset}].insert(range.blocks.end).second) return;
  report_loss(range.camera, range.blocks);
  if (!files_.has_file(read_errors_.begin()->first.first)) read_errors_.erase(read_errors_.begin());
}

void BlockStore::remove_damaged_block(const StoredBlock& block) {
  const BlockKey key = get_key(block.entry.header);
  const BlockRange damaged{key.number, key.number + 1};
  const std::optional<Extent> extent = find_first_extent(key.camera, damaged);
  const auto record = extent && extent->file == block.file ? load_directory(*extent).value_or(nullptr) : nullptr;
  log_.remove_block(block);
  if (record != nullptr) index_->replace_extent(*extent, split_extent(*extent, *record, key.number));
  report_loss(key.camera, damaged);
}

void BlockStore::report_loss(CameraId camera, BlockRange blocks) {
  damaged_block_count_ += blocks.end - blocks.begin;
  lost_ranges_.push_back({camera, blocks});
}

std::optional<BlockRange> BlockStore::find_first_run(CameraId camera, BlockRange blocks, int& row_budget,
                                                     bool skips_read_errors) {
  row_budget -= kLookupCostRows;
  std::optional<BlockRange> logged;
  const SegmentLog::Blocks& log_blocks = log_.get_blocks();
  for (auto position = log_blocks.lower_bound({camera, blocks.begin});
       position != log_blocks.end() && position->first < BlockKey{camera, blocks.end}; ++position) {
    const BlockNumber number = position->first.number;
    if (skips_read_errors && has_read_error(position->second)) continue;
    if (logged && (logged->end != number || --row_budget <= 0)) break;
    logged = {logged ? logged->begin : number, number + 1};
  }
  if (logged) blocks.end = logged->begin;
  if (!index_->lacks_runs() && !(skips_read_errors && cameras_with_read_errors_.contains(camera))) {
    const std::optional<BlockRange> run = index_->find_first_run(camera, blocks);
    return run ? BlockRange{std::max(run->begin, blocks.begin), std::min(run->end, blocks.end)} : logged;
  }
  std::optional<BlockRange> indexed;
  index_->visit_extents(camera, blocks, [&](const Extent& extent) {
    if (indexed && indexed->end != extent.blocks.begin) return false;
    if (skips_read_errors && read_errors_.contains({extent.file, extent.record_offset})) return !indexed;
    indexed = {indexed ? indexed->begin : std::max(blocks.begin, extent.blocks.begin),
               std::min(blocks.end, extent.blocks.end)};
    return --row_budget > 0;
  });
  return indexed ? indexed : logged;
}

std::optional<StorageTime> BlockStore::estimate_stored_at(BlockKey key) {
  const auto logged = log_.get_blocks().find(key);
  return logged != log_.get_blocks().end() ? logged->second.entry.stored_at : index_->find_newest_stored_at(key);
}

BlockRange BlockStore::find_block_bounds(CameraId camera, TimeRange times) {
  if (times == TimeRange{}) return {};
  BlockRange bounds = index_->find_block_bounds(camera, times);
  for (const Extent& extent : list_log_extents(camera)) {
    if (extent.times.overlaps(times)) bounds = compute_hull(bounds, extent.blocks);
  }
  return bounds;
}

std::vector<Extent> BlockStore::list_log_extents(CameraId camera) const {
  std::vector<Extent> extents;
  const SegmentLog::Blocks& blocks = log_.get_blocks();
  for (auto position = blocks.lower_bound({camera, 0}); position != blocks.end() && position->first.camera == camera;
       ++position) {
    add_to_extents(extents, position->second.entry, 0, 0);
  }
  return extents;
}

std::optional<CameraId> BlockStore::find_next_camera(CameraId camera) {
  const std::optional<CameraId> indexed = index_->find_next_camera(camera);
  const auto logged = log_.get_blocks().lower_bound({camera, 0});
  if (logged == log_.get_blocks().end()) return indexed;
  return std::min(logged->first.camera, indexed.value_or(logged->first.camera));
}

std::vector<CameraEpoch> BlockStore::list_highest_epochs() {
  std::map<CameraId, std::uint32_t> highest;
  for (const auto& [camera, epoch] : index_->list_expired_epochs()) highest[camera] = epoch;
  for (auto camera = find_next_camera(0); camera && *camera <= kMaxNodeIndex; camera = find_next_camera(*camera + 1)) {
    BlockNumber last = index_->find_last_block(*camera);
    auto logged = log_.get_blocks().lower_bound({*camera, kEndBlockNumber});
    if (logged != log_.get_blocks().begin() && (--logged)->first.camera == *camera) {
      last = std::max(last, logged->first.number);
    }
    highest[*camera] = std::max(highest[*camera], BlockId::from_number(last).epoch);
  }
  std::vector<CameraEpoch> epochs;
  epochs.reserve(highest.size());
  for (const auto& [camera, epoch] : highest) epochs.push_back({camera, epoch});
  return epochs;
}

}  // namespace ridgeline::archive
