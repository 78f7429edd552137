#include "archive/refill_writer.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace ridgeline::archive {
namespace {

// Enough disks for 10 Gbit/s.
constexpr std::size_t kMaxOpenFileCount = 8;
constexpr std::uint64_t kMaxUnwrittenBytes = std::uint64_t{256} << 20;
// Another file is opened once each has this much to write.
constexpr std::uint64_t kBusyFileBytes = std::uint64_t{8} << 20;
// A file is published when no record has come for this long.
constexpr Duration kIdleTimeout = 1s;
constexpr Duration kMinAgeSpread = 30min;
// A write of all unwritten bytes takes 1.3 s.
constexpr Duration kWriteTimeout = 10s;
constexpr Duration kFailurePause = 1min;

}  // namespace

bool RefillWriter::is_usable() const {
  return files_.get_time() >= pause_end_time_ &&
         files_.get_disks().get_footage_free_bytes() > 4 * kMaxOpenFileCount * file_bytes_;
}

bool RefillWriter::has_room() const {
  std::uint64_t unwritten_bytes = 0;
  for (const Output& output : outputs_) unwritten_bytes += output.file.size_bytes - output.written_bytes;
  return unwritten_bytes < kMaxUnwrittenBytes;
}

RefillWriter::Output& RefillWriter::select_output(StorageTime now, StorageTime oldest, StorageTime newest) {
  const auto get_backlog = [](const Output* output) { return output->file.size_bytes - output->written_bytes; };
  std::vector<Output*> candidates;
  std::set<DiskIndex> busy_disks;
  for (Output& output : outputs_) {
    const StorageTime begin = std::min(oldest, output.oldest_stored_at);
    const Duration max_spread = std::min(max_age_spread_, std::max(kMinAgeSpread, (now - begin) / 4));
    if (!output.is_closed && std::max(newest, output.file.newest_stored_at) - begin <= max_spread)
      candidates.push_back(&output);
    busy_disks.insert(output.disk);
  }
  // Idle files take turns, so that none is published while it is small.
  const auto get_rank = [&](const Output* output) { return std::pair(get_backlog(output), output->last_record_time); };
  Output* const best = candidates.empty() ? nullptr : std::ranges::min(candidates, {}, get_rank);
  if (best != nullptr && (get_backlog(best) < kBusyFileBytes || candidates.size() >= kMaxOpenFileCount)) return *best;
  const std::optional<DiskIndex> idle_disk = files_.get_disks().select_disk(file_bytes_, busy_disks);
  if (best != nullptr && !idle_disk) return *best;
  const DiskIndex disk = idle_disk ? *idle_disk : files_.get_disks().select_disks(file_bytes_).front();
  return outputs_.emplace_back(Output{{.number = files_.add_file(FileKind::kPartial, now, disk)}, disk, oldest});
}

void RefillWriter::add_record(StorageTime now, std::vector<Block> blocks) {
  Record record;
  for (const Block& block : blocks) record.entries.push_back(block.entry);
  const auto [oldest, newest] = std::ranges::minmax(record.entries, {}, &RecordEntry::stored_at);
  Output& output = select_output(now, oldest.stored_at, newest.stored_at);
  record.offset = output.file.size_bytes;
  output.pieces.push_back(encode_directory(record));
  for (Block& block : blocks) output.pieces.push_back(std::move(block.media));
  output.file.size_bytes = record.entries.back().get_media_end();
  files_.get_disks().record_growth(output.disk, static_cast<std::int64_t>(output.file.size_bytes - record.offset));
  output.oldest_stored_at = std::min(output.oldest_stored_at, oldest.stored_at);
  output.file.newest_stored_at = std::max(output.file.newest_stored_at, newest.stored_at);
  output.last_record_time = now;
  output.is_closed = output.file.size_bytes >= file_bytes_;
  output.records.push_back(std::move(record));
}

StorageTime RefillWriter::poll(StorageTime now) {
  outputs_.remove_if([&](Output& output) { return !advance_output(now, output); });
  const bool has_result =
      std::ranges::any_of(outputs_, [](const Output& output) { return output.task && output.task->is_done; });
  return has_result && !index_.is_busy() ? now : outputs_.empty() ? StorageTime::max() : now + kIdleTimeout / 4;
}

bool RefillWriter::advance_output(StorageTime now, Output& output) try {
  if (!files_.has_file(output.file.number)) throw std::system_error(EIO, std::generic_category(), "a disk is offline");
  if (output.task && !output.task->is_done) {
    if (now < output.task_deadline || !files_.get_disks().report_slow_disk(output.disk)) return true;
    throw std::system_error(std::make_error_code(std::errc::timed_out), "write " + files_.get_name(output.file.number));
  }
  // Publishing needs lookups.
  if (output.task && output.is_closed && index_.is_busy()) return true;
  if (output.task && std::exchange(output.task, nullptr)->get_result()) {
    publish_file(output);
    return false;
  }
  output.written_bytes = output.submitted_bytes;
  output.is_closed = output.is_closed || now >= output.last_record_time + kIdleTimeout;
  if (output.is_closed || !output.pieces.empty()) start_write(now, output);
  return true;
} catch (const std::system_error& error) {
  spdlog::warn("{}; the refill repeats these blocks", error.what());
  discard_file(output);
  return false;
}

void RefillWriter::start_write(StorageTime now, Output& output) {
  const auto write = [handle = output.handle, pieces = std::exchange(output.pieces, {}), number = output.file.number,
                      is_last = output.is_closed](FileSystem& file_system) {
    if (!*handle) *handle = file_system.open_file(format_file_name(number, FileKind::kPartial));
    (*handle)->set_direct_writes(true);
    (*handle)->append(pieces);
    if (!is_last) return false;
    (*handle)->sync();
    publish_partial_file(file_system, number);
    return true;
  };
  output.submitted_bytes = output.file.size_bytes;
  output.task_deadline = now + kWriteTimeout;
  output.task = files_.get_disks().start_task(output.disk, IoClass::kBackground, write);
}

// A copy that has arrived meanwhile may already be acked, so it stays.
void RefillWriter::publish_file(const Output& output) {
  const auto has_any_block = [&](CameraId camera, BlockNumber first, BlockNumber last) {
    int row_budget = 0;
    return store_.find_first_run(camera, {first, last + 1}, row_budget, /*skips_read_errors=*/true).has_value();
  };
  std::vector<Extent> extents;
  std::vector<BlockKey> keys;
  for (const Record& record : output.records) {
    const CameraId camera = record.entries.front().header.camera;
    const bool has_overlap =
        has_any_block(camera, record.entries.front().get_number(), record.entries.back().get_number());
    for (const RecordEntry& entry : record.entries) {
      if (has_overlap && has_any_block(camera, entry.get_number(), entry.get_number())) continue;
      add_to_extents(extents, entry, output.file.number, record.offset);
      keys.push_back(get_key(entry.header));
    }
  }
  files_.mark_published(output.file.number);
  files_.set_size(output.file.number, output.file.size_bytes);
  index_.add_file(output.file, std::move(extents));
  published_keys_.insert(published_keys_.end(), keys.begin(), keys.end());
}

void RefillWriter::discard_file(const Output& output) {
  files_.get_disks().report_write_error(output.disk);
  files_.remove_file(output.file.number);
  has_failed_ = true;
  pause_end_time_ = files_.get_time() + kFailurePause;
}

std::vector<BlockKey> RefillWriter::take_published_keys() {
  std::ranges::sort(published_keys_);
  return std::exchange(published_keys_, {});
}

}  // namespace ridgeline::archive
