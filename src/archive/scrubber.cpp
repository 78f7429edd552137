#include "archive/scrubber.h"

#include "core/random.h"

namespace ridgeline::archive {
namespace {

constexpr std::size_t kStepBytes = std::size_t{1} << 20;
// What a block is charged at least, for its index lookups.
constexpr std::size_t kMinBlockBytes = 256;
// The period has this many slots, of which the cycle leaves two for files that wait their turn.
constexpr int kSlotCount = 16;
// A multiple of the mean rate, since turns cluster.
constexpr double kSpeedFactor = 2;

}  // namespace

// The previous boot may have left the turns of one slot unfinished.
Scrubber::Scrubber(DataFiles& files, ExtentIndex& index, BlockStore& store, Duration period, StorageTime now)
    : files_(files),
      index_(index),
      store_(store),
      cycle_(period / kSlotCount * (kSlotCount - 2)),
      turn_(now - period / kSlotCount, 0),
      next_step_time_(now) {}

Scrubber::Turn Scrubber::find_next_turn() const {
  const Duration position = (turn_.first.time_since_epoch() % cycle_ + cycle_) % cycle_;
  Turn next{StorageTime::max(), 0};
  for (const FileNumber number : files_.list_files(FileKind::kChunks)) {
    const Duration phase{mix_seed(static_cast<std::uint64_t>(number), 0) % static_cast<std::uint64_t>(cycle_.count())};
    Turn turn{turn_.first - position + phase, number};
    if (turn <= turn_) turn.first += cycle_;
    next = std::min(next, turn);
  }
  return next;
}

StorageTime Scrubber::poll(StorageTime now) {
  if (now < next_step_time_) return next_step_time_;
  if (!next_key_) {
    turn_ = std::max(turn_, Turn{now - cycle_, 0});
    const Turn next = find_next_turn();
    if (next.first > now) {
      // A new file may be due earlier.
      next_step_time_ = std::min(next.first, now + cycle_ / (4 * kSlotCount));
      return next_step_time_;
    }
    turn_ = next;
    next_key_.emplace();
  }
  std::size_t step_bytes = 0;
  while (step_bytes < kStepBytes && next_key_) {
    const std::optional<std::size_t> read_bytes = verify_next_block();
    if (!read_bytes) next_key_.reset();
    step_bytes += std::max(read_bytes.value_or(0), kMinBlockBytes);
    verified_bytes_ += read_bytes.value_or(0);
  }
  const double share = static_cast<double>(step_bytes) / static_cast<double>(files_.get_used_bytes() + 1);
  next_step_time_ = now + std::max<Duration>(1ms, from_seconds(to_seconds(cycle_) *
                                                               std::min(share / kSpeedFactor, 1.0 / (4 * kSlotCount))));
  return next_step_time_;
}

std::optional<std::size_t> Scrubber::verify_next_block() {
  const std::optional<Extent> extent = index_.find_extent_in_file(turn_.second, *next_key_);
  if (!extent) return std::nullopt;
  const BlockKey key = std::max(*next_key_, {extent->camera, extent->blocks.begin});
  if (key.number == extent->blocks.begin) store_.evict_directory(*extent);
  store_.take_unreadable_file();
  const std::optional<StoredBlock> block = store_.find_block_in_extent(*extent, key.number);
  if (block) store_.read_media(*block);
  // After a read error, a peer replaces the whole extent.
  next_key_ = {key.camera, store_.take_unreadable_file() ? extent->blocks.end : key.number + 1};
  return block ? block->entry.media_size : 0;
}

}  // namespace ridgeline::archive
