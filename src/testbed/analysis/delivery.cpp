#include "testbed/analysis/delivery.h"

#include <algorithm>

namespace ridgeline::analysis {
namespace {

using Kind = ViewerEvent::Kind;

bool stops_node(std::string_view action) {
  return action == "kill" || action == "power_loss" || action == "wipe" || action == "rollback" || action == "pause" ||
         action == "restart";
}

// The product orders a `restart` itself, so the picture must be back in time.
bool excuses_gap(std::string_view action) {
  return (stops_node(action) && action != "restart") || action == "slow_source" || action == "camera_boot";
}

bool is_camera_off(std::string_view action) { return action == "camera_off"; }

std::size_t find_first_index(const StreamHistory& stream, const Subscription& subscription) {
  const auto first_block = std::ranges::lower_bound(stream.captured, subscription.period.start, {},
                                                    [](const BlockHistory& block) { return block.capture.time; });
  const auto index = static_cast<std::size_t>(first_block - stream.captured.begin());
  const auto delivery = std::ranges::find_if(subscription.events, &ViewerEvent::is_live);
  if (delivery == subscription.events.end()) return index;
  return std::min(index, stream.find_index(delivery->block).value_or(index));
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

// The reserve mode excuses a gap only while no viewer but the recording ones subscribes.
std::vector<Period> find_unwatched_reserve_periods(const History& history, CameraId camera) {
  const std::vector<Period> off_periods = find_fault_periods(history, {Role::kCamera, camera}, is_camera_off);
  if (off_periods.empty()) return {};
  const StreamHistory& stream = history.cameras.at(camera).main;
  std::vector<Period> watched_periods;
  for (const auto& [viewer, events] : stream.viewer_events) {
    if (std::ranges::count(history.recording_viewers, viewer) > 0) continue;
    for (const Subscription& subscription : find_subscriptions(history, stream, events))
      watched_periods.push_back(subscription.period);
  }
  std::vector<Period> periods;
  for (const Period period : off_periods)
    std::ranges::copy(subtract_periods(period, watched_periods), std::back_inserter(periods));
  return periods;
}

// `periods` are disjoint and in time order.
Duration measure_overlap(Period window, std::span<const Period> periods) {
  Duration overlap{};
  for (auto period = std::ranges::upper_bound(periods, window.start, {}, &Period::end);
       period != periods.end() && period->start < window.end; ++period) {
    overlap += window.intersect(*period).get_length();
  }
  return overlap;
}

// Returns the size of the shown blocks of `stream`, each in proportion to its part within `window`.
double measure_shown_bytes(Period window, const StreamHistory& stream, std::span<const Outcome> outcomes) {
  double size_bytes = 0;
  for (auto block = std::ranges::upper_bound(stream.captured, window.start, {},
                                             [](const BlockHistory& each) { return each.capture.get_period().end; });
       block != stream.captured.end() && block->capture.time < window.end; ++block) {
    const Duration overlap = window.intersect(block->capture.get_period()).get_length();
    if (overlap > 0s && outcomes[block - stream.captured.begin()].is_shown)
      size_bytes += static_cast<double>(block->capture.size_bytes) * (1.0 * overlap / block->capture.duration);
  }
  return size_bytes;
}

}  // namespace

std::vector<Outcome> compute_outcomes(const StreamHistory& stream, std::span<const ViewerEvent> events) {
  std::vector<Outcome> outcomes(stream.captured.size());
  // When the decoder first had each block's true bytes.
  std::vector<Time> arrival_times(outcomes.size(), kEndOfTime);
  for (const ViewerEvent& event : events) {
    if (event.kind != Kind::kDelivered && event.kind != Kind::kRecovered) continue;
    const auto index = stream.find_index(event.block);
    if (!index) continue;
    const BlockHistory& block = stream.captured[*index];
    if (block.matches(event.digest)) arrival_times[*index] = std::min(arrival_times[*index], event.time);
    if (event.kind == Kind::kRecovered) continue;
    outcomes[*index].is_delivered = true;
    outcomes[*index].is_on_time |= block.matches(event.digest) && event.time - block.capture.time <= kDeliveryLimit;
  }
  bool is_decodable = false;
  Time gop_arrival_time = kEndOfTime;
  for (std::size_t index = 0; index < outcomes.size(); ++index) {
    const Capture& capture = stream.captured[index].capture;
    Outcome& outcome = outcomes[index];
    is_decodable = outcome.is_on_time && (is_decodable || capture.is_keyframe);
    outcome.is_viewable = is_decodable;
    gop_arrival_time = capture.is_keyframe ? arrival_times[index] : std::max(gop_arrival_time, arrival_times[index]);
    outcome.is_shown = outcome.is_on_time && gop_arrival_time - capture.time <= kDeliveryLimit;
  }
  return outcomes;
}

std::vector<Period> list_periods(const StreamHistory& stream, std::span<const Outcome> outcomes,
                                 bool Outcome::*property) {
  // A duration is the camera's estimate, so consecutive blocks can be this far apart without a frame missing.
  constexpr Duration kJitterTolerance = 25ms;
  std::vector<Period> periods;
  for (std::size_t index = 0; index < outcomes.size(); ++index) {
    if (!(outcomes[index].*property)) continue;
    const Period period = stream.captured[index].capture.get_period();
    if (index > 0 && outcomes[index - 1].*property && period.start < periods.back().end + kJitterTolerance) {
      periods.back().end = std::max(periods.back().end, period.end);
    } else {
      periods.push_back(period);
    }
  }
  return periods;
}

Reception compute_reception(const CameraHistory& camera, std::span<const ViewerEvent> main_events,
                            std::span<const ViewerEvent> substream_events) {
  const std::vector<Outcome> substream_outcomes = compute_outcomes(camera.substream, substream_events);
  Reception reception{.outcomes = compute_outcomes(camera.main, main_events),
                      .shown_periods = list_periods(camera.substream, substream_outcomes, &Outcome::is_shown)};
  for (std::size_t index = 0; index < reception.outcomes.size(); ++index) {
    const Capture& capture = camera.main.captured[index].capture;
    const Period period = capture.get_period();
    const bool is_shown = reception.outcomes[index].is_shown;
    reception.live_durations.push_back(is_shown ? period.get_length()
                                                : measure_overlap(period, reception.shown_periods));
    reception.shown_bytes.push_back(is_shown ? static_cast<double>(capture.size_bytes)
                                             : measure_shown_bytes(period, camera.substream, substream_outcomes));
  }
  std::ranges::copy(list_periods(camera.main, reception.outcomes, &Outcome::is_shown),
                    std::back_inserter(reception.shown_periods));
  return reception;
}

Reception compute_reception(const CameraHistory& camera, std::uint32_t viewer) {
  return compute_reception(camera, camera.main.viewer_events.at(viewer), camera.substream.viewer_events.at(viewer));
}

std::vector<Subscription> find_subscriptions(const History& history, const StreamHistory& stream,
                                             std::span<const ViewerEvent> events) {
  std::vector<Subscription> subscriptions;
  auto first = events.begin();
  while ((first = std::ranges::find(first, events.end(), Kind::kSubscribed, &ViewerEvent::kind)) != events.end()) {
    const auto last = std::ranges::find(first, events.end(), Kind::kUnsubscribed, &ViewerEvent::kind);
    const Time end = std::min(last == events.end() ? kEndOfTime : last->time, history.drain_end);
    Subscription& subscription = subscriptions.emplace_back(Subscription{{first->time, end}, {first, last}});
    subscription.first_index = find_first_index(stream, subscription);
    first = last;
  }
  return subscriptions;
}

std::vector<Period> find_fault_periods(const History& history, NodeId node,
                                       bool (*is_relevant)(std::string_view action)) {
  std::vector<Period> periods;
  int active_fault_count = 0;
  for (const Fault& fault : history.faults) {
    if (!is_relevant(fault.action) || std::ranges::find(fault.nodes, node) == fault.nodes.end()) continue;
    if (!fault.is_undo) {
      if (active_fault_count++ == 0) periods.push_back({fault.time, kEndOfTime});
    } else if (active_fault_count > 0 && --active_fault_count == 0) {
      periods.back().end = fault.time;
    }
  }
  return periods;
}

std::vector<Period> find_down_periods(const History& history, NodeId node) {
  return find_fault_periods(history, node, stops_node);
}

std::vector<Gap> find_gaps(const History& history, CameraId camera_id, std::vector<Period> covered_periods) {
  const CameraHistory& camera = history.cameras.at(camera_id);
  const StreamHistory& stream = camera.main;
  Period window = history.interval;
  // Only a versioned history says which cameras were expected to capture throughout.
  if (!history.is_versioned) {
    if (stream.captured.empty()) return {};
    window = window.intersect({stream.captured.front().capture.time, stream.captured.back().capture.get_period().end});
  }
  std::vector<Period> excluded = std::move(covered_periods);
  std::ranges::copy(find_fault_periods(history, {Role::kCamera, camera_id}, excuses_gap), std::back_inserter(excluded));
  std::ranges::copy(camera.unreachable_periods, std::back_inserter(excluded));
  std::ranges::copy(find_unwatched_reserve_periods(history, camera_id), std::back_inserter(excluded));

  std::vector<Gap> gaps;
  auto first_block = stream.captured.begin();
  for (const Period period : subtract_periods(window, std::move(excluded))) {
    Gap& gap = gaps.emplace_back(Gap{period});
    while (first_block != stream.captured.end() && first_block->capture.get_period().end <= period.start) ++first_block;
    for (auto block = first_block; block != stream.captured.end() && block->capture.time < period.end; ++block) {
      const Duration overlap = period.intersect(block->capture.get_period()).get_length();
      gap.video_duration += overlap;
      if (block->is_exempt) gap.exempt_duration += overlap;
    }
  }
  return gaps;
}

std::optional<double> SymbolStatistics::compute_loss() const {
  if (sent_symbol_count == 0) return std::nullopt;
  return static_cast<double>(lost_symbol_count) / static_cast<double>(sent_symbol_count);
}

SymbolStatistics compute_symbol_statistics(const History& history, const StreamHistory& stream) {
  SymbolStatistics statistics;
  for (const BlockHistory& block : stream.captured) {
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
