#include "archive/compactor.h"

namespace ridgeline::archive {

void Compactor::run_step(StorageTime now, std::size_t budget_bytes) {
  if (!job_) start_job(now);
  if (!job_) return;
  const std::uint64_t written_size = files_.get_size(job_->file.number);
  while (job_->copied_count < job_->blocks.size() && job_->file.size_bytes < written_size + budget_bytes) {
    copy_next_block();
  }
  try {
    // Syncing every step keeps the last sync, and those of the group commits beside it, short.
    files_.append_and_sync(job_->file.number, std::exchange(job_->unwritten_pieces, {}));
    written_bytes_ += job_->file.size_bytes - written_size;
    if (job_->copied_count == job_->blocks.size()) finish_job();
  } catch (const std::system_error&) {
    job_.reset();
    files_.remove_file(*unfinished_file_);
    throw;
  }
}

void Compactor::start_job(StorageTime now) {
  if (unfinished_file_) files_.remove_file(*unfinished_file_);
  Job job;
  StorageTime oldest = StorageTime::max();
  for (const auto& [key, block] : log_.get_blocks()) {
    if (block.file != log_.get_sealed_segments().front()) continue;
    job.blocks.push_back(block);
    oldest = std::min(oldest, block.entry.stored_at);
  }
  if (job.blocks.empty()) {
    log_.remove_oldest_sealed_segment();
    return;
  }
  // A quota may keep far less than the retention period, so the limit also shrinks with the age. It always exceeds the
  // spread of the blocks that came live.
  const Duration segment_age = now - StorageTime{Duration{log_.get_sealed_segments().front()}};
  const Duration spread = std::min(max_age_spread_, std::max(2 * segment_age, (now - oldest) / 4));
  std::erase_if(job.blocks, [&](const StoredBlock& block) { return block.entry.stored_at - oldest > spread; });
  job.file.number = files_.allocate_file(FileKind::kPartial, now);
  unfinished_file_ = job.file.number;
  job_ = std::move(job);
}

void Compactor::start_record() {
  Job& job = *job_;
  job.record = {.offset = job.file.size_bytes};
  job.record_position = 0;
  const CameraId camera = job.blocks[job.copied_count].entry.header.camera;
  for (const StoredBlock& block : std::span(job.blocks).subspan(job.copied_count)) {
    if (block.entry.header.camera != camera || job.record.entries.size() == kMaxRecordEntries) break;
    job.record.entries.push_back(block.entry);
  }
  job.unwritten_pieces.push_back(encode_directory(job.record));
}

void Compactor::copy_next_block() {
  Job& job = *job_;
  if (job.record_position == job.record.entries.size()) start_record();
  const RecordEntry& entry = job.record.entries[job.record_position];
  const std::optional<SharedBytes> media = store_.read_media(job.blocks[job.copied_count]);
  // The directory is already written, so a damaged block keeps its space and is only left out of the index.
  job.unwritten_pieces.push_back(media ? *media : SharedBytes(Bytes(entry.media_size)));
  if (media) add_to_extents(job.extents, entry, job.file.number, job.record.offset);
  job.file.size_bytes = entry.get_media_end();
  job.file.newest_stored_at = std::max(job.file.newest_stored_at, entry.stored_at);
  ++job.record_position;
  ++job.copied_count;
}

void Compactor::finish_job() {
  files_.publish_file(job_->file.number);
  index_.add_file(job_->file, job_->extents);
  for (const StoredBlock& block : job_->blocks) log_.remove_block(block);
  unfinished_file_.reset();
  job_.reset();
}

}  // namespace ridgeline::archive
