#include "testbed/analysis/report.h"

#include <fmt/format.h>

#include <cmath>
#include <fstream>
#include <functional>
#include <regex>

#include "testbed/analysis/time_budget.h"
#include "testbed/analysis/violations.h"
#include "testbed/analysis/wired_diagnosis.h"

namespace ridgeline {
namespace {

using namespace analysis;

// Returns the lowest `figure(recording)`, or NaN if it is undefined.
template <typename Figure>
double find_worse(std::span<const RecordingFigures> recordings, const Figure& figure) {
  double worse = figure(recordings.front());
  for (const RecordingFigures& recording : recordings.subspan(1)) worse = std::fmin(worse, figure(recording));
  return worse;
}

// Returns the nearest-rank percentile of the cameras' `ratio`. `fraction` 0 is the worst camera.
double compute_camera_percentile(const RecordingFigures& recording, double CameraFigures::*ratio, double fraction) {
  std::vector<double> ratios;
  ratios.reserve(recording.cameras.size());
  for (const CameraFigures& camera : recording.cameras) ratios.push_back(camera.*ratio);
  return select_percentile(ratios, fraction);
}

Json summarize_latencies(std::vector<double> latencies_ms) {
  return compute_percentiles(std::move(latencies_ms), {{"p50", 0.5}, {"p99", 0.99}, {"p999", 0.999}, {"max", 1}});
}

double compute_mbit_s(double size_bytes, const History& history) {
  return compute_ratio(size_bytes * 8 / 1e6, to_seconds(history.interval.get_length()));
}

Json summarize_delivery(const History& history, std::span<const RecordingFigures> recordings) {
  Duration longest_gap{};
  Duration longest_freeze{};
  for (const RecordingFigures& recording : recordings) {
    for (const CameraFigures& camera : recording.cameras) {
      longest_gap = std::max(longest_gap, camera.longest_gap);
      longest_freeze = std::max(longest_freeze, camera.longest_freeze.video_duration);
    }
  }
  const VideoTotals& totals = recordings.front().totals;
  const VideoTotals watched_totals = compute_watched_totals(history);
  const auto find_worse_total = [&](auto member) {
    return find_worse(recordings, [&](const auto& recording) { return std::invoke(member, recording.totals); });
  };
  const auto find_worse_camera = [&](double CameraFigures::*ratio, double fraction) {
    return find_worse(recordings,
                      [&](const auto& recording) { return compute_camera_percentile(recording, ratio, fraction); });
  };
  return {
      {"blocks_captured", totals.block_count},
      {"captured_mbit_s", compute_mbit_s(totals.size_bytes, history)},
      {"shown_mbit_s", compute_mbit_s(find_worse_total(&VideoTotals::shown_bytes), history)},
      {"on_time_ratio", find_worse_total(&VideoTotals::get_on_time_ratio)},
      {"viewable_ratio", find_worse_total(&VideoTotals::get_viewable_ratio)},
      {"viewable_ratio_p1", find_worse_camera(&CameraFigures::viewable_ratio, 0.01)},
      {"viewable_ratio_min", find_worse_camera(&CameraFigures::viewable_ratio, 0)},
      {"watched_viewable_ratio", watched_totals.get_viewable_ratio()},
      {"live_ratio", find_worse_total(&VideoTotals::get_live_ratio)},
      {"live_ratio_p1", find_worse_camera(&CameraFigures::live_ratio, 0.01)},
      {"watched_live_ratio", watched_totals.get_live_ratio()},
      {"shed_ratio", totals.get_shed_ratio()},
      {"latency_ms", summarize_latencies(collect_latencies_ms(history))},
      {"frame_latency_ms", summarize_latencies(collect_frame_latencies_ms(history))},
      {"first_picture_ms", compute_percentiles(collect_first_picture_times_ms(history), {{"p50", 0.5}, {"p99", 0.99}})},
      {"longest_gap_ms", to_milliseconds(longest_gap)},
      {"longest_freeze_ms", to_milliseconds(longest_freeze)},
      {"recovery_ms", compute_recovery_ms(history, recordings)},
      {"saved_ratio", compute_ratio(totals.saved_duration, totals.duration)}};
}

Json summarize_violations(const History& history, const Violations& violations) {
  Json counts;
  Json first_violations = Json::object();
  for (std::size_t index = 0; index < violations.size(); ++index) {
    const std::string name(kViolationNames[index]);
    counts[name] = violations[index].count;
    if (violations[index].count > 0) first_violations[name] = violations[index].first_description;
  }
  const std::optional<std::string> history_error = find_incompleteness(history);
  return {{"violations", counts},
          {"first_violations", first_violations},
          {"history_error", history_error ? Json(*history_error) : Json()}};
}

Json summarize_hop_counts(const ReportInputs& inputs) {
  const std::regex pattern("symbols_delivered_hops_([0-9]{1,4})_total");
  std::map<int, double> symbol_counts;
  double total_count = 0;
  for (const auto& [name, count] : inputs.node_counters) {
    std::smatch match;
    if (count <= 0 || !std::regex_match(name, match, pattern)) continue;
    symbol_counts[std::stoi(match[1])] += count;
    total_count += count;
  }
  if (symbol_counts.empty()) return {{"min", nullptr}, {"p50", nullptr}, {"max", nullptr}};
  auto median = symbol_counts.begin();
  double cumulative_count = median->second;
  while (cumulative_count < total_count / 2) cumulative_count += (++median)->second;
  return {{"min", symbol_counts.begin()->first}, {"p50", median->first}, {"max", symbol_counts.rbegin()->first}};
}

Json summarize_frame_drops(const ReportInputs& inputs) {
  Json drops{{"radio", inputs.lost_frame_count}};
  for (const char* reason : {"queue", "expired", "no_route", "hop_limit", "retry_limit"}) {
    drops[reason] = std::llround(inputs.get_counter(fmt::format("frames_dropped_{}_total", reason)));
  }
  drops["kernel"] = inputs.kernel_drop_count;
  return drops;
}

Json summarize_radio(const History& history, std::span<const RecordingFigures> recordings, const ReportInputs& inputs) {
  const double viewable_bytes = find_worse(recordings, [](const auto& each) { return each.totals.viewable_bytes; });
  const double on_time_bytes = find_worse(recordings, [](const auto& each) { return each.totals.on_time_bytes; });
  const double radio_cost = compute_ratio(static_cast<double>(inputs.airtime_bytes), on_time_bytes);
  const double symbol_bytes =
      inputs.get_counter("symbol_bytes_sent_total") + inputs.get_counter("backfill_bytes_sent_total");
  const double realized_loss =
      compute_ratio(static_cast<double>(inputs.lost_frame_count), static_cast<double>(inputs.sent_frame_count));
  return {{"rate_mbit_s", inputs.rate_mbit_s},
          {"capacity_bound_mbit_s", inputs.capacity_bound_mbit_s},
          {"capacity_limit_mbit_s", inputs.capacity_limit_mbit_s ? Json(*inputs.capacity_limit_mbit_s) : Json()},
          {"goodput_over_bound", compute_ratio(compute_mbit_s(viewable_bytes, history), inputs.capacity_bound_mbit_s)},
          {"radio_bytes_per_video_byte", radio_cost},
          {"cost_floor", inputs.cost_floor},
          {"radio_cost_over_floor", compute_ratio(radio_cost, inputs.cost_floor)},
          {"camera_send_ratio", compute_ratio(symbol_bytes, recordings.front().totals.size_bytes)},
          {"link_loss",
           {{"min", inputs.link_loss.min},
            {"mean", inputs.link_loss.mean},
            {"max", inputs.link_loss.max},
            {"realized", realized_loss}}},
          {"route_symbol_loss", compute_percentiles(collect_symbol_losses(history), {{"p50", 0.5}, {"p99", 0.99}})},
          {"hop_count", summarize_hop_counts(inputs)},
          {"frame_drops", summarize_frame_drops(inputs)}};
}

std::string format_figure(const Json& value, int decimal_count) {
  return value.is_number() ? fmt::format("{:.{}f}", value.get<double>(), decimal_count) : "undefined";
}

}  // namespace

Json write_report(const std::filesystem::path& output_directory, const ReportInputs& inputs) {
  const History history = read_history(output_directory);
  std::vector<RecordingFigures> recordings;
  recordings.reserve(history.recording_viewers.size());
  for (const std::uint32_t viewer : history.recording_viewers) {
    recordings.push_back(compute_recording_figures(history, viewer));
  }

  Json report = summarize_delivery(history, recordings);
  const Violations violations = find_violations(history);
  report.update(summarize_violations(history, violations));
  report.update(summarize_radio(history, recordings, inputs));
  if (!inputs.cpu_cores.empty()) report["cpu_cores"] = inputs.cpu_cores;
  if (!inputs.pss_mib.empty()) report["pss_mib"] = inputs.pss_mib;
  report.update(inputs.extra_fields);
  report["diagnosis"] = diagnose_run(history, recordings);
  report["diagnosis"].update(diagnose_wired_side(history, recordings, violations, inputs.nodes));
  report["time_budget"] = summarize_phases(history, recordings, inputs);
  report["time_budget"].update(summarize_usage(inputs, history.interval.get_length()));
  report["node_counters"] = inputs.node_counters;

  const std::string text = report.dump(2);
  const std::filesystem::path path = output_directory / "report.json";
  std::ofstream file(path);
  if (!(file << text << '\n' << std::flush)) throw std::runtime_error("cannot write " + path.string());
  // The round trip turns each NaN into null, as in the file.
  return Json::parse(text);
}

std::string format_report_summary(const Json& report) {
  const auto format_field = [&](const char* pointer, int decimal_count) {
    return format_figure(report.at(Json::json_pointer(pointer)), decimal_count);
  };
  std::string text = fmt::format(
      "captured    {} blocks, {} Mbit/s; capacity limit {} Mbit/s\n"
      "viewable    {} (worst 1% of cameras {}, watched {}); on time {}; saved {}\n"
      "live        {} (worst 1% of cameras {}, watched {}); longest freeze {} ms\n"
      "latency     p50 {} ms, p99 {} ms, max {} ms; longest gap {} ms\n"
      "per frame   p50 {} ms, p99 {} ms, max {} ms\n"
      "airtime     {} of the cost floor; camera send ratio {}; goodput {} of the capacity bound\n",
      format_field("/blocks_captured", 0), format_field("/captured_mbit_s", 1),
      format_field("/capacity_limit_mbit_s", 1), format_field("/viewable_ratio", 5),
      format_field("/viewable_ratio_p1", 5), format_field("/watched_viewable_ratio", 5),
      format_field("/on_time_ratio", 5), format_field("/saved_ratio", 5), format_field("/live_ratio", 5),
      format_field("/live_ratio_p1", 5), format_field("/watched_live_ratio", 5), format_field("/longest_freeze_ms", 0),
      format_field("/latency_ms/p50", 0), format_field("/latency_ms/p99", 0), format_field("/latency_ms/max", 0),
      format_field("/longest_gap_ms", 0), format_field("/frame_latency_ms/p50", 0),
      format_field("/frame_latency_ms/p99", 0), format_field("/frame_latency_ms/max", 0),
      format_field("/radio_cost_over_floor", 3), format_field("/camera_send_ratio", 3),
      format_field("/goodput_over_bound", 3));
  if (report.at("first_violations").empty()) text += "violations  none\n";
  for (const auto& [name, description] : report.at("first_violations").items()) {
    text += fmt::format("violations  {} {}; first at {}\n", report.at("violations").at(name).dump(), name,
                        description.get<std::string>());
  }
  if (const Json& error = report.at("history_error"); !error.is_null()) {
    text += fmt::format("history     incomplete: {}\n", error.get<std::string>());
  }
  return text;
}

}  // namespace ridgeline
