#include "gateway/http/archive_export.h"

#include "gateway/http/utc_text.h"
#include "media/time_lapse.h"

namespace ridgeline {

ArchiveExport::ArchiveExport(ClientHost& host, const ExportRequest& request)
    : reader_(host, request.camera, request.allows_incomplete),
      is_time_lapse_(request.time_lapse_spacing.has_value()),
      muxer_(make_muxer(request.container)) {
  reader_.select_range(request.begin, request.end, request.time_lapse_spacing);
}

Task<ByteView> ArchiveExport::read_bytes() {
  output_.clear();
  while (muxer_ && output_.empty()) {
    const std::optional<Block> block = co_await reader_.read_block();
    if (block) {
      write_block(*block);
      continue;
    }
    if (spans_.empty()) throw_for_empty_range(reader_);
    muxer_->finish(output_);
    muxer_.reset();
  }
  co_return ByteView(output_);
}

void ArchiveExport::write_block(const Block& block) {
  muxer_->write_block(is_time_lapse_ ? make_time_lapse_block(block, std::ssize(spans_)) : block, output_);
  const BlockHeader& header = block.header;
  if (is_time_lapse_ || spans_.empty() || header.id != next_block_) spans_.push_back({.begin = header.capture_utc});
  spans_.back().end = header.capture_utc + header.duration;
  next_block_ = header.id.get_successor();
}

nlohmann::ordered_json describe_spans(const std::vector<FootageSpan>& spans) {
  auto result = nlohmann::ordered_json::array();
  for (const FootageSpan& span : spans)
    result.push_back({{"begin", format_utc(span.begin)}, {"end", format_utc(span.end)}});
  return result;
}

void throw_for_empty_range(const ArchiveReader& reader) {
  if (reader.is_complete()) throw NoFootageError("the archive has no playable footage of this camera at that time");
  throw ArchiveUnavailableError("no footage was found, but too few archive nodes answered to rule it out");
}

}  // namespace ridgeline
