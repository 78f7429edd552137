#include "archive/repair_queue.h"

#include <algorithm>

namespace ridgeline::archive {

RepairQueue::Priority RepairQueue::get_priority(const Repair& repair) {
  return {repair.sources.size() > 1, !repair.is_held, -repair.stored_at.time_since_epoch(),
          BlockKey{repair.camera, repair.blocks.end}};
}

void RepairQueue::add_repair(Repair repair) {
  BlockRange& blocks = repair.blocks;
  while (!blocks.is_empty()) {
    const auto next = ranges_.upper_bound({repair.camera, blocks.begin});
    if (next == ranges_.end() || next->first.camera != repair.camera || next->second.blocks.begin >= blocks.end) break;
    Repair other = extract_range(next);
    const BlockRange overlap{std::max(blocks.begin, other.blocks.begin), std::min(blocks.end, other.blocks.end)};
    insert_range(repair, {blocks.begin, overlap.begin});
    insert_range(other, {other.blocks.begin, overlap.begin});
    insert_range(other, {overlap.end, other.blocks.end});
    other.sources.insert(repair.sources.begin(), repair.sources.end());
    other.stored_at = std::min(other.stored_at, repair.stored_at);
    other.is_held = other.is_held || repair.is_held;
    other.is_required = other.is_required || repair.is_required;
    insert_range(std::move(other), overlap);
    blocks.begin = overlap.end;
  }
  insert_range(repair, blocks);
}

void RepairQueue::shrink_first(BlockRange blocks) {
  insert_range(extract_range(ranges_.find(std::get<BlockKey>(*order_.begin()))), blocks);
}

void RepairQueue::remove_source(ArchiveId source) {
  for (auto position = ranges_.begin(); position != ranges_.end();) {
    const auto current = position++;
    if (!current->second.sources.contains(source)) continue;
    Repair repair = extract_range(current);
    repair.sources.erase(source);
    insert_range(repair, repair.blocks);
  }
}

void RepairQueue::record_age(BlockKey key, StorageTime stored_at) {
  auto position = ranges_.upper_bound(key);
  if (position == ranges_.begin() || (--position)->first.camera != key.camera) return;
  Repair& repair = position->second;
  order_.erase(get_priority(repair));
  repair.stored_at = std::min(repair.stored_at, stored_at);
  order_.insert(get_priority(repair));
}

void RepairQueue::insert_range(Repair repair, BlockRange blocks) {
  if (blocks.is_empty() || repair.sources.empty()) return;
  const auto get_kind = [](const Repair& range) { return std::tie(range.sources, range.is_held, range.is_required); };
  const auto previous = ranges_.find({repair.camera, blocks.begin});
  if (previous != ranges_.end() && get_kind(previous->second) == get_kind(repair)) {
    blocks.begin = extract_range(previous).blocks.begin;
  }
  repair.blocks = blocks;
  block_count_ += blocks.end - blocks.begin;
  if (repair.is_required) {
    for (const ArchiveId source : repair.sources) ++required_counts_[source];
  }
  order_.insert(get_priority(repair));
  const BlockKey key{repair.camera, blocks.end};
  ranges_.emplace(key, std::move(repair));
}

Repair RepairQueue::extract_range(Ranges::iterator position) {
  Repair repair = std::move(ranges_.extract(position).mapped());
  order_.erase(get_priority(repair));
  block_count_ -= repair.blocks.end - repair.blocks.begin;
  for (const ArchiveId source : repair.sources) {
    if (repair.is_required && --required_counts_[source] == 0) required_counts_.erase(source);
  }
  return repair;
}

}  // namespace ridgeline::archive
