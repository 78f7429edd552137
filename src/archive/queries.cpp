#include "archive/queries.h"

#include "archive/time_ranges.h"

namespace ridgeline::archive {
namespace {

constexpr int kMaxExaminedBlocks = 16384;
// The directories that are read side by side for a listing that needs one per picture, and for any other.
constexpr std::size_t kSparsePrefetchCount = 64;
constexpr std::size_t kDensePrefetchCount = 2;
constexpr int kInventoryRows = 8192;
constexpr int kHoldCostRows = 32;

std::vector<BlockRange> list_held_blocks(Storage& storage, CameraId camera) {
  std::vector<BlockRange> ranges;
  for (const TimeRange& times : merge_time_ranges(storage.get_holds().list_held_times(camera), {}, {})) {
    ranges.push_back(storage.get_store().find_block_bounds(camera, times));
  }
  return ranges;
}

}  // namespace

ListReply list_blocks(Storage& storage, const ListRequest& request) {
  BlockStore& store = storage.get_store();
  ListReply reply{.exchange = request.exchange, .end = request.blocks.end};
  BlockRange bounds = store.find_block_bounds(request.camera, request.times);
  if (request.blocks.begin < request.lead_in_end) bounds = compute_hull(bounds, {0, request.lead_in_end});
  BlockRange blocks{std::max(bounds.begin, request.blocks.begin), std::min(bounds.end, request.blocks.end)};
  TimeRange skipped = get_skipped_times(request.previous_keyframe_utc, request.keyframe_spacing);
  const auto get_times = [&](BlockNumber number) { return number < request.lead_in_end ? TimeRange{} : request.times; };
  std::size_t listed_bytes = 0;
  const auto list_page = [&] {
    int examined_count = 0;
    while (const auto block = store.find_first_block(request.camera, blocks, get_times(blocks.begin), skipped)) {
      const RecordEntry& entry = block->entry;
      const BlockHeader& header = entry.header;
      const TimeRange times = get_times(entry.get_number());
      if (entry.get_times().overlaps(times) && !skipped.contains(header.capture_utc) &&
          (!request.keyframes_only || (header.is_keyframe && header.capture_utc >= times.begin))) {
        reply.blocks.push_back({entry.get_number(), header.capture_utc, entry.media_size, header.is_keyframe});
        listed_bytes += entry.media_size;
        skipped = get_skipped_times(header.capture_utc, request.keyframe_spacing);
      }
      blocks.begin = entry.get_number() + 1;
      if (listed_bytes >= request.max_bytes || ++examined_count >= kMaxExaminedBlocks) {
        reply.end = blocks.begin;
        return;
      }
    }
    blocks.begin = blocks.end;
  };
  const auto prefetch_directories = [&] {
    if (request.max_bytes == 1) return;
    // Keyframes are further apart than the spacing, by an amount that shows only once some are listed.
    const auto gap_count = std::ssize(reply.blocks) - 1;
    const bool is_stride_known = gap_count > 0 && request.keyframe_spacing > 0s;
    const Duration stride = is_stride_known
                                ? (reply.blocks.back().capture_utc - reply.blocks.front().capture_utc) / gap_count
                                : request.keyframe_spacing;
    if (is_stride_known && stride > 0s) skipped.end = skipped.begin + stride;
    store.prefetch_directories(request.camera, blocks, get_times(blocks.begin), skipped, stride,
                               is_stride_known ? kSparsePrefetchCount : kDensePrefetchCount);
  };
  try {
    list_page();
  } catch (const ReadPending&) {
    prefetch_directories();
    throw;
  }
  // For the next page.
  prefetch_directories();
  return reply;
}

InventoryReply list_inventory(Storage& storage, MonotonicTime now, const InventoryRequest& request, ArchiveId requester,
                              const Placement& placement) {
  InventoryReply reply{.next = request.start};
  if (!storage.can_list_runs()) return reply;
  BlockStore& store = storage.get_store();
  // Of the current camera. Found once, since there may be thousands of both holds and runs.
  std::optional<std::vector<BlockRange>> held_ranges;
  for (int row_budget = kInventoryRows; row_budget > 0; --row_budget) {
    const CameraId camera = reply.next.camera;
    const std::optional<BlockRange> run = placement.is_replica(requester, camera)
                                              ? store.find_first_run(camera, {.begin = reply.next.number}, row_budget)
                                              : std::nullopt;
    if (run) {
      const StorageTime time = storage.get_time(now);
      const Duration age = time - std::min(time, store.estimate_stored_at({camera, run->end - 1}).value_or(time));
      reply.ranges.push_back({camera, *run, age});
      if (!held_ranges) held_ranges = list_held_blocks(storage, camera);
      for (const BlockRange& held : *held_ranges) {
        if (!held.overlaps(*run)) continue;
        reply.ranges.push_back({camera, {std::max(held.begin, run->begin), std::min(held.end, run->end)}, age, true});
        --row_budget;
      }
      reply.next.number = run->end;
      continue;
    }
    if (held_ranges) row_budget -= kHoldCostRows * static_cast<int>(held_ranges->size());
    held_ranges.reset();
    const std::optional<CameraId> next_camera =
        camera < kMaxNodeIndex ? store.find_next_camera(camera + 1) : std::nullopt;
    reply.is_last = !next_camera;
    if (reply.is_last) break;
    reply.next = {*next_camera, 0};
  }
  return reply;
}

}  // namespace ridgeline::archive
