#include "archive/held_size_meter.h"

#include "archive/time_ranges.h"

namespace ridgeline::archive {
namespace {

// A few thousand rows of the index, with 400 cameras.
constexpr int kFilesPerStep = 8;

}  // namespace

std::optional<std::uint64_t> HeldSizeMeter::measure_bytes() {
  if (!holds_.has_holds()) return 0;
  if (std::exchange(hold_change_count_, holds_.get_change_count()) != holds_.get_change_count()) {
    held_times_.clear();
    file_bytes_.clear();
    unmeasured_files_.clear();
  }
  if (unmeasured_files_.empty()) queue_unmeasured_files();
  for (int step = 0; step < kFilesPerStep && !unmeasured_files_.empty(); ++step) {
    file_bytes_[unmeasured_files_.back().number] = measure_file(unmeasured_files_.back());
    unmeasured_files_.pop_back();
  }
  // Compaction may have moved blocks from the log to a new file since an earlier step.
  if (unmeasured_files_.empty()) queue_unmeasured_files();
  if (!unmeasured_files_.empty()) return std::nullopt;

  std::uint64_t total_bytes = 0;
  for (const auto& [number, size_bytes] : file_bytes_) total_bytes += size_bytes;
  for (const auto& [key, block] : log_.get_blocks()) {
    if (is_held(key.camera, block.entry.get_times())) total_bytes += block.entry.media_size;
  }
  return total_bytes;
}

void HeldSizeMeter::queue_unmeasured_files() {
  std::map<FileNumber, std::uint64_t> listed_bytes;
  for (const ChunkFile& file : index_->list_files()) {
    if (const auto measured = file_bytes_.find(file.number); measured != file_bytes_.end()) {
      listed_bytes.insert(*measured);
    } else {
      unmeasured_files_.push_back(file);
    }
  }
  file_bytes_ = std::move(listed_bytes);
}

bool HeldSizeMeter::is_held(CameraId camera, TimeRange times) {
  const auto [entry, is_new] = held_times_.try_emplace(camera);
  std::vector<TimeRange>& held = entry->second;
  if (is_new) held = merge_time_ranges(holds_.list_held_times(camera), {}, {});
  const auto next = std::ranges::upper_bound(held, times.begin, {}, &TimeRange::end);
  return next != held.end() && next->overlaps(times);
}

// A record reaches to the next one, and its blocks count as equally large.
std::uint64_t HeldSizeMeter::measure_file(const ChunkFile& file) {
  struct BlockCounts {
    std::uint64_t held = 0;
    std::uint64_t total = 0;
  };
  std::map<std::uint64_t, BlockCounts> records;
  for (const Extent& extent : index_->list_file_extents(file.number)) {
    BlockCounts& counts = records[extent.record_offset];
    counts.total += extent.blocks.end - extent.blocks.begin;
    if (is_held(extent.camera, extent.times)) counts.held += extent.blocks.end - extent.blocks.begin;
  }
  if (std::ranges::all_of(records, [](const auto& record) { return record.second.held == record.second.total; }))
    return records.empty() ? 0 : file.size_bytes;
  std::uint64_t held_bytes = 0;
  for (auto record = records.begin(); record != records.end(); ++record) {
    const auto& [offset, counts] = *record;
    const std::uint64_t end =
        std::next(record) != records.end() ? std::next(record)->first : std::max(file.size_bytes, offset);
    held_bytes += (end - offset) * counts.held / counts.total;
  }
  // The offsets include holes, and the size does not.
  return std::min(held_bytes, file.size_bytes);
}

}  // namespace ridgeline::archive
