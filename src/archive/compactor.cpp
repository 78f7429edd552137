#include "archive/compactor.h"

#include <algorithm>

namespace ridgeline::archive {
namespace {

constexpr Duration kStepInterval = 10ms;
constexpr std::size_t kMinStepBytes = std::size_t{1} << 20;
constexpr std::size_t kMaxStepBytes = std::size_t{128} << 20;
// A write is about twice the buffer size divided by the number of cameras: 650 KB for 400.
constexpr std::uint64_t kMaxBufferBytes = std::uint64_t{128} << 20;

}  // namespace

void Compactor::handle_commit(std::size_t size_bytes) {
  if (has_work()) budget_bytes_ += size_bytes * 5 / 4;
}

StorageTime Compactor::poll(StorageTime now) {
  if (has_work() && now >= next_step_time_) {
    complete_step();
    if (!writer_) {
      start_file(now);
      // The first step allocates the file, so retention must run before it.
      return now;
    }
    if (!step_result_.valid()) start_step();
    complete_step();
    next_step_time_ = now + kStepInterval;
  }
  return has_work() ? next_step_time_ : StorageTime::max();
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

void Compactor::start_file(StorageTime now) {
  if (unfinished_file_) abandon_file();
  const std::vector<StoredBlock> blocks = select_blocks(now);
  if (blocks.empty()) {
    log_.remove_oldest_sealed_segment();
    return;
  }
  ChunkFile& file = unfinished_file_.emplace(ChunkFile{.number = files_.add_file(FileKind::kPartial, now)});
  for (const StoredBlock& block : blocks)
    file.newest_stored_at = std::max(file.newest_stored_at, block.entry.stored_at);
  const ChunkWriter::Options options{.buffer_bytes = std::min(kMaxBufferBytes, log_.get_limits().size_bytes / 4),
                                     .evicts_segment = files_.is_uncached(blocks.front().file)};
  std::unique_ptr<File> segment = files_.open_unshared_file(blocks.front().file);
  writer_ = std::make_shared<ChunkWriter>(blocks, std::move(segment), files_.open_unshared_file(file.number), options);
  file.size_bytes = writer_->get_output_size();
  files_.set_size(file.number, file.size_bytes);
}

void Compactor::start_step() {
  writer_->retry_failed_reads([&](const StoredBlock& block) {
    store_.take_unreadable_file();
    std::optional<SharedBytes> media = store_.read_media(block);
    // The segment is about to be removed.
    if (store_.take_unreadable_file()) files_.require_persistent_errors(block.file);
    return media;
  });
  const std::size_t step_bytes = std::clamp(std::exchange(budget_bytes_, 0), kMinStepBytes, kMaxStepBytes);
  step_result_ = start_task(run_in_background_, [writer = writer_, step_bytes] { writer->run_step(step_bytes); });
}

void Compactor::complete_step() {
  if (!step_result_.valid() || step_result_.wait_for(0s) != std::future_status::ready) return;
  try {
    std::exchange(step_result_, {}).get();
    if (writer_->is_finished()) publish_file();
  } catch (const std::system_error&) {
    abandon_file();
    throw;
  }
}

void Compactor::abandon_file() {
  writer_.reset();
  files_.remove_file(unfinished_file_->number);
  unfinished_file_.reset();
}

void Compactor::publish_file() {
  const ChunkFile& file = *unfinished_file_;
  std::vector<Extent> extents;
  for (const ChunkWriter::BlockCopy& copy : writer_->get_copies()) {
    if (copy.is_intact) add_to_extents(extents, copy.source.entry, file.number, copy.record_offset);
  }
  files_.publish_file(file.number);
  index_.add_file(file, extents);
  for (const ChunkWriter::BlockCopy& copy : writer_->get_copies()) log_.remove_block(copy.source);
  written_bytes_ += file.size_bytes;
  unfinished_file_.reset();
  writer_.reset();
}

}  // namespace ridgeline::archive
