#pragma once

#include "archive/block_store.h"

namespace ridgeline::archive {

// Answers one ListRequest with a bounded amount of work, and prepares for the requests of the next pages.
class BlockLister {
 public:
  BlockLister(BlockStore& store, const ListRequest& request);

  // Leaves `coverage` to the caller. Throws ReadPending.
  ListReply list_page();
  // Call after list_page(). For a time-lapse, it keeps the disks busy between the gateway's requests, by starting to
  // read the keyframes of the next pages for which `is_source` holds.
  void read_ahead(const std::function<bool(BlockNumber)>& is_source);

 private:
  struct Candidate {
    ListedBlock block;
    bool is_in_range = false;
  };

  std::optional<Candidate> find_candidate();
  // Adds one page to `selected_`. Returns false if it has reached the end of the range.
  bool select_page();
  void prefetch_directories();
  [[nodiscard]] TimeRange get_times(BlockNumber number) const {
    return number < request_.lead_in_end ? TimeRange{} : request_.times;
  }

  BlockStore& store_;
  const ListRequest& request_;
  // What remains to be examined.
  BlockRange blocks_;
  BlockFilter filter_;
  std::vector<ListedBlock> selected_;
};

}  // namespace ridgeline::archive
