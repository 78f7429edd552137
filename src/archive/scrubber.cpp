#include "archive/scrubber.h"

namespace ridgeline::archive {
namespace {

constexpr std::size_t kStepBytes = std::size_t{1} << 20;
// What a step is charged at least, for its index lookups.
constexpr std::size_t kMinStepBytes = 256;

}  // namespace

Scrubber::Scrubber(DataFiles& files, ExtentIndex& index, BlockStore& store, Duration period, StorageTime now,
                   std::uint64_t seed)
    : files_(files), index_(index), store_(store), period_(period), last_step_time_(now), last_step_bytes_(kStepBytes) {
  const std::vector<FileNumber> numbers = files.list_files(FileKind::kChunks);
  if (!numbers.empty()) file_ = numbers[seed % numbers.size()];
}

StorageTime Scrubber::get_deadline() const {
  const double share = static_cast<double>(last_step_bytes_) / static_cast<double>(files_.get_used_bytes() + 1);
  return last_step_time_ + std::max<Duration>(1ms, from_seconds(to_seconds(period_) * std::min(share, 0.125)));
}

StorageTime Scrubber::poll(StorageTime now) {
  if (now < get_deadline()) return get_deadline();
  std::size_t step_bytes = kMinStepBytes;
  while (step_bytes < kStepBytes) {
    const std::optional<std::size_t> read_bytes = verify_next_block();
    if (!read_bytes) {
      file_ = index_.find_next_file_cyclically(file_).value_or(0);
      next_key_ = {};
      break;
    }
    step_bytes += std::max(*read_bytes, kMinStepBytes);
    verified_bytes_ += *read_bytes;
  }
  last_step_time_ = now;
  last_step_bytes_ = step_bytes;
  return get_deadline();
}

std::optional<std::size_t> Scrubber::verify_next_block() {
  const std::optional<Extent> extent = index_.find_extent_in_file(file_, next_key_);
  if (!extent) return std::nullopt;
  const BlockKey key = std::max(next_key_, {extent->camera, extent->blocks.begin});
  if (key.number == extent->blocks.begin) store_.evict_directory(*extent);
  const std::optional<StoredBlock> block = store_.find_block_in_extent(*extent, key.number);
  if (block) store_.read_media(*block);
  next_key_ = {key.camera, key.number + 1};
  return block ? block->entry.media_size : 0;
}

}  // namespace ridgeline::archive
