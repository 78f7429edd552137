#include "archive/block_lister.h"

#include "archive/time_ranges.h"

namespace ridgeline::archive {
namespace {

constexpr int kMaxExaminedBlocks = 16384;
// The directories that are read side by side for a listing that needs one per picture, and for any other.
constexpr std::size_t kSparsePrefetchCount = 64;
constexpr std::size_t kDensePrefetchCount = 2;
constexpr std::size_t kReadAheadPageCount = 2;
constexpr std::size_t kMaxReadAheadDirectoryCount = 192;

}  // namespace

BlockLister::BlockLister(BlockStore& store, const ListRequest& request)
    : store_(store),
      request_(request),
      skipped_(get_skipped_times(request.previous_keyframe_utc, request.keyframe_spacing)) {
  BlockRange bounds = store.find_block_bounds(request.camera, request.times);
  if (request.blocks.begin < request.lead_in_end) bounds = compute_hull(bounds, {0, request.lead_in_end});
  blocks_ = {std::max(bounds.begin, request.blocks.begin), std::min(bounds.end, request.blocks.end)};
}

bool BlockLister::visit_page(const std::function<void(const StoredBlock&)>& visitor) {
  std::size_t page_bytes = 0;
  int examined_count = 0;
  while (const auto block = store_.find_first_block(request_.camera, blocks_, get_times(blocks_.begin), skipped_,
                                                    request_.keyframes_only)) {
    const RecordEntry& entry = block->entry;
    const BlockHeader& header = entry.header;
    const TimeRange times = get_times(entry.get_number());
    if (entry.get_times().overlaps(times) && !skipped_.contains(header.capture_utc) &&
        (!request_.keyframes_only || (header.is_keyframe && header.capture_utc >= times.begin))) {
      visitor(*block);
      page_bytes += entry.media_size;
      skipped_ = get_skipped_times(header.capture_utc, request_.keyframe_spacing);
      if (block_count_++ == 0) first_utc_ = header.capture_utc;
      last_utc_ = header.capture_utc;
    }
    blocks_.begin = entry.get_number() + 1;
    if (page_bytes >= request_.max_bytes || ++examined_count >= kMaxExaminedBlocks) return true;
  }
  blocks_.begin = blocks_.end;
  return false;
}

void BlockLister::prefetch_directories(std::size_t picture_count, IoClass io_class) {
  if (request_.max_bytes == 1) return;
  // Keyframes are further apart than the spacing, by an amount that shows only once some are listed.
  const bool is_stride_known = block_count_ > 1 && request_.keyframe_spacing > 0s;
  const Duration stride =
      is_stride_known ? (last_utc_ - first_utc_) / static_cast<int>(block_count_ - 1) : request_.keyframe_spacing;
  const TimeRange skipped = is_stride_known && stride > 0s ? TimeRange{last_utc_, last_utc_ + stride} : skipped_;
  store_.prefetch_directories(request_.camera, blocks_, get_times(blocks_.begin), skipped, stride,
                              is_stride_known ? picture_count : kDensePrefetchCount,
                              is_stride_known ? io_class : IoClass::kRead);
}

ListReply BlockLister::list_page() try {
  ListReply reply{.exchange = request_.exchange};
  const bool is_full = visit_page([&](const StoredBlock& block) {
    const RecordEntry& entry = block.entry;
    reply.blocks.push_back({entry.get_number(), entry.header.capture_utc, entry.media_size, entry.header.is_keyframe});
    page_bytes_ += entry.media_size;
  });
  reply.end = is_full ? blocks_.begin : request_.blocks.end;
  return reply;
} catch (const ReadPending&) {
  const std::size_t page_block_count = request_.max_bytes * block_count_ / (page_bytes_ + 1) + 1;
  prefetch_directories(std::min(page_block_count - std::min(page_block_count - 1, block_count_), kSparsePrefetchCount),
                       IoClass::kRead);
  throw;
}

void BlockLister::read_ahead(const std::function<bool(BlockNumber)>& is_source) {
  const std::size_t page_block_count = block_count_;
  try {
    if (request_.keyframe_spacing > 0s) {
      visit_page([&](const StoredBlock& block) {
        if (block.is_committed() && is_source(block.entry.get_number())) store_.get_cache().read_block_ahead(block);
      });
    }
  } catch (const ReadPending&) {
    // The request for that page continues from here.
  }
  prefetch_directories(std::min(kReadAheadPageCount * page_block_count + 1, kMaxReadAheadDirectoryCount),
                       IoClass::kBackground);
}

}  // namespace ridgeline::archive
