#include "archive/compactor.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "core/random.h"

namespace ridgeline::archive {
namespace {

constexpr Duration kStepInterval = 10ms;
constexpr std::size_t kMinStepBytes = std::size_t{1} << 20;
constexpr std::size_t kMaxStepBytes = std::size_t{128} << 20;
// A write is about twice the buffer size divided by the number of cameras: 650 KB for 400.
constexpr std::uint64_t kMaxBufferBytes = std::uint64_t{128} << 20;
// For a footage disk. The buffer holds one write.
constexpr std::size_t kSequentialStepBytes = std::size_t{16} << 20;
constexpr std::size_t kSequentialBufferBytes = std::size_t{3} << 20;
// A footage disk that falls behind this would hold up the log, so its cameras go to other disks.
constexpr double kMinDiskBytesPerSecond = 20e6;
constexpr Duration kSlowDiskTolerance = 1s;

}  // namespace

void Compactor::handle_commit(std::size_t size_bytes) {
  if (has_work()) budget_bytes_ += size_bytes * 5 / 4;
}

StorageTime Compactor::poll(StorageTime now) {
  if (outputs_.empty()) {
    if (!has_work()) return StorageTime::max();
    start_outputs(now);
    return now;
  }
  StorageTime deadline = StorageTime::max();
  for (auto output = outputs_.begin(); output != outputs_.end();) {
    const std::optional<StorageTime> next_time = advance_output(now, *output);
    deadline = std::min(deadline, next_time.value_or(now));
    output = next_time ? std::next(output) : outputs_.erase(output);
  }
  return deadline;
}

std::optional<ChunkFile> Compactor::get_unfinished_file() const {
  if (outputs_.empty()) return std::nullopt;
  ChunkFile total;
  for (const Output& output : outputs_) {
    if (files_.has_file(output.file.number)) total.size_bytes += output.file.size_bytes;
    total.newest_stored_at = std::max(total.newest_stored_at, output.file.newest_stored_at);
  }
  return total;
}

std::vector<StoredBlock> Compactor::select_blocks(StorageTime now) const {
  const FileNumber segment = log_.get_sealed_segments().front();
  std::vector<StoredBlock> blocks;
  StorageTime oldest = StorageTime::max();
  for (const auto& [key, block] : log_.get_blocks()) {
    if (block.file != segment) continue;
    blocks.push_back(block);
    oldest = std::min(oldest, block.entry.stored_at);
  }
  if (blocks.empty()) return {};
  // A quota may keep far less than the retention period, so the limit also shrinks with the age. It always exceeds the
  // spread of the blocks that came live.
  const Duration segment_age = now - get_creation_time(segment);
  const Duration spread = std::min(max_age_spread_, std::max(2 * segment_age, (now - oldest) / 4));
  std::erase_if(blocks, [&](const StoredBlock& block) { return block.entry.stored_at - oldest > spread; });
  return blocks;
}

void Compactor::start_outputs(StorageTime now) {
  const std::vector<StoredBlock> blocks = select_blocks(now);
  if (blocks.empty()) return log_.remove_oldest_sealed_segment();
  std::uint64_t total_bytes = 0;
  for (const StoredBlock& block : blocks) total_bytes += block.entry.media_size;
  const std::vector<DiskIndex> disks = files_.get_disks().select_disks(total_bytes);
  std::vector<std::vector<StoredBlock>> shares(disks.size());
  // The rotation spreads a camera's consecutive records, which an export reads side by side.
  const std::uint64_t rotation = mix_seed(static_cast<std::uint64_t>(blocks.front().file), 0) % disks.size();
  for (const StoredBlock& block : blocks)
    shares[(block.entry.header.camera + rotation) % disks.size()].push_back(block);
  for (std::size_t index = 0; index < disks.size(); ++index) {
    if (!shares[index].empty()) start_output(now, disks[index], std::move(shares[index]));
  }
}

void Compactor::start_output(StorageTime now, DiskIndex disk, std::vector<StoredBlock> blocks) {
  Output& output = outputs_.emplace_back(Output{{.number = files_.add_file(FileKind::kPartial, now, disk)}, now});
  for (const StoredBlock& block : blocks)
    output.file.newest_stored_at = std::max(output.file.newest_stored_at, block.entry.stored_at);
  const FileNumber segment = blocks.front().file;
  const bool is_sequential = disk != kDataDirectory;
  const ChunkWriter::Options options{
      is_sequential ? kSequentialBufferBytes : std::min(kMaxBufferBytes, log_.get_limits().size_bytes / 4),
      log_.is_uncached(segment), is_sequential};
  const auto lay_out = [blocks = std::move(blocks), options, segment_name = files_.get_name(segment),
                        name = files_.get_name(output.file.number),
                        log_disk = &files_.get_disks().get_file_system(kDataDirectory)](FileSystem& file_system) {
    std::unique_ptr<File> segment_file = log_disk->open_existing_file(segment_name);
    return std::make_shared<ChunkWriter>(blocks, std::move(segment_file), file_system.open_file(name), options);
  };
  output.step = files_.get_disks().start_task(disk, IoClass::kBackground, lay_out);
}

std::optional<StorageTime> Compactor::advance_output(StorageTime now, Output& output) {
  // Its disk is offline.
  if (!files_.has_file(output.file.number)) return std::nullopt;
  const DiskIndex disk = files_.get_disk(output.file.number);
  const Duration allowance =
      kSlowDiskTolerance + from_seconds(static_cast<double>(output.requested_bytes) / kMinDiskBytesPerSecond);
  if (output.step && !output.step->is_done && now > output.start_time + allowance &&
      files_.get_disks().report_slow_disk(disk)) {
    output.has_failed = true;
  }
  if (output.has_failed) {
    files_.remove_file(output.file.number);
    return std::nullopt;
  }
  if (output.step) {
    if (!output.step->is_done) return StorageTime::max();
    // The next step may allocate the file, so retention must run before it.
    return complete_step(output) ? std::nullopt : std::optional(now);
  }
  if (disk == kDataDirectory && now < next_step_time_) return next_step_time_;
  start_step(now, output);
  return output.step && output.step->is_done ? now : StorageTime::max();
}

bool Compactor::complete_step(Output& output) try {
  const bool is_laid_out = output.writer != nullptr;
  output.writer = std::exchange(output.step, nullptr)->get_result();
  if (!is_laid_out) {
    output.file.size_bytes = output.writer->get_output_size();
    files_.set_size(output.file.number, output.file.size_bytes);
    files_.get_disks().record_growth(files_.get_disk(output.file.number),
                                     static_cast<std::int64_t>(output.file.size_bytes));
  }
  if (output.writer->is_finished()) publish_file(output);
  return output.writer->is_finished();
} catch (const std::system_error& error) {
  output.has_failed = true;
  output.writer.reset();
  output.file.size_bytes = 0;
  const bool has_substitute = files_.get_disks().report_write_error(files_.get_disk(output.file.number));
  files_.remove_file(output.file.number);
  // The caller's pause after an error would hold up the other disks.
  if (!has_substitute || error.code() == std::errc::no_space_on_device) throw;
  spdlog::warn("{}; another disk takes these blocks", error.what());
  return false;
}

void Compactor::start_step(StorageTime now, Output& output) {
  const auto read_media = [&](const StoredBlock& block) {
    store_.take_unreadable_file();
    std::optional<SharedBytes> media = store_.read_media(block);
    // The segment is about to be removed.
    if (store_.take_unreadable_file()) files_.require_persistent_errors(block.file);
    return media;
  };
  if (!output.waiter.try_run(files_.get_time(), [&] { output.writer->retry_failed_reads(read_media); })) return;
  const FileNumber number = output.file.number;
  const DiskIndex disk = files_.get_disk(number);
  const std::size_t budget_bytes = std::clamp(std::exchange(budget_bytes_, 0), kMinStepBytes, kMaxStepBytes);
  const std::size_t step_bytes = disk == kDataDirectory ? budget_bytes : kSequentialStepBytes;
  output.requested_bytes += step_bytes;
  next_step_time_ = now + kStepInterval;
  const auto copy = [writer = output.writer, step_bytes, number](FileSystem& file_system) {
    writer->run_step(step_bytes);
    if (writer->is_finished()) publish_partial_file(file_system, number);
    return writer;
  };
  output.step = files_.get_disks().start_task(disk, IoClass::kBackground, copy);
}

void Compactor::publish_file(const Output& output) {
  const ChunkFile& file = output.file;
  std::vector<Extent> extents;
  for (const ChunkWriter::BlockCopy& copy : output.writer->get_copies()) {
    if (copy.is_intact) add_to_extents(extents, copy.source.entry, file.number, copy.record_offset);
  }
  files_.mark_published(file.number);
  index_.add_file(file, std::move(extents));
  for (const ChunkWriter::BlockCopy& copy : output.writer->get_copies()) log_.remove_block(copy.source);
  written_bytes_ += file.size_bytes;
}

}  // namespace ridgeline::archive
