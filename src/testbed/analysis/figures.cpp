#include "testbed/analysis/figures.h"

#include <algorithm>
#include <cmath>

namespace ridgeline::analysis {
namespace {

using Kind = ViewerEvent::Kind;

constexpr double kUndefined = std::numeric_limits<double>::quiet_NaN();
constexpr double kRecoveredOnTimeRatio = 0.99;

bool was_down_in_interval(const History& history, CameraId camera_id) {
  return std::ranges::any_of(find_down_periods(history, {Role::kCamera, camera_id}),
                             [&](Period period) { return period.intersect(history.interval).get_length() > 0s; });
}

// Calls `visitor(camera, subscription)` for the subscriptions of viewers that are neither recording nor slow.
template <typename Visitor>
void visit_ordinary_subscriptions(const History& history, const Visitor& visitor) {
  for (const auto& [camera_id, camera] : history.cameras) {
    for (const auto& [viewer, events] : camera.viewer_events) {
      if (history.slow_viewers.contains(viewer) || std::ranges::count(history.recording_viewers, viewer) > 0) continue;
      for (const Subscription& subscription : find_subscriptions(history, camera, events)) {
        visitor(camera, subscription);
      }
    }
  }
}

}  // namespace

double compute_ratio(double numerator, double denominator) {
  return denominator > 0 ? numerator / denominator : kUndefined;
}

Json compute_percentiles(std::vector<double> values, std::initializer_list<std::pair<const char*, double>> fractions) {
  Json percentiles;
  for (const auto& [name, fraction] : fractions) {
    percentiles[name] = nullptr;
    if (values.empty()) continue;
    // The epsilon keeps a product such as 0.99 * 100 from rounding up to the next rank.
    const auto rank = static_cast<std::ptrdiff_t>(std::ceil(fraction * static_cast<double>(values.size()) - 1e-6));
    const auto element = values.begin() + std::max<std::ptrdiff_t>(rank - 1, 0);
    std::nth_element(values.begin(), element, values.end());
    percentiles[name] = *element;
  }
  return percentiles;
}

void VideoTotals::add_block(const History& history, const BlockHistory& block, Outcome outcome) {
  if (!history.is_measured(block)) return;
  const auto block_bytes = static_cast<double>(block.capture.size_bytes);
  ++block_count;
  duration += block.capture.duration;
  size_bytes += block_bytes;
  if (outcome.is_on_time) {
    on_time_duration += block.capture.duration;
    on_time_bytes += block_bytes;
  }
  if (outcome.is_viewable) {
    viewable_duration += block.capture.duration;
    viewable_bytes += block_bytes;
  }
  if (block.saved_time && *block.saved_time <= history.drain_end) saved_duration += block.capture.duration;
}

RecordingFigures compute_recording_figures(const History& history, std::uint32_t viewer) {
  RecordingFigures recording;
  for (const auto& [camera_id, camera] : history.cameras) {
    CameraFigures figures{camera_id, compute_outcomes(camera, camera.viewer_events.at(viewer))};
    for (std::size_t index = 0; index < camera.captured.size(); ++index) {
      figures.totals.add_block(history, camera.captured[index], figures.outcomes[index]);
      recording.totals.add_block(history, camera.captured[index], figures.outcomes[index]);
    }
    if (figures.totals.duration > 0s) {
      figures.viewable_ratio = figures.totals.get_viewable_ratio();
    } else if (was_down_in_interval(history, camera_id)) {
      continue;
    }
    for (const Gap& gap : find_gaps(history, camera_id, figures.outcomes)) {
      figures.longest_gap = std::max(figures.longest_gap, gap.video_duration);
    }
    recording.cameras.push_back(std::move(figures));
  }
  std::ranges::stable_sort(recording.cameras, {}, &CameraFigures::viewable_ratio);
  return recording;
}

std::vector<double> compute_on_time_ratio_per_second(const History& history,
                                                     std::span<const RecordingFigures> recordings, Time start) {
  const Period period{start, history.interval.end};
  const auto second_count = std::chrono::ceil<std::chrono::seconds>(period.get_length()).count();
  std::vector<double> ratios(static_cast<std::size_t>(second_count), kUndefined);
  for (const RecordingFigures& recording : recordings) {
    std::vector<VideoTotals> totals(ratios.size());
    for (const CameraFigures& figures : recording.cameras) {
      const std::vector<BlockHistory>& blocks = history.cameras.at(figures.camera).captured;
      for (std::size_t index = 0; index < blocks.size(); ++index) {
        if (!period.contains(blocks[index].capture.time)) continue;
        const auto second = static_cast<std::size_t>((blocks[index].capture.time - start) / 1s);
        totals[second].add_block(history, blocks[index], figures.outcomes[index]);
      }
    }
    for (std::size_t second = 0; second < ratios.size(); ++second) {
      ratios[second] = std::fmin(ratios[second], totals[second].get_on_time_ratio());
    }
  }
  return ratios;
}

double compute_recovery_ms(const History& history, std::span<const RecordingFigures> recordings) {
  const auto later_fault = std::ranges::lower_bound(history.faults, history.interval.end, {}, &Fault::time);
  if (later_fault == history.faults.begin()) return 0;
  const std::vector<double> ratios = compute_on_time_ratio_per_second(history, recordings, (later_fault - 1)->time);
  const auto last_bad =
      std::find_if(ratios.rbegin(), ratios.rend(), [](double ratio) { return ratio < kRecoveredOnTimeRatio; });
  // Only a later second with video shows a recovery.
  if (std::all_of(ratios.rbegin(), last_bad, [](double ratio) { return std::isnan(ratio); })) return kUndefined;
  return static_cast<double>(ratios.rend() - last_bad) * 1000;
}

double compute_watched_viewable_ratio(const History& history) {
  VideoTotals totals;
  visit_ordinary_subscriptions(history, [&](const CameraHistory& camera, const Subscription& subscription) {
    const std::vector<Outcome> outcomes = compute_outcomes(camera, subscription.events);
    bool has_keyframe = false;
    for (std::size_t index = subscription.first_index; index < outcomes.size(); ++index) {
      const BlockHistory& block = camera.captured[index];
      // Blocks that might still have arrived on time count neither way.
      if (block.capture.time + kDeliveryLimit > subscription.period.end) break;
      has_keyframe |= block.capture.is_keyframe;
      if (has_keyframe) totals.add_block(history, block, outcomes[index]);
    }
  });
  return totals.get_viewable_ratio();
}

std::vector<double> collect_latencies_ms(const History& history) {
  std::vector<double> latencies_ms;
  for (const auto& [camera_id, camera] : history.cameras) {
    for (const auto& [viewer, events] : camera.viewer_events) {
      if (history.slow_viewers.contains(viewer)) continue;
      for (const ViewerEvent& event : events) {
        const BlockHistory* block = event.kind == Kind::kDelivered ? camera.find_block(event.block) : nullptr;
        if (block && history.is_measured(*block)) {
          latencies_ms.push_back(to_milliseconds(event.time - block->capture.time));
        }
      }
    }
  }
  return latencies_ms;
}

std::vector<double> collect_first_picture_times_ms(const History& history) {
  std::vector<double> times_ms;
  visit_ordinary_subscriptions(history, [&](const CameraHistory& camera, const Subscription& subscription) {
    if (!history.interval.contains(subscription.period.start)) return;
    const auto picture = std::ranges::find_if(subscription.events, [&](const ViewerEvent& event) {
      const bool has_block = event.kind == Kind::kPrimed || event.kind == Kind::kDelivered;
      const BlockHistory* block = has_block ? camera.find_block(event.block) : nullptr;
      return block && block->capture.is_keyframe && block->matches(event.digest);
    });
    // A subscription that never had a picture waited for its whole length.
    const Time end = picture == subscription.events.end() ? subscription.period.end : picture->time;
    times_ms.push_back(to_milliseconds(end - subscription.period.start));
  });
  return times_ms;
}

std::vector<double> collect_symbol_losses(const History& history) {
  std::vector<double> losses;
  for (const auto& [camera_id, camera] : history.cameras) {
    if (const auto loss = compute_symbol_statistics(history, camera).compute_loss()) losses.push_back(*loss);
  }
  return losses;
}

}  // namespace ridgeline::analysis
