#include "archive/hold_keeper.h"

#include <algorithm>
#include <system_error>

namespace ridgeline::archive {
namespace {

constexpr int kBlocksPerStep = 16;
// Room for a file's held extents, a retried commit, and the output of a compaction.
constexpr std::uint64_t kReservedSegmentCount = 4;
constexpr Duration kReserveRetryDelay = 30s;

}  // namespace

void HoldKeeper::apply_releases() {
  if (applied_release_count_ == holds_.get_release_count()) return;
  index_.unmark_held_files();
  held_bytes_ = 0;
  applied_release_count_ = holds_.get_release_count();
  if (!holds_.has_holds()) free_reserved_space();
}

HoldKeeper::Progress HoldKeeper::release_file(const ChunkFile& file, bool is_disk_full) {
  if (holds_.is_damaged()) return Progress::kWait;
  if (!holds_.has_holds()) return Progress::kReleased;
  if ((job_.file != file.number || job_.hold_change_count != holds_.get_change_count()) && !start_job(file.number)) {
    index_.mark_file_held(file.number);
    held_bytes_ += file.size_bytes;
    return Progress::kContinue;
  }
  for (int step = 0; !job_.ranges.empty(); ++step) {
    // On a full disk, compaction may be waiting for this deletion.
    if (is_disk_full ? log_.is_commit_large() : !log_.has_spare_capacity()) return Progress::kWait;
    if (step == kBlocksPerStep) return Progress::kContinue;
    copy_next_block();
  }
  // A commit covers all blocks added before it.
  const auto last = job_.last_copied_key ? log_.get_blocks().find(*job_.last_copied_key) : log_.get_blocks().end();
  return last == log_.get_blocks().end() || last->second.is_committed() ? Progress::kReleased : Progress::kWait;
}

bool HoldKeeper::start_job(FileNumber file) {
  Job job{file, holds_.get_change_count(), {}, job_.last_copied_key};
  bool is_all_held = true;
  for (auto extent = index_.find_extent_in_file(file, {}); extent;
       extent = index_.find_extent_in_file(file, {extent->camera, extent->blocks.end})) {
    const bool is_held = std::ranges::any_of(holds_.list_held_times(extent->camera),
                                             [&](const TimeRange& times) { return times.overlaps(extent->times); });
    if (is_held) job.ranges.push_back({extent->camera, extent->blocks});
    is_all_held = is_all_held && is_held;
  }
  if (is_all_held && !job.ranges.empty()) return false;
  job_ = std::move(job);
  return true;
}

void HoldKeeper::copy_next_block() {
  auto& [camera, blocks] = job_.ranges.front();
  const std::optional<StoredBlock> block = store_.find_first_block(camera, blocks);
  if (!block) {
    job_.ranges.pop_front();
  } else if (std::optional<SharedBytes> media = store_.read_media(*block)) {
    log_.add_block(block->entry, std::move(*media));
    job_.last_copied_key = get_key(block->entry.header);
    blocks.begin = block->entry.get_number() + 1;
  }
}

std::uint64_t HoldKeeper::get_reserve_bytes() const {
  return holds_.has_holds() ? kReservedSegmentCount * log_.get_limits().size_bytes : 0;
}

void HoldKeeper::reserve_space(StorageTime now) {
  if (reserve_file_ || !holds_.has_holds() || now < reserve_retry_time_ ||
      files_.get_used_bytes() < get_reserve_bytes())
    return;
  // A boot deletes partial files. This one is no footage, so its size is not recorded.
  reserve_file_ = files_.add_file(FileKind::kPartial, now);
  try {
    files_.open_unshared_file(*reserve_file_)->allocate(get_reserve_bytes());
  } catch (const std::system_error&) {
    reserve_retry_time_ = now + kReserveRetryDelay;
    free_reserved_space();
    throw;
  }
}

void HoldKeeper::free_reserved_space() {
  if (reserve_file_) files_.remove_file(*reserve_file_);
  reserve_file_.reset();
}

}  // namespace ridgeline::archive
