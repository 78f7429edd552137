#include <algorithm>

#include "testbed/analysis/figures.h"

namespace ridgeline::analysis {
namespace {

constexpr std::size_t kWorstCameraCount = 10;

using ReasonCounts = std::map<std::string, std::uint64_t>;

// Returns why `block` was not on time. `next_decode_time` is when the first of the later blocks was decoded.
std::string_view classify_loss(const BlockHistory& block, Outcome outcome, Time next_decode_time) {
  if (!block.has_epoch) return "no_epoch";
  if (block.is_shed) return "shed";
  if (block.decoded.empty()) return "never_decoded";
  if (block.decoded.front().time - block.capture.time > kDeliveryLimit) return "late";
  if (!outcome.is_delivered && next_decode_time <= block.decoded.front().time) return "overtaken";
  return kLostAfterDecoding;
}

void count_losses(const History& history, const CameraFigures& figures, ReasonCounts& counts) {
  visit_undelivered_blocks(history, figures,
                           [&](const BlockHistory&, std::string_view reason) { ++counts[std::string(reason)]; });
}

Json describe_camera(const History& history, const CameraFigures& figures) {
  const auto symbol_loss = compute_symbol_statistics(history, history.cameras.at(figures.camera).main).compute_loss();
  const Gap& freeze = figures.longest_freeze;
  return {{"camera", figures.camera},
          {"viewer", figures.viewer},
          {"live_ratio", figures.live_ratio},
          {"viewable_ratio", figures.viewable_ratio},
          {"on_time_ratio", figures.totals.get_on_time_ratio()},
          {"longest_gap_ms", to_milliseconds(figures.longest_gap)},
          {"shed_ratio", figures.totals.get_shed_ratio()},
          {"longest_freeze_ms", to_milliseconds(freeze.video_duration)},
          {"longest_freeze_at_s",
           freeze.video_duration > 0s ? Json(to_seconds(freeze.period.start - history.interval.start)) : Json()},
          {"symbol_loss", symbol_loss ? Json(*symbol_loss) : Json()},
          {"undelivered_blocks", count_undelivered_blocks(history, figures)}};
}

// Describes the cameras with the highest positive `measure_harm(figures)`, each at its worse recording viewer.
template <typename Measure>
Json describe_worst_cameras(const History& history, std::span<const RecordingFigures> recordings,
                            const Measure& measure_harm) {
  std::vector<const CameraFigures*> candidates;
  for (const RecordingFigures& recording : recordings) {
    for (const CameraFigures& figures : recording.cameras) {
      if (measure_harm(figures) > 0) candidates.push_back(&figures);
    }
  }
  std::ranges::stable_sort(candidates, std::greater(), [&](const auto* figures) { return measure_harm(*figures); });
  Json cameras = Json::array();
  std::set<CameraId> listed_cameras;
  for (const CameraFigures* figures : candidates) {
    if (cameras.size() == kWorstCameraCount) break;
    if (listed_cameras.insert(figures->camera).second) cameras.push_back(describe_camera(history, *figures));
  }
  return cameras;
}

// `measure(block)` returns a duration, or nothing if the block has none.
template <typename Measure>
Json summarize_blocks_ms(const History& history, const Measure& measure) {
  std::vector<double> values_ms;
  for (const auto& [camera_id, camera] : history.cameras) {
    for (const BlockHistory& block : camera.main.captured) {
      const std::optional<Duration> value = history.is_measured(block) ? measure(block) : std::nullopt;
      if (value) values_ms.push_back(to_milliseconds(*value));
    }
  }
  return compute_percentiles(std::move(values_ms), {{"p50", 0.5}, {"p99", 0.99}, {"max", 1}});
}

std::optional<Duration> measure_duration(const BlockHistory& block) { return block.capture.duration; }

std::optional<Duration> measure_decode_latency(const BlockHistory& block) {
  if (block.decoded.empty()) return std::nullopt;
  return block.decoded.front().time - block.capture.time;
}

std::optional<Duration> measure_save_latency(const BlockHistory& block) {
  if (block.decoded.empty() || !block.saved_time) return std::nullopt;
  return *block.saved_time - block.decoded.front().time;
}

}  // namespace

void visit_undelivered_blocks(const History& history, const CameraFigures& figures,
                              const std::function<void(const BlockHistory&, std::string_view reason)>& visit) {
  const std::vector<BlockHistory>& blocks = history.cameras.at(figures.camera).main.captured;
  Time next_decode_time = kEndOfTime;
  for (std::size_t index = blocks.size(); index-- > 0;) {
    const BlockHistory& block = blocks[index];
    if (history.is_measured(block) && !figures.reception.outcomes[index].is_on_time)
      visit(block, classify_loss(block, figures.reception.outcomes[index], next_decode_time));
    if (!block.decoded.empty()) next_decode_time = std::min(next_decode_time, block.decoded.front().time);
  }
}

ReasonCounts count_undelivered_blocks(const History& history, const CameraFigures& figures) {
  ReasonCounts counts;
  count_losses(history, figures, counts);
  return counts;
}

Json diagnose_run(const History& history, std::span<const RecordingFigures> recordings) {
  const RecordingFigures& worse = *std::ranges::min_element(
      recordings, {}, [](const RecordingFigures& recording) { return recording.totals.on_time_duration; });
  ReasonCounts counts{{"no_epoch", 0}, {"shed", 0},      {"never_decoded", 0},
                      {"late", 0},     {"overtaken", 0}, {"lost_after_decoding", 0}};
  for (const CameraFigures& figures : worse.cameras) count_losses(history, figures, counts);
  const auto list_worst = [&](auto measure_harm) { return describe_worst_cameras(history, recordings, measure_harm); };
  const auto list_per_second = [&](RatioGetter get_ratio) {
    return compute_ratio_per_second(history, recordings, history.interval.start, get_ratio);
  };
  return {{"undelivered_blocks", counts},
          {"block_duration_ms", summarize_blocks_ms(history, measure_duration)},
          {"captured_to_decoded_ms", summarize_blocks_ms(history, measure_decode_latency)},
          {"decoded_to_saved_ms", summarize_blocks_ms(history, measure_save_latency)},
          {"worst_cameras", list_worst([](const auto& figures) { return 1 - figures.viewable_ratio; })},
          {"worst_live_cameras", list_worst([](const auto& figures) { return 1 - figures.live_ratio; })},
          {"longest_freezes",
           list_worst([](const auto& figures) { return figures.longest_freeze.video_duration.count(); })},
          {"on_time_ratio_per_second", list_per_second(&VideoTotals::get_on_time_ratio)},
          {"viewable_ratio_per_second", list_per_second(&VideoTotals::get_viewable_ratio)},
          {"live_ratio_per_second", list_per_second(&VideoTotals::get_live_ratio)},
          {"shed_ratio_per_second", list_per_second(&VideoTotals::get_shed_ratio)}};
}

}  // namespace ridgeline::analysis
