#pragma once

#include <map>
#include <set>

#include "archive/placement.h"
#include "archive/record.h"

namespace ridgeline::archive {

// Blocks that this node lacks and each of `sources` offers.
struct Repair {
  CameraId camera = 0;
  BlockRange blocks;
  std::set<ArchiveId> sources;
  // Of the last block; an upper bound.
  StorageTime stored_at;
  // Under a hold, so fetched even if this node has let older blocks expire.
  bool is_held = false;
  // This node may have acked the blocks, so it is not reconciled without them.
  bool is_required = false;
};

// Orders the missing blocks: first those with one source, and then those with the longest to live.
class RepairQueue {
 public:
  // Merges `repair` with the ranges that it overlaps.
  void add_repair(Repair repair);
  // These two require get_range_count() > 0.
  [[nodiscard]] const Repair& get_first() const { return ranges_.at(std::get<BlockKey>(*order_.begin())); }
  // Keeps only the part `blocks` of the first range, which may be empty.
  void shrink_first(BlockRange blocks);
  void remove_source(ArchiveId source);
  // Block `key` was stored at `stored_at`, so the range that ends below it is no newer.
  void record_age(BlockKey key, StorageTime stored_at);

  [[nodiscard]] bool has_required_blocks(ArchiveId source) const { return required_counts_.contains(source); }
  [[nodiscard]] std::size_t get_range_count() const { return ranges_.size(); }
  [[nodiscard]] std::uint64_t get_block_count() const { return block_count_; }

 private:
  // By the end of each range. They never overlap.
  using Ranges = std::map<BlockKey, Repair>;
  using Priority = std::tuple<bool, bool, Duration, BlockKey>;

  static Priority get_priority(const Repair& repair);
  // Inserts the part `blocks` of `repair`, which must overlap no range.
  void insert_range(Repair repair, BlockRange blocks);
  Repair extract_range(Ranges::iterator position);

  Ranges ranges_;
  std::set<Priority> order_;
  // Per source, its required ranges, if it has any.
  std::map<ArchiveId, std::size_t> required_counts_;
  std::uint64_t block_count_ = 0;
};

}  // namespace ridgeline::archive
