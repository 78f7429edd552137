#include "archive/inventory.h"

#include "archive/time_ranges.h"

namespace ridgeline::archive {
namespace {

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
