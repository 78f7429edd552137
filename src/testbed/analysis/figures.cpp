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

// Calls `visitor(camera, subscription, substream_events)` for the subscriptions of viewers that are neither recording
// nor slow.
template <typename Visitor>
void visit_ordinary_subscriptions(const History& history, const Visitor& visitor) {
  for (const auto& [camera_id, camera] : history.cameras) {
    for (const auto& [viewer, events] : camera.main.viewer_events) {
      if (!history.is_ordinary_viewer(viewer)) continue;
      const std::vector<Subscription> subscriptions = find_subscriptions(history, camera.main, events);
      if (subscriptions.empty()) continue;
      const auto substream_subscriptions =
          find_subscriptions(history, camera.substream, camera.substream.viewer_events.at(viewer));
      for (std::size_t index = 0; index < subscriptions.size(); ++index) {
        visitor(camera, subscriptions[index], substream_subscriptions.at(index).events);
      }
    }
  }
}

Gap find_longest_gap(const History& history, CameraId camera_id, std::vector<Period> covered_periods) {
  const std::vector<Gap> gaps = find_gaps(history, camera_id, std::move(covered_periods));
  return gaps.empty() ? Gap{} : std::ranges::max(gaps, {}, &Gap::video_duration);
}

// Returns when `event` gave the application a bit-exact keyframe, if it did.
std::optional<Time> find_picture_time(const StreamHistory& stream, const ViewerEvent& event) {
  const BlockHistory* block = event.is_live() || event.kind == Kind::kPrimed ? stream.find_block(event.block) : nullptr;
  if (!block || !block->capture.is_keyframe) return std::nullopt;
  if (event.kind != Kind::kEarlyFrames) return block->matches(event.digest) ? std::optional(event.time) : std::nullopt;
  const std::vector<FrameDigest>& digests = block->capture.frame_digests;
  if (digests.empty() || digests.front() != event.frame_digests.front()) return std::nullopt;
  return event.frame_times.front();
}

}  // namespace

double compute_ratio(double numerator, double denominator) {
  return denominator > 0 ? numerator / denominator : kUndefined;
}

double select_percentile(std::vector<double>& values, double fraction) {
  if (values.empty()) return kUndefined;
  // The epsilon keeps a product such as 0.99 * 100 from rounding up to the next rank.
  const auto rank = static_cast<std::ptrdiff_t>(std::ceil(fraction * static_cast<double>(values.size()) - 1e-6));
  const auto element = values.begin() + std::max<std::ptrdiff_t>(rank - 1, 0);
  std::nth_element(values.begin(), element, values.end());
  return *element;
}

Json compute_percentiles(std::vector<double> values, std::initializer_list<std::pair<const char*, double>> fractions) {
  Json percentiles;
  for (const auto& [name, fraction] : fractions) percentiles[name] = select_percentile(values, fraction);
  return percentiles;
}

void VideoTotals::add_block(const History& history, const CameraHistory& camera, const Reception& reception,
                            std::size_t index) {
  const BlockHistory& block = camera.main.captured[index];
  const Outcome outcome = reception.outcomes[index];
  if (!history.is_measured(block)) return;
  const auto block_bytes = static_cast<double>(block.capture.size_bytes);
  ++block_count;
  duration += block.capture.duration;
  size_bytes += block_bytes;
  live_duration += reception.live_durations[index];
  shown_bytes += reception.shown_bytes[index];
  if (block.is_shed) shed_duration += block.capture.duration;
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
    CameraFigures figures{camera_id, viewer, compute_reception(camera, viewer)};
    for (std::size_t index = 0; index < camera.main.captured.size(); ++index) {
      figures.totals.add_block(history, camera, figures.reception, index);
      recording.totals.add_block(history, camera, figures.reception, index);
    }
    if (figures.totals.duration > 0s) {
      figures.viewable_ratio = figures.totals.get_viewable_ratio();
      figures.live_ratio = figures.totals.get_live_ratio();
    } else if (was_down_in_interval(history, camera_id)) {
      continue;
    }
    figures.longest_gap =
        find_longest_gap(history, camera_id,
                         list_periods(camera.main, figures.reception.outcomes, &Outcome::is_delivered))
            .video_duration;
    figures.longest_freeze = find_longest_gap(history, camera_id, figures.reception.shown_periods);
    recording.cameras.push_back(std::move(figures));
  }
  return recording;
}

