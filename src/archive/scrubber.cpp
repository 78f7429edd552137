#include "archive/scrubber.h"

#include "core/random.h"

namespace ridgeline::archive {
namespace {

constexpr std::size_t kStepBytes = std::size_t{2} << 20;
// What a block is charged at least.
constexpr std::size_t kMinBlockBytes = 256;
// The period has this many slots, of which the cycle leaves two for files that wait their turn.
constexpr int kSlotCount = 16;
// A multiple of the mean rate, since turns cluster.
constexpr double kSpeedFactor = 2;

}  // namespace

// The previous boot may have left the turns of one slot unfinished.
Scrubber::Scrubber(DataFiles& files, IndexQueue& index, BlockStore& store, DiskIndex disk, Duration period,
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
  progress_ = {};
  for (const Extent& extent : index_->list_file_extents(next.second))
    progress_.record_offsets.push_back(extent.record_offset);
  std::ranges::sort(progress_.record_offsets, std::greater());
  progress_.record_offsets.erase(std::ranges::unique(progress_.record_offsets).begin(), progress_.record_offsets.end());
  return true;
}

Scrubber::Progress Scrubber::run_step(FileReader& reader, Progress progress) {
  progress.step_bytes = 0;
  progress.is_record_suspect = false;
  const std::uint64_t begin =
      progress.entries.empty() ? progress.record_offsets.back() : progress.entries.back().media_offset;
  reader.prefetch_range(begin,
                        std::min<std::uint64_t>(kStepBytes, reader.get_size() - std::min(begin, reader.get_size())));
  while (!progress.is_finished() && !progress.is_record_suspect && progress.step_bytes < kStepBytes) {
    if (progress.entries.empty()) {
      progress.record_offset = progress.record_offsets.back();
      progress.record_offsets.pop_back();
      const Record record = read_directory(reader.make_read_function(), progress.record_offset).value_or(Record{});
      progress.entries.assign(record.entries.rbegin(), record.entries.rend());
      progress.is_record_suspect = record.entries.empty();
      continue;
    }
    const RecordEntry entry = progress.entries.back();
    progress.entries.pop_back();
    progress.step_bytes += std::max<std::size_t>(entry.media_size, kMinBlockBytes);
    progress.is_record_suspect =
        !is_media_intact(reader.read_bytes(entry.media_offset, entry.media_size).view(), entry.checksum);
  }
  if (progress.is_record_suspect) progress.entries.clear();
  progress.has_read_error = reader.has_error();
  return progress;
}

StorageTime Scrubber::poll(StorageTime now) {
  if (!files_.has_file(turn_.second)) {
    progress_ = {};
    step_.reset();
    suspect_ranges_.clear();
  }
  if (step_ && !step_->is_done) return StorageTime::max();
  if (step_) complete_step();
  if (!suspect_ranges_.empty())
    return waiter_.try_run(files_.get_time(), [&] { check_suspect_block(); }) ? now : StorageTime::max();
  if (now < next_step_time_ || (progress_.is_finished() && !start_turn(now))) return next_step_time_;
  if (progress_.is_finished()) return now;
  step_start_time_ = now;
  step_ = files_.start_read(turn_.second, IoClass::kBackground,
                            [progress = progress_](FileReader& reader) { return run_step(reader, progress); });
  return step_->is_done ? now : StorageTime::max();
}

void Scrubber::complete_step() {
  progress_ = std::move(std::exchange(step_, nullptr)->get_result());
  verified_bytes_ += progress_.step_bytes;
  const double share =
      static_cast<double>(progress_.step_bytes) / static_cast<double>(files_.get_used_bytes(disk_) + 1);
  next_step_time_ =
      step_start_time_ + from_seconds(to_seconds(cycle_) * std::min(share / kSpeedFactor, 1.0 / (4 * kSlotCount)));
  if (!progress_.is_record_suspect) return;
  store_.get_cache().evict_directory(turn_.second, progress_.record_offset);
  for (const Extent& extent : index_->list_file_extents(turn_.second)) {
    if (extent.record_offset != progress_.record_offset) continue;
    if (progress_.has_read_error) {
      files_.record_read(extent.file, extent.record_offset, /*has_failed=*/true);
      store_.report_read_error(extent.file, extent.record_offset, {extent.camera, extent.blocks});
    } else {
      suspect_ranges_.push_back({extent.camera, extent.blocks});
    }
  }
}

void Scrubber::check_suspect_block() {
  auto& [camera, blocks] = suspect_ranges_.back();
  const std::optional<Extent> extent = index_->find_extent_in_file(turn_.second, {camera, blocks.begin});
  if (!extent || extent->camera != camera || !extent->blocks.overlaps(blocks)) return suspect_ranges_.pop_back();
  const BlockNumber number = std::max(blocks.begin, extent->blocks.begin);
  store_.take_unreadable_file();
  // Not as a client's reads, to which the scrub yields.
  store_.get_cache().prefetch_directory(extent->file, extent->record_offset, IoClass::kBackground);
  if (const std::optional<StoredBlock> block = store_.find_block_in_extent(*extent, {number})) {
    const auto read = store_.get_cache().prefetch_media({&*block, 1}, IoClass::kBackground);
    store_.read_media(*block);
  }
  // After a read error, a peer replaces the whole extent.
  blocks.begin = store_.take_unreadable_file() ? extent->blocks.end : number + 1;
}

}  // namespace ridgeline::archive
