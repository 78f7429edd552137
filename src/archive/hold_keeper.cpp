#include "archive/hold_keeper.h"

#include <algorithm>

namespace ridgeline::archive {
namespace {

constexpr int kBlocksPerStep = 16;
constexpr std::size_t kPrefetchBytes = std::size_t{4} << 20;

}  // namespace

void HoldKeeper::apply_releases(bool is_disk_full) {
  if (applied_release_count_ == holds_.get_release_count() && (is_disk_full || !has_skipped_files_)) return;
  index_.start_task(&ExtentIndex::unmark_held_files);
  held_bytes_ = 0;
  has_skipped_files_ = false;
  applied_release_count_ = holds_.get_release_count();
}

bool HoldKeeper::is_held(const Extent& extent) const {
  return std::ranges::any_of(holds_.list_held_times(extent.camera),
                             [&](const TimeRange& times) { return times.overlaps(extent.times); });
}

void HoldKeeper::keep_file(const ChunkFile& file) {
  index_.start_task([number = file.number](ExtentIndex& index) { index.mark_file_held(number); });
  held_bytes_ += file.size_bytes;
}

HoldKeeper::Progress HoldKeeper::release_file(const ChunkFile& file, bool is_disk_full) {
  if (holds_.is_damaged()) return Progress::kWait;
  if (!holds_.has_holds()) return Progress::kReleased;
  if ((job_.file != file.number || job_.hold_change_count != holds_.get_change_count()) && !start_job(file.number)) {
    keep_file(file);
    return Progress::kKept;
  }
  if (!job_.has_held_extents) return Progress::kReleased;
  if (is_disk_full) return Progress::kMustShrink;
  for (int step = 0; !job_.ranges.empty(); ++step) {
    if (!log_.has_spare_capacity()) return Progress::kWait;
    if (step == kBlocksPerStep) return Progress::kContinue;
    store_.take_unreadable_file();
    if (!waiter_.try_run(files_.get_time(), [&] { copy_next_block(); })) return Progress::kWait;
    if (store_.take_unreadable_file()) {
      job_.file = 0;
      keep_file(file);
      return Progress::kKept;
    }
  }
  // A commit covers all blocks added before it.
  const auto last = job_.last_copied_key ? log_.get_blocks().find(*job_.last_copied_key) : log_.get_blocks().end();
  return last == log_.get_blocks().end() || last->second.is_committed() ? Progress::kReleased : Progress::kWait;
}

bool HoldKeeper::start_job(FileNumber file) {
  Job job{file, holds_.get_change_count(), {}, job_.last_copied_key};
  const std::vector<Extent> extents = index_->list_file_extents(file);
  for (const Extent& extent : extents) {
    if (is_held(extent)) job.ranges.push_back({extent.camera, extent.blocks});
  }
  job.has_held_extents = !job.ranges.empty();
  if (job.has_held_extents && job.ranges.size() == extents.size()) return false;
  job_ = std::move(job);
  return true;
}

void HoldKeeper::copy_next_block() {
  auto& [camera, blocks] = job_.ranges.front();
  const std::optional<StoredBlock> block = store_.find_first_block(camera, blocks);
  if (!block) return job_.ranges.pop_front();
  if (get_key(block->entry.header) >= job_.prefetch_end) {
    std::vector<BlockRange> unread{blocks};
    job_.reads.clear();
    store_.prefetch_media(camera, unread, kPrefetchBytes, IoClass::kBackground, job_.reads);
    job_.prefetch_end = {camera, unread.empty() ? blocks.end : unread.back().begin};
  }
  if (std::optional<SharedBytes> media = store_.read_media(*block)) {
    log_.add_block(block->entry, std::move(*media));
    job_.last_copied_key = get_key(block->entry.header);
    blocks.begin = block->entry.get_number() + 1;
  }
}

std::uint64_t HoldKeeper::shrink_file(const ChunkFile& file, StorageTime now, ExpiryLimit limit) {
  FileSystem& file_system = files_.get_disks().get_file_system(files_.get_disk(file.number));
  std::unique_ptr<File> handle;
  std::uint64_t end_offset = 0;
  std::vector<Extent> extents = index_->list_file_extents(file.number);
  // The end of each held record, by its offset.
  std::map<std::uint64_t, std::uint64_t> records;
  ChunkFile kept{.newest_stored_at = file.newest_stored_at};
  bool can_shrink = false;
  try {
    handle = file_system.open_file(files_.get_name(file.number));
    end_offset = handle->get_size();
    for (const Extent& extent : extents) {
      if (!is_held(extent) || records.contains(extent.record_offset)) continue;
      // With a damaged directory, the record is lost.
      const std::optional<Record> record =
          read_directory(std::bind_front(&File::read, handle.get()), extent.record_offset);
      const std::uint64_t record_end = record ? record->entries.back().get_media_end() : extent.record_offset;
      records[extent.record_offset] = record_end;
      kept.size_bytes += record_end - extent.record_offset;
    }
    // A hole beyond the end only tests for support.
    can_shrink = handle->punch_hole(end_offset, 1);
  } catch (const std::system_error& error) {
    if (!is_damage_error(error)) throw;
  }
  if (!can_shrink) {
    has_skipped_files_ = true;
    keep_file(file);
    return 0;
  }
  std::erase_if(extents, [&](const Extent& extent) { return !records.contains(extent.record_offset); });

  kept.number = files_.renumber_file(file.number, now);
  for (Extent& extent : extents) extent.file = kept.number;
  index_.start_task([number = file.number, limit](ExtentIndex& index) { index.expire_file(number, limit); });
  index_.add_file(kept, extents);
  keep_file(kept);
  file_system.sync_directory();
  records[end_offset] = end_offset;
  std::uint64_t hole_offset = 0;
  for (const auto& [record_offset, record_end] : records) {
    if (hole_offset < record_offset) handle->punch_hole(hole_offset, record_offset - hole_offset);
    hole_offset = record_end;
  }
  files_.set_size(kept.number, kept.size_bytes);
  return file.size_bytes - std::min(file.size_bytes, kept.size_bytes);
}

}  // namespace ridgeline::archive
