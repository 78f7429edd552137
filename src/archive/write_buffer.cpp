#include "archive/write_buffer.h"

namespace ridgeline::archive {

void WriteBuffer::add_piece(std::uint64_t offset, SharedBytes bytes) {
  if (bytes.empty()) return;
  size_bytes_ += bytes.size();
  pieces_.emplace(offset, std::move(bytes));
}

WriteBuffer::Run WriteBuffer::take_next_run(std::size_t max_bytes) {
  RIDGELINE_CHECK(!pieces_.empty());
  auto piece = pieces_.lower_bound(sweep_offset_);
  if (piece == pieces_.end()) piece = pieces_.begin();
  Run run{.offset = piece->first};
  while (piece != pieces_.end() && piece->first == run.offset + run.size_bytes && run.size_bytes < max_bytes) {
    run.size_bytes += piece->second.size();
    run.pieces.push_back(std::move(piece->second));
    piece = pieces_.erase(piece);
  }
  sweep_offset_ = piece == pieces_.end() ? 0 : piece->first;
  size_bytes_ -= run.size_bytes;
  return run;
}

void WriteBuffer::retain_partial_sector(Run& run) {
  constexpr std::size_t kSectorBytes = 4096;
  const std::size_t tail_bytes = (run.offset + run.size_bytes) % kSectorBytes;
  SharedBytes& last = run.pieces.back();
  if (tail_bytes >= last.size()) return;
  run.size_bytes -= tail_bytes;
  // A slice would keep the whole piece in memory.
  add_piece(run.offset + run.size_bytes, SharedBytes::copy_from(last.view().last(tail_bytes)));
  last = last.slice(0, last.size() - tail_bytes);
  // A run that `max_bytes` ended continues at once.
  if (sweep_offset_ == run.offset + run.size_bytes + tail_bytes) sweep_offset_ -= tail_bytes;
}

}  // namespace ridgeline::archive
