#include "archive/scrubber.h"

#include "core/random.h"

namespace ridgeline::archive {
namespace {

constexpr std::size_t kStepBytes = std::size_t{2} << 20;
// What a block is charged at least, for its index lookups.
constexpr std::size_t kMinBlockBytes = 256;
// The period has this many slots, of which the cycle leaves two for files that wait their turn.
constexpr int kSlotCount = 16;
// A multiple of the mean rate, since turns cluster.
constexpr double kSpeedFactor = 2;
constexpr Duration kMaxStepDuration = 50ms;

}  // namespace

// The previous boot may have left the turns of one slot unfinished.
Scrubber::Scrubber(DataFiles& files, ExtentIndex& index, BlockStore& store, DiskIndex disk, Duration period,
                   StorageTime now)
    : files_(files),
      index_(index),
      store_(store),
      disk_(disk),
      cycle_(period / kSlotCount * (kSlotCount - 2)),
      turn_(now - period / kSlotCount, 0),
      next_step_time_(now) {}

Scrubber::Turn Scrubber::find_next_turn() const {
  const Duration position = (turn_.first.time_since_epoch() % cycle_ + cycle_) % cycle_;
  Turn next{StorageTime::max(), 0};
  for (const FileNumber number : files_.list_files(FileKind::kChunks, disk_)) {
    const Duration phase{mix_seed(static_cast<std::uint64_t>(number), 0) % static_cast<std::uint64_t>(cycle_.count())};
    Turn turn{turn_.first - position + phase, number};
    if (turn <= turn_) turn.first += cycle_;
    next = std::min(next, turn);
  }
  return next;
}

bool Scrubber::start_turn(StorageTime now) {
  turn_ = std::max(turn_, Turn{now - cycle_, 0});
  const Turn next = find_next_turn();
  if (next.first > now) {
    // A new file may be due earlier.
    next_step_time_ = std::min(next.first, now + cycle_ / (4 * kSlotCount));
    return false;
  }
  turn_ = next;
  next_key_.emplace();
  return true;
}

StorageTime Scrubber::poll(StorageTime now) {
  if (now < next_step_time_ || (!next_key_ && !start_turn(now))) return next_step_time_;
  std::size_t step_bytes = 0;
  if (!waiter_.try_run(files_.get_time(), [&] { step_bytes = verify_blocks(); })) return StorageTime::max();
  const double share = static_cast<double>(step_bytes) / static_cast<double>(files_.get_used_bytes(disk_) + 1);
  // The step's own duration counts toward its interval.
  const Duration interval = from_seconds(to_seconds(cycle_) * std::min(share / kSpeedFactor, 1.0 / (4 * kSlotCount)));
  next_step_time_ = std::max(next_step_time_, now - kMaxStepDuration) + interval;
  return std::max(now, next_step_time_);
}

std::size_t Scrubber::verify_blocks() {
  const std::optional<Extent> extent =
      files_.has_file(turn_.second) ? index_.find_extent_in_file(turn_.second, next_key_.value()) : std::nullopt;
  if (!extent) {
    next_key_.reset();
    is_directory_evicted_ = false;
    return kMinBlockBytes;
  }
  const BlockKey first = std::max(next_key_.value(), {extent->camera, extent->blocks.begin});
  ReadCache& cache = store_.get_cache();
  if (!std::exchange(is_directory_evicted_, true) && first.number == extent->blocks.begin) {
    cache.evict_directory(extent->file, extent->record_offset);
  }
  cache.prefetch_directory(extent->file, extent->record_offset, IoClass::kBackground);
  store_.take_unreadable_file();
  std::vector<StoredBlock> blocks;
  std::size_t step_bytes = 0;
  for (BlockNumber number = first.number; number < extent->blocks.end && step_bytes < kStepBytes; ++number) {
    const std::optional<StoredBlock> block = store_.find_block_in_extent(*extent, number);
    if (!block) break;
    blocks.push_back(*block);
    step_bytes += std::max<std::size_t>(block->entry.media_size, kMinBlockBytes);
  }
  const auto read = blocks.empty() ? nullptr : cache.prefetch_media(blocks, IoClass::kBackground);
  BlockNumber end = blocks.empty() ? extent->blocks.end : first.number;
  for (const StoredBlock& block : blocks) {
    const bool is_intact = store_.read_media(block).has_value();
    verified_bytes_ += block.entry.media_size;
    ++end;
    // Damage splits the extent.
    if (!is_intact) break;
  }
  // After a read error, a peer replaces the whole extent.
  next_key_ = {first.camera, store_.take_unreadable_file() ? extent->blocks.end : end};
  is_directory_evicted_ = false;
  return std::max(step_bytes, kMinBlockBytes);
}

}  // namespace ridgeline::archive
