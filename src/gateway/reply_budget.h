#pragma once

#include <map>
#include <vector>

#include "gateway/archive_proxy.h"

namespace ridgeline {

// Bounds the memory of all viewers' unread messages and archive reads together.
class ReplyBudget {
 public:
  // Records the backlog of `viewer`, and starts those of its waiting archive requests that there is room for.
  void update_viewer(MonotonicTime now, const Subscriber& viewer, std::size_t backlog_bytes, ArchiveProxy& proxy);
  void remove_viewer(NodeId viewer);
  // While the budget is exhausted, the viewers to close: those that have not caught up for longest.
  [[nodiscard]] std::vector<NodeId> list_evictions(MonotonicTime now) const;

 private:
  struct Usage {
    std::size_t size_bytes = 0;
    // When the viewer last had next to no backlog.
    MonotonicTime drain_time;
  };

  std::map<NodeId, Usage> usages_;
  std::size_t total_bytes_ = 0;
};

}  // namespace ridgeline
