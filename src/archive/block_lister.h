#pragma once

#include "archive/block_store.h"

namespace ridgeline::archive {

// Answers one ListRequest with a bounded amount of work, and prepares for the request of the next page.
class BlockLister {
 public:
  BlockLister(BlockStore& store, const ListRequest& request);

  // Leaves `coverage` to the caller. Throws ReadPending.
  ListReply list_page();
  // Call after list_page(). For a time-lapse, it keeps the disks busy between the gateway's requests: it starts to read
  // the next page's keyframes for which `is_source` holds, and the directories of the pages after that.
  void read_ahead(const std::function<bool(BlockNumber)>& is_source);

 private:
  // Visits the selected blocks of one page. Returns false if it has reached the end of the range.
  bool visit_page(const std::function<void(const StoredBlock&)>& visitor);
  void prefetch_directories(std::size_t picture_count, IoClass io_class);
  [[nodiscard]] TimeRange get_times(BlockNumber number) const {
    return number < request_.lead_in_end ? TimeRange{} : request_.times;
  }

  BlockStore& store_;
  const ListRequest& request_;
  // What remains to be examined.
  BlockRange blocks_;
  TimeRange skipped_;
  // The selected blocks so far.
  std::size_t block_count_ = 0;
  std::size_t page_bytes_ = 0;
  UtcTime first_utc_;
  UtcTime last_utc_;
};

}  // namespace ridgeline::archive
