#pragma once

#include "archive/archive_links.h"
#include "archive/repair_pacer.h"
#include "archive/repair_queue.h"
#include "archive/storage.h"

namespace ridgeline::archive {

// Advances `repair` past the blocks at its start that are stored or expired, or else past the missing ones, which it
// returns. Subtracts the cost of the lookup from `row_budget`.
BlockRange take_missing_blocks(Storage& storage, Repair& repair, int& row_budget);

// Copies missing blocks from the peers, in the order of a RepairQueue and at the rate of a RepairPacer.
class RepairFetcher {
 public:
  RepairFetcher(ArchiveLinks& links, Storage& storage, RepairPacer& pacer)
      : links_(links), storage_(storage), pacer_(pacer) {}

  // Requires that the sources are connected.
  void add_repair(Repair repair) { queue_.add_repair(std::move(repair)); }
  // Call when the connection to `source` has closed.
  void remove_source(ArchiveId source);
  // Returns false if the block was not requested or is damaged.
  bool handle_block(MonotonicTime now, ArchiveId source, const FetchedBlock& fetched);
  void handle_end(MonotonicTime now, ArchiveId source, const FetchEnd& end);
  // Starts fetches. Returns when to call again if no message arrives and no commit happens meanwhile.
  MonotonicTime poll(MonotonicTime now);

  [[nodiscard]] bool has_required_blocks(ArchiveId source) const;
  [[nodiscard]] const RepairQueue& get_queue() const { return queue_; }
  [[nodiscard]] std::uint64_t get_repaired_block_count() const { return repaired_block_count_; }

 private:
  struct Fetch {
    ArchiveId source = 0;
    Repair repair;
    // Requested and not yet received.
    std::uint64_t pending_block_count = 0;
    // What each of those has been charged to the pacer.
    double block_bytes = 0;
    // Its blocks are collected, to go to the RefillWriter as one record.
    bool is_refill = false;
    std::vector<RefillWriter::Block> blocks;
  };
  using Fetches = std::map<std::uint64_t, Fetch>;

  [[nodiscard]] bool is_window_full() const;
  [[nodiscard]] bool is_refill(const Repair& repair) const;
  void add_to_log(const RecordEntry& entry, const SharedBytes& media);
  // Returns false if the first blocks of the queue must wait for another fetch.
  bool start_fetch(int& row_budget);
  [[nodiscard]] ArchiveId select_source(const Repair& repair) const;
  // Leaves the blocks that did not arrive to the other sources.
  Fetches::iterator finish_fetch(Fetches::iterator position);

  ArchiveLinks& links_;
  Storage& storage_;
  RepairPacer& pacer_;
  RepairQueue queue_;
  Fetches fetches_;
  std::uint64_t last_exchange_ = 0;
  std::uint64_t repaired_block_count_ = 0;
  double mean_block_bytes_ = 100'000;
};

}  // namespace ridgeline::archive
