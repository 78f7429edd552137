#include "testbed/analysis/wired_diagnosis.h"

#include <fmt/format.h>

namespace ridgeline::analysis {
namespace {

using Kind = ViewerEvent::Kind;

constexpr std::size_t kLossExampleCount = 20;
// A violation's example traces the blocks that were captured from this long before it until this long after.
constexpr Duration kTraceLead = 3500ms;
constexpr Duration kTraceLength = 5s;
constexpr std::array<std::string_view, 5> kWiredCounterPrefixes = {"host_", "subscriber_", "peer_", "uplink_",
                                                                   "archive_"};

// The missing range that covers `block`, or else the last stall notice before it. Null if there is neither.
const ViewerEvent* find_notice(std::span<const ViewerEvent> events, const BlockHistory& block) {
  const ViewerEvent* stall = nullptr;
  for (const ViewerEvent& event : events) {
    if (event.block > block.number) continue;
    if (event.kind == Kind::kMissingRange && block.number <= event.last_block) return &event;
    if (event.kind == Kind::kStallNotice) stall = &event;
    if (event.kind == Kind::kDelivered) stall = nullptr;
  }
  return stall;
}

// One line with what the gateways and `viewers` did with `block`. Delays count from its capture.
std::string trace_block(const History& history, const StreamHistory& stream, const BlockHistory& block,
                        std::span<const std::uint32_t> viewers) {
  const auto format_delay = [&](Time time) {
    return fmt::format("{:+.0f} ms", to_milliseconds(time - block.capture.time));
  };
  std::string text =
      fmt::format("block {} at {:.2f} s{}{}", block.number, to_seconds(block.capture.time - history.interval.start),
                  block.capture.is_keyframe ? ", keyframe" : "", block.is_shed ? ", shed" : "");
  for (const NodeEvent& decode : block.decoded)
    text += fmt::format("; decoded by gateway {} {}", decode.index, format_delay(decode.time));
  for (const std::uint32_t viewer : viewers) {
    const std::vector<ViewerEvent>& events = stream.viewer_events.at(viewer);
    text += fmt::format("; viewer {}:", viewer);
    for (const ViewerEvent& event : events) {
      if (event.block != block.number || (event.kind != Kind::kDelivered && event.kind != Kind::kRecovered)) continue;
      text +=
          fmt::format(" {} {}", event.kind == Kind::kDelivered ? "delivered" : "recovered", format_delay(event.time));
    }
    if (const ViewerEvent* notice = find_notice(events, block)) {
      text += fmt::format(" {} {}", notice->cause, format_delay(notice->time));
      if (notice->gateway) text += fmt::format(" at gateway {}", *notice->gateway);
    }
  }
  return text;
}

Json describe_violations(const History& history, const Violations& violations) {
  Json kinds = Json::object();
  for (std::size_t index = 0; index < violations.size(); ++index) {
    for (const ViolationExample& example : violations[index].examples) {
      const CameraHistory& camera = history.cameras.at(example.camera);
      const StreamHistory& stream = example.is_substream ? camera.substream : camera.main;
      const std::vector<std::uint32_t> viewers =
          example.viewer ? std::vector{*example.viewer} : history.recording_viewers;
      const Period window{example.time - kTraceLead, example.time + kTraceLength};
      Json blocks = Json::array();
      for (const BlockHistory& block : stream.captured) {
        if (window.contains(block.capture.time)) blocks.push_back(trace_block(history, stream, block, viewers));
      }
      kinds[kViolationNames[index]].push_back({{"description", example.description}, {"blocks", blocks}});
    }
  }
  return kinds;
}

struct GatewayTally {
  // The blocks that it decoded first, and by reason how often a recording viewer missed one of them.
  std::uint64_t decoded_count = 0;
  std::map<std::string_view, std::uint64_t> undelivered_counts;
  // By cause, the blocks that were lost after decoding while this gateway served the viewer.
  std::map<std::string, std::uint64_t> served_loss_counts;
};

Json describe_gateways(std::map<std::uint32_t, GatewayTally> tallies, std::span<const NodeUsage> nodes) {
  std::map<std::uint32_t, const NodeUsage*> usages;
  for (const NodeUsage& usage : nodes) {
    if (usage.id.role != Role::kGateway) continue;
    usages[usage.id.index] = &usage;
    tallies.try_emplace(usage.id.index);
  }
  Json gateways = Json::array();
  for (const auto& [gateway, tally] : tallies) {
    Json& entry = gateways.emplace_back(Json{{"gateway", gateway},
                                             {"decoded_blocks", tally.decoded_count},
                                             {"undelivered_as_decoder", tally.undelivered_counts},
                                             {"lost_as_server", tally.served_loss_counts}});
    if (!usages.contains(gateway)) continue;
    const NodeUsage& usage = *usages.at(gateway);
    entry["cpu_seconds"] = usage.cpu_seconds;
    entry["run_queue_seconds"] = usage.run_queue_seconds;
    for (const auto& [name, value] : usage.counters) {
      const auto is_prefix = [&](std::string_view prefix) { return name.starts_with(prefix); };
      if (value != 0 && std::ranges::any_of(kWiredCounterPrefixes, is_prefix)) entry[name] = value;
    }
  }
  return gateways;
}

}  // namespace

Json diagnose_wired_side(const History& history, std::span<const RecordingFigures> recordings,
                         const Violations& violations, std::span<const NodeUsage> nodes) {
  std::map<std::uint32_t, GatewayTally> tallies;
  for (const auto& [id, camera] : history.cameras) {
    for (const BlockHistory& block : camera.main.captured) {
      if (history.is_measured(block) && !block.decoded.empty()) ++tallies[block.decoded.front().index].decoded_count;
    }
  }
  std::map<std::string, std::uint64_t> cause_counts;
  // By camera and block: how many recording viewers lost it.
  std::map<std::pair<CameraId, const BlockHistory*>, std::size_t> viewer_counts;
  std::vector<double> decode_delays_ms;
  for (const RecordingFigures& recording : recordings) {
    for (const CameraFigures& figures : recording.cameras) {
      const std::vector<ViewerEvent>& events = history.cameras.at(figures.camera).main.viewer_events.at(figures.viewer);
      visit_undelivered_blocks(history, figures, [&](const BlockHistory& block, std::string_view reason) {
        if (!block.decoded.empty()) ++tallies[block.decoded.front().index].undelivered_counts[reason];
        if (reason != kLostAfterDecoding) return;
        const ViewerEvent* notice = find_notice(events, block);
        const std::string cause = notice != nullptr ? notice->cause : "unreported";
        ++cause_counts[cause];
        if (notice != nullptr && notice->gateway) ++tallies[*notice->gateway].served_loss_counts[cause];
        ++viewer_counts[{figures.camera, &block}];
        decode_delays_ms.push_back(to_milliseconds(block.decoded.front().time - block.capture.time));
      });
    }
  }
  Json examples = Json::array();
  std::uint64_t common_count = 0;
  for (std::size_t index = 0; const auto& [key, viewer_count] : viewer_counts) {
    common_count += viewer_count == recordings.size() ? 1 : 0;
    if (index++ * kLossExampleCount < examples.size() * viewer_counts.size()) continue;
    const auto [camera, block] = key;
    examples.push_back(
        fmt::format("camera {}, {}", camera,
                    trace_block(history, history.cameras.at(camera).main, *block, history.recording_viewers)));
  }
  return {{kLostAfterDecoding,
           {{"by_cause", cause_counts},
            {"blocks_lost_by_any_viewer", viewer_counts.size()},
            {"blocks_lost_by_all_viewers", common_count},
            {"captured_to_decoded_ms",
             compute_percentiles(std::move(decode_delays_ms), {{"p10", 0.1}, {"p50", 0.5}, {"p90", 0.9}})},
            {"examples", examples}}},
          {"gateways", describe_gateways(std::move(tallies), nodes)},
          {"violation_examples", describe_violations(history, violations)}};
}

}  // namespace ridgeline::analysis
