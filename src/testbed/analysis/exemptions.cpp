#include "testbed/analysis/exemptions.h"

#include <algorithm>

#include "testbed/analysis/delivery.h"

namespace ridgeline::analysis {
namespace {

Time get_arrival_time(const BlockHistory& block) {
  return block.durable.empty() ? kEndOfTime : block.durable.front().time;
}

Time find_retention_start(const History& history) {
  if (!history.retention_bytes) return history.retention_start;
  std::map<Time, std::uint64_t, std::greater<>> arrived_bytes;
  for (const auto& [camera_id, camera] : history.cameras) {
    for (const BlockHistory& block : camera.main.captured) {
      if (!block.durable.empty()) arrived_bytes[get_arrival_time(block)] += block.capture.size_bytes;
    }
  }
  std::uint64_t total_bytes = 0;
  for (const auto& [time, size_bytes] : arrived_bytes) {
    total_bytes += size_bytes;
    if (total_bytes > *history.retention_bytes) return std::max(history.retention_start, time + 1us);
  }
  return history.retention_start;
}

Time find_clock_majority_end(const History& history) {
  // By wired node, the faults in force.
  std::map<NodeId, int> fault_counts;
  int wrong_clock_count = 0;
  for (const Fault& fault : history.faults) {
    const int change = fault.is_undo ? -1 : 1;
    for (const NodeId node : fault.nodes) {
      if (!is_wired(node.role)) continue;
      fault_counts[node] += change;
      if (fault_counts[node] == 0) fault_counts.erase(node);
      if (fault.action == "clock_step") wrong_clock_count += change;
    }
    // A gateway that is cut off has only its own clock.
    const bool has_lone_clock = std::ranges::any_of(fault_counts, [](const auto& entry) { return entry.second > 1; });
    const bool has_majority = 2 * fault_counts.size() < history.gateway_count + history.archive_count;
    if (wrong_clock_count > 0 && (has_lone_clock || !has_majority)) return fault.time;
  }
  return kEndOfTime;
}

}  // namespace

Exemptions::Exemptions(const History& history)
    : history_(history),
      retention_start_(find_retention_start(history)),
      clock_majority_end_(find_clock_majority_end(history)) {}

bool Exemptions::may_be_absent(const BlockHistory& block) const {
  const auto is_down = [&](const NodeEvent& copy) {
    const std::vector<Period> periods = find_down_periods(history_, {Role::kArchive, copy.index});
    return !periods.empty() && periods.back().end == kEndOfTime;
  };
  // The promise covers the failure of one node.
  const bool are_all_copies_down =
      find_quorum_time(block, 2) != kEndOfTime && std::ranges::all_of(block.durable, is_down);
  return block.saved_time > history_.read_back_start || get_arrival_time(block) < retention_start_ ||
         are_all_copies_down;
}

bool Exemptions::may_be_misdated(CameraId camera, const BlockHistory& block) const {
  if (!block.has_late_epoch) return block.capture.get_period().end >= clock_majority_end_;
  // A camera has no clock that runs while it is down, so a boot without a handshake never learns the date.
  const Period pending_period{block.capture.time, get_arrival_time(block)};
  return pending_period.end > clock_majority_end_ ||
         std::ranges::any_of(find_down_periods(history_, {Role::kCamera, camera}),
                             [&](Period period) { return pending_period.contains(period.start); });
}

Time find_quorum_time(const BlockHistory& block, std::size_t copy_count) {
  std::set<std::uint32_t> archives;
  for (const NodeEvent& copy : block.durable) {
    archives.insert(copy.index);
    if (archives.size() >= copy_count) return copy.time;
  }
  return kEndOfTime;
}

}  // namespace ridgeline::analysis
