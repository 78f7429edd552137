#include "archive/block_lister.h"

#include "archive/time_ranges.h"

namespace ridgeline::archive {
namespace {

constexpr int kMaxExaminedBlocks = 16384;
// The directories that are read side by side for a listing that needs one per picture, and for any other.
constexpr std::size_t kSparsePrefetchCount = 64;
constexpr std::size_t kDensePrefetchCount = 2;
// One page has too few keyframes to load 36 disks evenly.
constexpr int kReadAheadPageCount = 2;
constexpr std::size_t kMaxReadAheadBlockCount = 256;

}  // namespace

BlockLister::BlockLister(BlockStore& store, const ListRequest& request)
    : store_(store),
      request_(request),
      filter_{.skipped = get_skipped_times(request.previous_keyframe_utc, request.keyframe_spacing),
              .keyframes_only = request.keyframes_only} {
  BlockRange bounds = store.find_block_bounds(request.camera, request.times);
  if (request.blocks.begin < request.lead_in_end) bounds = compute_hull(bounds, {0, request.lead_in_end});
  blocks_ = {std::max(bounds.begin, request.blocks.begin), std::min(bounds.end, request.blocks.end)};
}

std::optional<BlockLister::Candidate> BlockLister::find_candidate() {
  filter_.times = get_times(blocks_.begin);
  const auto make_keyframe_candidate = [&](const ListedBlock& block) {
    return Candidate{block, block.is_keyframe && get_times(block.number).contains(block.capture_utc)};
  };
  if (request_.keyframes_only) {
    if (const auto indexed = store_.find_indexed_keyframe(request_.camera, blocks_, filter_))
      return make_keyframe_candidate(*indexed);
  }
  const std::optional<StoredBlock> stored = store_.find_first_block(request_.camera, blocks_, filter_);
  if (!stored) return std::nullopt;
  const ListedBlock block = stored->entry.describe_block();
  return request_.keyframes_only ? make_keyframe_candidate(block)
                                 : Candidate{block, stored->entry.get_times().overlaps(get_times(block.number))};
}

bool BlockLister::select_page() {
  std::size_t page_bytes = 0;
  int examined_count = 0;
  while (const std::optional<Candidate> candidate = find_candidate()) {
    const ListedBlock& block = candidate->block;
    if (candidate->is_in_range && !filter_.skipped.contains(block.capture_utc)) {
      selected_.push_back(block);
      page_bytes += block.media_size;
      filter_.skipped = get_skipped_times(block.capture_utc, request_.keyframe_spacing);
    }
    blocks_.begin = block.number + 1;
    if (page_bytes >= request_.max_bytes || ++examined_count >= kMaxExaminedBlocks) return true;
  }
  blocks_.begin = blocks_.end;
  return false;
}

void BlockLister::prefetch_directories() {
  if (request_.max_bytes == 1) return;
  // Keyframes are further apart than the spacing, by an amount that shows only once some are listed.
  const auto gap_count = std::ssize(selected_) - 1;
  const bool is_stride_known = gap_count > 0 && request_.keyframe_spacing > 0s;
  const Duration stride = is_stride_known ? (selected_.back().capture_utc - selected_.front().capture_utc) / gap_count
                                          : request_.keyframe_spacing;
  BlockFilter filter{get_times(blocks_.begin), filter_.skipped, filter_.keyframes_only};
  if (is_stride_known && stride > 0s) filter.skipped.end = filter.skipped.begin + stride;
  store_.prefetch_directories(request_.camera, blocks_, filter, stride,
                              is_stride_known ? kSparsePrefetchCount : kDensePrefetchCount);
}

ListReply BlockLister::list_page() try {
  const bool is_full = select_page();
  return {.exchange = request_.exchange, .end = is_full ? blocks_.begin : request_.blocks.end, .blocks = selected_};
} catch (const ReadPending&) {
  prefetch_directories();
  throw;
}

void BlockLister::read_ahead(const std::function<bool(BlockNumber)>& is_source) {
  const std::size_t begin = selected_.size();
  // A request for the first block, or a few, is not followed by more.
  const bool is_time_lapse = request_.keyframe_spacing > 0s && begin > 1 && begin <= kMaxReadAheadBlockCount;
  try {
    for (int page = 0; is_time_lapse && page < kReadAheadPageCount; ++page) select_page();
  } catch (const ReadPending&) {
    // The index has no keyframes of this footage, and its directories are read first.
  }
  for (std::size_t index = begin; index < std::min(selected_.size(), begin + kMaxReadAheadBlockCount); ++index) {
    if (is_source(selected_[index].number)) store_.read_block_ahead({request_.camera, selected_[index].number});
  }
  prefetch_directories();
}

}  // namespace ridgeline::archive
