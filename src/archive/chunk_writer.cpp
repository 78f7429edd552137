#include "archive/chunk_writer.h"

#include <algorithm>
#include <numeric>
#include <system_error>

namespace ridgeline::archive {
namespace {

constexpr std::size_t kMaxRunBytes = std::size_t{3} << 20;
// Bounds the files' share of the page cache, and the time of each sync.
constexpr std::size_t kMaxUnsyncedBytes = std::size_t{16} << 20;

CameraId get_camera(const StoredBlock& block) { return block.entry.header.camera; }

}  // namespace

ChunkWriter::ChunkWriter(std::span<const StoredBlock> blocks, std::unique_ptr<File> segment,
                         std::unique_ptr<File> output, Options options)
    : segment_(std::move(segment)), output_(std::move(output)), options_(options), unread_indices_(blocks.size()) {
  output_->set_direct_writes(true);
  copies_.reserve(blocks.size());
  while (!blocks.empty()) {
    const auto candidates = blocks.first(std::min(blocks.size(), kMaxRecordEntries));
    const auto record_end = std::ranges::upper_bound(candidates, get_camera(blocks.front()), {}, get_camera);
    lay_out_record({candidates.begin(), record_end});
    blocks = blocks.subspan(record_end - candidates.begin());
  }
  std::iota(unread_indices_.rbegin(), unread_indices_.rend(), 0);
  if (options.reads_in_output_order) return;
  std::ranges::sort(unread_indices_, std::greater(),
                    [&](std::uint32_t index) { return copies_[index].source.entry.media_offset; });
}

void ChunkWriter::lay_out_record(std::span<const StoredBlock> blocks) {
  Record record{.offset = output_size_};
  for (const StoredBlock& block : blocks) record.entries.push_back(block.entry);
  directories_[record.offset] = encode_directory(record);
  for (std::size_t index = 0; index < blocks.size(); ++index) {
    copies_.push_back({blocks[index], record.offset, record.entries[index].media_offset});
  }
  output_size_ = record.entries.back().get_media_end();
}

void ChunkWriter::run_step(std::size_t budget_bytes) {
  if (output_->get_size() == 0) output_->allocate(output_size_);
  // Each byte is moved twice: into the buffer and out of it.
  for (std::size_t moved_bytes = 0; moved_bytes < 2 * budget_bytes;) {
    if (!unread_indices_.empty() && buffer_.get_size() < options_.buffer_bytes) {
      moved_bytes += read_next_block();
    } else if (buffer_.get_size() > 0) {
      moved_bytes += write_next_run();
    } else {
      if (!failed_indices_.empty()) return;
      sync_output();
      is_finished_ = true;
      return;
    }
  }
}

void ChunkWriter::retry_failed_reads(const std::function<std::optional<SharedBytes>(const StoredBlock&)>& read_media) {
  for (; !failed_indices_.empty(); failed_indices_.pop_back()) {
    BlockCopy& copy = copies_[failed_indices_.back()];
    if (std::optional<SharedBytes> media = read_media(copy.source)) accept_media(copy, std::move(*media));
  }
}

void ChunkWriter::accept_media(BlockCopy& copy, SharedBytes media) {
  buffer_.add_piece(copy.media_offset, std::move(media));
  copy.is_intact = true;
}

std::size_t ChunkWriter::read_next_block() {
  const std::uint32_t index = unread_indices_.back();
  unread_indices_.pop_back();
  BlockCopy& copy = copies_[index];
  const RecordEntry& entry = copy.source.entry;
  if (auto directory = directories_.extract(copy.record_offset)) buffer_.add_piece(directory.key(), directory.mapped());
  try {
    SharedBytes media = segment_->read(entry.media_offset, entry.media_size);
    if (is_media_intact(media.view(), entry.checksum)) {
      accept_media(copy, std::move(media));
    } else {
      failed_indices_.push_back(index);
    }
  } catch (const std::system_error&) {
    failed_indices_.push_back(index);
  }
  return entry.media_size;
}

std::size_t ChunkWriter::write_next_run() {
  WriteBuffer::Run run = buffer_.take_next_run(kMaxRunBytes);
  if (!unread_indices_.empty()) buffer_.retain_partial_sector(run);
  output_->write_at(run.offset, run.pieces);
  unsynced_bytes_ += run.size_bytes;
  if (unsynced_bytes_ >= kMaxUnsyncedBytes) sync_output();
  return run.size_bytes;
}

void ChunkWriter::sync_output() {
  output_->sync();
  unsynced_bytes_ = 0;
  output_->evict_pages(output_size_);
  if (!options_.evicts_segment || options_.reads_in_output_order || unread_indices_.empty()) return;
  segment_->evict_pages(copies_[unread_indices_.back()].source.entry.media_offset);
}

}  // namespace ridgeline::archive
