#include "gateway/reply_budget.h"

#include <algorithm>

namespace ridgeline {
namespace {

// Beyond the first total, each viewer reads one page at a time. Beyond the second, none starts.
constexpr std::size_t kMaxPipelinedBytes = std::size_t{128} << 20;
constexpr std::size_t kMaxTotalBytes = std::size_t{256} << 20;
constexpr std::size_t kTotalBytesAfterEviction = std::size_t{192} << 20;
// Of one viewer.
constexpr std::size_t kMaxPipelinedBacklogBytes = 2 * ArchiveProxy::kPageBytes;
// Below the budget's share of each of 8,192 connections, so that an exhausted budget always has a viewer to close.
constexpr std::size_t kMaxDrainedBytes = std::size_t{16} << 10;
constexpr Duration kMinEvictionDelay = 2s;

}  // namespace

void ReplyBudget::update_viewer(MonotonicTime now, const Subscriber& viewer, std::size_t backlog_bytes,
                                ArchiveProxy& proxy) {
  Usage& usage = usages_.try_emplace(viewer.get_node(), Usage{.drain_time = now}).first->second;
  // Live video stays within the window, and all its viewers share one copy.
  const std::size_t excess_bytes = backlog_bytes - std::min<std::size_t>(backlog_bytes, viewer.get_window_bytes());
  if (excess_bytes <= kMaxDrainedBytes) usage.drain_time = now;
  while (true) {
    total_bytes_ -= usage.size_bytes;
    usage.size_bytes = excess_bytes + proxy.count_requested_bytes();
    total_bytes_ += usage.size_bytes;
    if (!proxy.has_waiting_request()) return;
    const bool is_idle = proxy.count_requested_bytes() == 0 && excess_bytes == 0;
    if (total_bytes_ >= (is_idle ? kMaxTotalBytes : kMaxPipelinedBytes)) return;
    if (excess_bytes >= kMaxPipelinedBacklogBytes) return;
    proxy.start_next_request(now);
  }
}

void ReplyBudget::remove_viewer(NodeId viewer) {
  if (const auto entry = usages_.extract(viewer)) total_bytes_ -= entry.mapped().size_bytes;
}

std::vector<NodeId> ReplyBudget::list_evictions(MonotonicTime now) const {
  if (total_bytes_ < kMaxTotalBytes) return {};
  std::vector<std::pair<NodeId, Usage>> candidates(usages_.begin(), usages_.end());
  std::ranges::stable_sort(candidates, {}, [](const auto& entry) { return entry.second.drain_time; });
  std::vector<NodeId> evictions;
  std::size_t remaining_bytes = total_bytes_;
  for (const auto& [viewer, usage] : candidates) {
    if (remaining_bytes <= kTotalBytesAfterEviction || now - usage.drain_time < kMinEvictionDelay) break;
    evictions.push_back(viewer);
    remaining_bytes -= usage.size_bytes;
  }
  return evictions;
}

}  // namespace ridgeline
