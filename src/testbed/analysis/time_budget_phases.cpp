#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "testbed/analysis/time_budget.h"

namespace ridgeline::analysis {
namespace {

constexpr std::size_t kLastCameraCount = 10;
// The wired hop from a gateway to a viewer.
constexpr Duration kMinViewerDelay = 1ms;
// A camera's figure explains its rank if it is worse than the median camera's by this factor.
constexpr double kOutlierFactor = 1.3;
// The share of time in a run queue from which a node counts as short of CPU time.
constexpr double kMinCpuWaitRatio = 0.1;

enum Phase : std::uint8_t { kCaptureToDecode, kDecodeToRelease, kReleaseToViewer, kDecodeToSave, kFrameToViewer };
constexpr std::array kPhaseNames = {"last_frame_to_decoded", "decoded_to_released", "released_to_viewer",
                                    "decoded_to_saved", "frame_to_viewer"};

struct CameraTimes {
  // Indexed by Phase.
  std::array<std::vector<double>, kPhaseNames.size()> samples_ms;
  // One for each sample of kFrameToViewer, if the camera has a route.
  std::vector<double> frame_limits_ms;
};

void add_delivery_times(const BlockHistory& block, const ViewerEvent& event, const IdealRoute* route,
                        CameraTimes& times) {
  if (!block.released.empty()) {
    times.samples_ms[kReleaseToViewer].push_back(to_milliseconds(event.time - block.released.front().time));
  }
  append_frame_latencies_ms(block, event, times.samples_ms[kFrameToViewer]);
  const std::size_t frame_count = block.capture.frame_offsets.size();
  if (route == nullptr || frame_count == 0) return;
  const auto serialization = compute_transmission_time(block.capture.size_bytes / frame_count, route->max_first_rate);
  times.frame_limits_ms.insert(
      times.frame_limits_ms.end(), frame_count,
      to_milliseconds(route->delay + std::chrono::round<Duration>(serialization) + kMinViewerDelay));
}

CameraTimes collect_camera_times(const History& history, const CameraHistory& camera, const IdealRoute* route) {
  CameraTimes times;
  for (const BlockHistory& block : camera.main.captured) {
    if (!history.is_measured(block) || block.decoded.empty()) continue;
    const Time decode_time = block.decoded.front().time;
    const std::vector<Duration>& offsets = block.capture.frame_offsets;
    const Time last_frame_time = block.capture.time + (offsets.empty() ? block.capture.duration : offsets.back());
    times.samples_ms[kCaptureToDecode].push_back(to_milliseconds(decode_time - last_frame_time));
    if (!block.released.empty()) {
      times.samples_ms[kDecodeToRelease].push_back(to_milliseconds(block.released.front().time - decode_time));
    }
    if (block.saved_time) times.samples_ms[kDecodeToSave].push_back(to_milliseconds(*block.saved_time - decode_time));
  }
  for (const auto& [viewer, events] : camera.main.viewer_events) {
    if (!history.is_ordinary_viewer(viewer)) continue;
    for (const ViewerEvent& event : events) {
      const BlockHistory* block =
          event.kind == ViewerEvent::Kind::kDelivered ? camera.main.find_block(event.block) : nullptr;
      if (block && history.is_measured(*block)) add_delivery_times(*block, event, route, times);
    }
  }
  return times;
}

Json summarize_phase(std::map<CameraId, CameraTimes>& times, std::size_t phase) {
  std::vector<double> samples_ms;
  std::vector<double> tails_ms;
  for (auto& [camera, camera_times] : times) {
    std::vector<double>& camera_samples_ms = camera_times.samples_ms[phase];
    if (camera_samples_ms.empty()) continue;
    samples_ms.insert(samples_ms.end(), camera_samples_ms.begin(), camera_samples_ms.end());
    tails_ms.push_back(select_percentile(camera_samples_ms, 0.99));
  }
  Json summary = compute_percentiles(std::move(samples_ms), {{"p50", 0.5}, {"p99", 0.99}});
  summary["camera_p99"] = compute_percentiles(std::move(tails_ms), {{"p50", 0.5}, {"p90", 0.9}, {"max", 1}});
  return summary;
}

const IdealRoute* find_route(const ReportInputs& inputs, CameraId camera) {
  const auto route = inputs.routes.find(camera);
  return route == inputs.routes.end() ? nullptr : &route->second;
}

// Of the congested radios that carried the camera's video, the one with the most busy time meanwhile.
Json find_bottleneck(const History& history, CameraId camera) {
  struct Load {
    double busy_seconds = 0;
    double total_seconds = 0;
  };
  std::map<std::pair<NodeId, std::uint32_t>, Load> loads;
  for (const Congestion& congestion : history.congestions) {
    const double seconds = to_seconds(congestion.period.intersect(history.interval).get_length());
    if (seconds == 0 || !congestion.has_camera(camera)) continue;
    Load& load = loads[{congestion.node, congestion.radio}];
    load = {load.busy_seconds + seconds * congestion.busy_ratio, load.total_seconds + seconds};
  }
  if (loads.empty()) return nullptr;
  const auto& [radio, load] =
      *std::ranges::max_element(loads, {}, [](auto& entry) { return entry.second.busy_seconds; });
  return {{"node", to_string(radio.first)},
          {"radio", radio.second},
          {"duration_s", load.total_seconds},
          {"busy_ratio", load.busy_seconds / load.total_seconds}};
}

// The camera, its ideal route, and the gateways that decoded its video.
std::set<NodeId> list_route_nodes(const History& history, const ReportInputs& inputs, CameraId camera) {
  std::set<NodeId> nodes{{Role::kCamera, camera}};
  if (const IdealRoute* route = find_route(inputs, camera)) nodes.insert(route->nodes.begin(), route->nodes.end());
  for (const BlockHistory& block : history.cameras.at(camera).main.captured) {
    for (const NodeEvent& event : block.decoded) nodes.insert({Role::kGateway, event.index});
  }
  return nodes;
}

std::set<std::string> list_faults(const History& history, const std::set<NodeId>& nodes) {
  std::set<std::string> faults;
  for (const Fault& fault : history.faults) {
    if (fault.is_undo || fault.time >= history.interval.end) continue;
    for (const NodeId node : fault.nodes) {
      if (nodes.contains(node)) faults.insert(fmt::format("{} {}", fault.action, to_string(node)));
    }
  }
  return faults;
}

// The figures by which a camera is compared with the median one.
Json describe_workload(const History& history, const ReportInputs& inputs, const CameraFigures& figures) {
  const IdealRoute* route = find_route(inputs, figures.camera);
  return {{"mbit_s", compute_ratio(figures.totals.size_bytes * 8 / 1e6, to_seconds(history.interval.get_length()))},
          {"hop_count", route ? static_cast<double>(route->nodes.size()) : NAN},
          {"min_link_mbit_s", route ? static_cast<double>(route->min_rate.bits_per_second) / 1e6 : NAN}};
}

Json compute_median_workload(const History& history, const ReportInputs& inputs, const RecordingFigures& recording) {
  std::map<std::string, std::vector<double>> samples{{"mbit_s", {}}, {"hop_count", {}}, {"min_link_mbit_s", {}}};
  for (const CameraFigures& figures : recording.cameras) {
    const Json workload = describe_workload(history, inputs, figures);
    for (const auto& [name, value] : workload.items()) {
      if (!std::isnan(value.get<double>())) samples[name].push_back(value);
    }
  }
  Json median;
  for (auto& [name, values] : samples) median[name] = select_percentile(values, 0.5);
  return median;
}

Json describe_last_camera(const History& history, const ReportInputs& inputs, const CameraFigures& figures,
                          double decode_p99_ms, const Json& median) {
  const std::set<NodeId> nodes = list_route_nodes(history, inputs, figures.camera);
  Json entry{{"camera", figures.camera},
             {"viewable_ratio", figures.viewable_ratio},
             {"last_frame_to_decoded_p99_ms", decode_p99_ms},
             {"undelivered_blocks", count_undelivered_blocks(history, figures)},
             {"faults", list_faults(history, nodes)},
             {"bottleneck", find_bottleneck(history, figures.camera)}};
  entry.update(describe_workload(history, inputs, figures));
  const auto compare_to_median = [&](const char* name) {
    return entry[name].get<double>() / median[name].get<double>();
  };
  const bool lacks_cpu = std::ranges::any_of(inputs.nodes, [&](const NodeUsage& node) {
    return nodes.contains(node.id) &&
           node.run_queue_seconds > kMinCpuWaitRatio * to_seconds(history.interval.get_length());
  });
  Json causes = Json::array();
  if (!entry["faults"].empty()) causes.push_back("fault");
  if (!entry["bottleneck"].is_null()) causes.push_back("waiting_for_airtime");
  if (lacks_cpu) causes.push_back("waiting_for_cpu");
  if (compare_to_median("min_link_mbit_s") < 1 / kOutlierFactor) causes.push_back("slower_link");
  if (compare_to_median("hop_count") > kOutlierFactor) causes.push_back("longer_route");
  if (compare_to_median("mbit_s") > kOutlierFactor) causes.push_back("higher_bitrate");
  entry["causes"] = std::move(causes);
  return entry;
}

}  // namespace

Json summarize_phases(const History& history, std::span<const RecordingFigures> recordings,
                      const ReportInputs& inputs) {
  std::map<CameraId, CameraTimes> times;
  std::vector<double> limits_ms;
  for (const auto& [camera_id, camera] : history.cameras) {
    const CameraTimes& added = times[camera_id] = collect_camera_times(history, camera, find_route(inputs, camera_id));
    limits_ms.insert(limits_ms.end(), added.frame_limits_ms.begin(), added.frame_limits_ms.end());
  }
  Json phases;
  for (std::size_t phase = 0; phase < kPhaseNames.size(); ++phase) {
    phases[kPhaseNames[phase]] = summarize_phase(times, phase);
  }

  const RecordingFigures& recording = *std::ranges::min_element(
      recordings, {}, [](const RecordingFigures& each) { return each.totals.viewable_duration; });
  std::vector<std::pair<const CameraFigures*, double>> ranking;
  ranking.reserve(recording.cameras.size());
  for (const CameraFigures& figures : recording.cameras) {
    ranking.emplace_back(&figures, select_percentile(times[figures.camera].samples_ms[kCaptureToDecode], 0.99));
  }
  std::ranges::stable_sort(ranking, {}, [](const auto& entry) {
    return std::pair(entry.first->viewable_ratio, std::isnan(entry.second) ? -HUGE_VAL : -entry.second);
  });
  const Json median = compute_median_workload(history, inputs, recording);
  Json last_cameras = Json::array();
  for (const auto& [figures, decode_p99_ms] : std::span(ranking).first(std::min(ranking.size(), kLastCameraCount))) {
    last_cameras.push_back(describe_last_camera(history, inputs, *figures, decode_p99_ms, median));
  }
  return {{"frame_latency_limit_ms", compute_percentiles(std::move(limits_ms), {{"p50", 0.5}, {"p99", 0.99}})},
          {"phases_ms", phases},
          {"median_camera", median},
          {"last_cameras", last_cameras}};
}

}  // namespace ridgeline::analysis
