#include "testbed/analysis/delivery.h"

#include <algorithm>

namespace ridgeline::analysis {
namespace {

using Kind = ViewerEvent::Kind;

bool stops_node(std::string_view action) {
  return action == "kill" || action == "power_loss" || action == "wipe" || action == "rollback" || action == "pause";
}

std::size_t find_first_index(const CameraHistory& camera, const Subscription& subscription) {
  const auto first_block = std::ranges::lower_bound(camera.captured, subscription.period.start, {},
                                                    [](const BlockHistory& block) { return block.capture.time; });
  const auto index = static_cast<std::size_t>(first_block - camera.captured.begin());
  const auto delivery = std::ranges::find(subscription.events, Kind::kDelivered, &ViewerEvent::kind);
  if (delivery == subscription.events.end()) return index;
  return std::min(index, camera.find_index(delivery->block).value_or(index));
}

// Returns the parts of `window` outside all of `periods`, in time order.
std::vector<Period> subtract_periods(Period window, std::vector<Period> periods) {
  std::ranges::sort(periods, {}, &Period::start);
  periods.push_back({window.end, window.end});
  std::vector<Period> parts;
  for (const Period period : periods) {
    const Period part = window.intersect({window.start, period.start});
    if (part.get_length() > Duration{}) parts.push_back(part);
    window.start = std::max(window.start, period.end);
  }
  return parts;
}

}  // namespace

std::vector<Outcome> compute_outcomes(const CameraHistory& camera, std::span<const ViewerEvent> events) {
  std::vector<Outcome> outcomes(camera.captured.size());
  for (const ViewerEvent& event : events) {
    const auto index = event.kind == Kind::kDelivered ? camera.find_index(event.block) : std::nullopt;
    if (!index) continue;
    const BlockHistory& block = camera.captured[*index];
    outcomes[*index].is_delivered = true;
    outcomes[*index].is_on_time |= block.matches(event.digest) && event.time - block.capture.time <= kDeliveryLimit;
  }
  bool is_decodable = false;
  for (std::size_t index = 0; index < outcomes.size(); ++index) {
    is_decodable = outcomes[index].is_on_time && (is_decodable || camera.captured[index].capture.is_keyframe);
    outcomes[index].is_viewable = is_decodable;
  }
  return outcomes;
}

std::vector<Subscription> find_subscriptions(const History& history, const CameraHistory& camera,
                                             std::span<const ViewerEvent> events) {
  std::vector<Subscription> subscriptions;
  auto first = events.begin();
  while ((first = std::ranges::find(first, events.end(), Kind::kSubscribed, &ViewerEvent::kind)) != events.end()) {
    const auto last = std::ranges::find(first, events.end(), Kind::kUnsubscribed, &ViewerEvent::kind);
    const Time end = std::min(last == events.end() ? kEndOfTime : last->time, history.drain_end);
    Subscription& subscription = subscriptions.emplace_back(Subscription{{first->time, end}, {first, last}});
    subscription.first_index = find_first_index(camera, subscription);
    first = last;
  }
  return subscriptions;
}

std::vector<Period> find_down_periods(const History& history, NodeId node) {
  std::vector<Period> periods;
  int active_fault_count = 0;
  for (const Fault& fault : history.faults) {
    if (!stops_node(fault.action) || std::ranges::find(fault.nodes, node) == fault.nodes.end()) continue;
    if (!fault.is_undo) {
      if (active_fault_count++ == 0) periods.push_back({fault.time, kEndOfTime});
    } else if (active_fault_count > 0 && --active_fault_count == 0) {
      periods.back().end = fault.time;
    }
  }
  return periods;
}

std::vector<Gap> find_gaps(const History& history, CameraId camera_id, std::span<const Outcome> outcomes) {
  const CameraHistory& camera = history.cameras.at(camera_id);
  Period window = history.interval;
  // Only a versioned history says which cameras were expected to capture throughout.
  if (!history.is_versioned) {
    if (camera.captured.empty()) return {};
    window = window.intersect({camera.captured.front().capture.time, camera.captured.back().capture.get_period().end});
  }
  std::vector<Period> excluded = find_down_periods(history, {Role::kCamera, camera_id});
  excluded.insert(excluded.end(), camera.unreachable_periods.begin(), camera.unreachable_periods.end());
  for (std::size_t index = 0; index < outcomes.size(); ++index) {
    if (outcomes[index].is_delivered) excluded.push_back(camera.captured[index].capture.get_period());
  }

  std::vector<Gap> gaps;
  auto first_block = camera.captured.begin();
  for (const Period period : subtract_periods(window, std::move(excluded))) {
    Gap& gap = gaps.emplace_back(Gap{period});
    while (first_block != camera.captured.end() && first_block->capture.get_period().end <= period.start) ++first_block;
    for (auto block = first_block; block != camera.captured.end() && block->capture.time < period.end; ++block) {
      const Duration overlap = period.intersect(block->capture.get_period()).get_length();
      gap.video_duration += overlap;
      if (block->is_shed) gap.shed_duration += overlap;
    }
  }
  return gaps;
}

std::optional<double> SymbolStatistics::compute_loss() const {
  if (sent_symbol_count == 0) return std::nullopt;
  return static_cast<double>(lost_symbol_count) / static_cast<double>(sent_symbol_count);
}

SymbolStatistics compute_symbol_statistics(const History& history, const CameraHistory& camera) {
  SymbolStatistics statistics;
  for (const BlockHistory& block : camera.captured) {
    if (!history.is_measured(block) || block.is_shed || block.sent_symbol_count == 0) continue;
    ++statistics.sent_block_count;
    if (block.decoded.empty()) statistics.undecoded_blocks.push_back(&block);
    // The gateway stopped before it recorded the count, so this block's loss is unknown.
    if (!block.decoded.empty() && !block.received_symbol_count) continue;
    statistics.sent_symbol_count += block.sent_symbol_count;
    statistics.lost_symbol_count +=
        block.sent_symbol_count - std::min(block.received_symbol_count.value_or(0), block.sent_symbol_count);
  }
  return statistics;
}

}  // namespace ridgeline::analysis
