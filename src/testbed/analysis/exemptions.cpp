#include "testbed/analysis/exemptions.h"

#include <algorithm>

#include "testbed/analysis/delivery.h"

namespace ridgeline::analysis {
namespace {

// Until the wired nodes have voted again, and a camera has had their answer.
constexpr Duration kSettlingTime = 5s;

bool is_pause(std::string_view action) { return action == "pause"; }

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

std::vector<Period> find_periods_without_majority(const History& history) {
  // By wired node, the faults in force, and those of them that move its clock.
  std::map<NodeId, int> fault_counts;
  std::map<NodeId, int> step_counts;
  std::vector<Period> periods;
  for (const Fault& fault : history.faults) {
    for (const NodeId node : fault.nodes) {
      if (!is_wired(node.role)) continue;
      const auto count_fault = [&](std::map<NodeId, int>& counts) {
        counts[node] += fault.is_undo ? -1 : 1;
        if (counts[node] == 0) counts.erase(node);
      };
      count_fault(fault_counts);
      if (fault.action == "clock_step") count_fault(step_counts);
    }
    // A gateway that is cut off has only its own clock.
    const bool has_lone_clock =
        std::ranges::any_of(step_counts, [&](const auto& entry) { return fault_counts[entry.first] > entry.second; });
    const bool has_majority = 2 * fault_counts.size() < history.gateway_count + history.archive_count;
    const bool is_open = !periods.empty() && periods.back().end == kEndOfTime;
    if (!step_counts.empty() && (has_lone_clock || !has_majority)) {
      if (!is_open) periods.push_back({fault.time, kEndOfTime});
    } else if (is_open) {
      periods.back().end = fault.time + kSettlingTime;
    }
  }
  return periods;
}

}  // namespace

Exemptions::Exemptions(const History& history)
    : history_(history),
      retention_start_(find_retention_start(history)),
      periods_without_majority_(find_periods_without_majority(history)) {}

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
  const auto lacks_majority = [&](Period window) {
    return std::ranges::any_of(periods_without_majority_,
                               [&](Period period) { return period.intersect(window).get_length() > Duration{}; });
  };
  if (!block.has_late_epoch) return lacks_majority(block.capture.get_period());
  // A camera has no clock that runs while it is down, so a boot without a handshake never learns the date.
  const Period pending_period{block.capture.time, get_arrival_time(block)};
  return lacks_majority(pending_period) ||
         std::ranges::any_of(find_down_periods(history_, {Role::kCamera, camera}),
                             [&](Period period) { return pending_period.contains(period.start); });
}

bool Exemptions::may_precede_correction(CameraId camera, const BlockHistory& block) const {
  std::vector<Period> outages = find_fault_periods(history_, {Role::kCamera, camera}, is_pause);
  std::ranges::copy(history_.cameras.at(camera).unreachable_periods, std::back_inserter(outages));
  std::ranges::sort(outages, {}, &Period::start);
  return std::ranges::any_of(periods_without_majority_, [&](Period period) {
    // A camera that is cut off throughout never gets the wrong time.
    if (std::ranges::any_of(outages,
                            [&](Period outage) { return outage.start <= period.start && period.end <= outage.end; }))
      return false;
    // kSettlingTime elapses only outside the outages, which may overlap.
    Time counted_end = period.end - kSettlingTime;
    for (const Period outage : outages) {
      if (outage.start >= period.end) break;
      period.end += outage.intersect({counted_end, kEndOfTime}).get_length();
      counted_end = std::max(counted_end, outage.end);
    }
    return period.contains(block.capture.time);
  });
}

bool Exemptions::may_be_lost_with_camera(CameraId camera, const BlockHistory& block) const {
  constexpr Duration kMaxTimeInMemory = 4500ms;
  const NodeId node{Role::kCamera, camera};
  const std::vector<Period> unwritable_periods = find_fault_periods(
      history_, node, [](std::string_view action) { return action == "disk_full" || action == "fsync_failure"; });
  const std::vector<Period> pauses = find_fault_periods(history_, node, is_pause);
  return std::ranges::any_of(history_.faults, [&](const Fault& fault) {
    if (std::ranges::count(fault.nodes, node) == 0) return false;
    // A block without an epoch is also discarded if an earlier fault has left the disk outdated.
    if (fault.action == "wipe" || fault.action == "rollback" || fault.action == "bit_rot")
      return fault.time >= block.capture.time || !block.has_epoch;
    if ((fault.action != "kill" && fault.action != "power_loss") || fault.is_undo ||
        fault.time + kPowerLossDelay < block.capture.time)
      return false;
    // It stays in memory for as long as the disk fails.
    Time write_time = block.close_time;
    for (const Period period : unwritable_periods) {
      if (period.start < write_time + kMaxTimeInMemory) write_time = std::max(write_time, period.end);
    }
    // A stopped process cannot write.
    Duration paused_duration{};
    for (const Period pause : pauses) paused_duration += pause.intersect({write_time, fault.time}).get_length();
    return fault.time - paused_duration < write_time + kMaxTimeInMemory;
  });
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