std::vector<double> compute_ratio_per_second(const History& history, std::span<const RecordingFigures> recordings,
                                             Time start, RatioGetter get_ratio) {
  const Period period{start, history.interval.end};
  const auto second_count = std::chrono::ceil<std::chrono::seconds>(period.get_length()).count();
  std::vector<double> ratios(static_cast<std::size_t>(second_count), kUndefined);
  for (const RecordingFigures& recording : recordings) {
    std::vector<VideoTotals> totals(ratios.size());
    for (const CameraFigures& figures : recording.cameras) {
      const CameraHistory& camera = history.cameras.at(figures.camera);
      const std::vector<BlockHistory>& blocks = camera.main.captured;
      for (std::size_t index = 0; index < blocks.size(); ++index) {
        if (!period.contains(blocks[index].capture.time)) continue;
        const auto second = static_cast<std::size_t>((blocks[index].capture.time - start) / 1s);
        totals[second].add_block(history, camera, figures.reception, index);
      }
    }
    for (std::size_t second = 0; second < ratios.size(); ++second) {
      ratios[second] = std::fmin(ratios[second], (totals[second].*get_ratio)());
    }
  }
  return ratios;
}

double compute_recovery_ms(const History& history, std::span<const RecordingFigures> recordings) {
  const auto later_fault = std::ranges::lower_bound(history.faults, history.interval.end, {}, &Fault::time);
  if (later_fault == history.faults.begin()) return 0;
  const std::vector<double> ratios =
      compute_ratio_per_second(history, recordings, (later_fault - 1)->time, &VideoTotals::get_on_time_ratio);
  const auto last_bad =
      std::find_if(ratios.rbegin(), ratios.rend(), [](double ratio) { return ratio < kRecoveredOnTimeRatio; });
  // Only a later second with video shows a recovery.
  if (std::all_of(ratios.rbegin(), last_bad, [](double ratio) { return std::isnan(ratio); })) return kUndefined;
  return static_cast<double>(ratios.rend() - last_bad) * 1000;
}

VideoTotals compute_watched_totals(const History& history) {
  VideoTotals totals;
  visit_ordinary_subscriptions(
      history, [&](const CameraHistory& camera, const Subscription& subscription, auto substream_events) {
        const Reception reception = compute_reception(camera, subscription.events, substream_events);
        bool has_keyframe = false;
        for (std::size_t index = subscription.first_index; index < reception.outcomes.size(); ++index) {
          const Capture& capture = camera.main.captured[index].capture;
          // Blocks that might still have arrived on time count neither way.
          if (capture.time + kDeliveryLimit > subscription.period.end) break;
          has_keyframe |= capture.is_keyframe;
          if (has_keyframe) totals.add_block(history, camera, reception, index);
        }
      });
  return totals;
}

void append_frame_latencies_ms(const BlockHistory& block, const ViewerEvent& delivery,
                               std::vector<double>& latencies_ms) {
  for (std::size_t frame = 0; frame < block.capture.frame_offsets.size(); ++frame) {
    const Time time = frame < delivery.frame_times.size() ? delivery.frame_times[frame] : delivery.time;
    latencies_ms.push_back(to_milliseconds(time - block.capture.time - block.capture.frame_offsets[frame]));
  }
}

std::vector<double> collect_frame_latencies_ms(const History& history) {
  std::vector<double> latencies_ms;
  visit_ordinary_subscriptions(history, [&](const CameraHistory& camera, const Subscription& subscription, auto) {
    for (const ViewerEvent& event : subscription.events) {
      const BlockHistory* block = event.kind == Kind::kDelivered ? camera.main.find_block(event.block) : nullptr;
      if (block && history.is_measured(*block)) append_frame_latencies_ms(*block, event, latencies_ms);
    }
  });
  return latencies_ms;
}

std::vector<double> collect_latencies_ms(const History& history) {
  std::vector<double> latencies_ms;
  for (const auto& [camera_id, camera] : history.cameras) {
    for (const auto& [viewer, events] : camera.main.viewer_events) {
      if (history.slow_viewers.contains(viewer)) continue;
      for (const ViewerEvent& event : events) {
        const BlockHistory* block = event.kind == Kind::kDelivered ? camera.main.find_block(event.block) : nullptr;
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
  visit_ordinary_subscriptions(history, [&](const CameraHistory& camera, const Subscription& subscription, auto) {
    if (!history.interval.contains(subscription.period.start)) return;
    std::optional<Time> picture_time;
    for (auto event = subscription.events.begin(); event != subscription.events.end() && !picture_time; ++event) {
      picture_time = find_picture_time(camera.main, *event);
    }
    // A subscription that never had a picture waited for its whole length.
    const Time end = picture_time.value_or(subscription.period.end);
    times_ms.push_back(to_milliseconds(end - subscription.period.start));
  });
  return times_ms;
}

std::vector<double> collect_symbol_losses(const History& history) {
  std::vector<double> losses;
  for (const auto& [camera_id, camera] : history.cameras) {
    if (const auto loss = compute_symbol_statistics(history, camera.main).compute_loss()) losses.push_back(*loss);
  }
  return losses;
}

}  // namespace ridgeline::analysis
