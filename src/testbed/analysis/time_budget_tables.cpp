#include <fmt/format.h>

#include <algorithm>

#include "testbed/analysis/report.h"

namespace ridgeline {
namespace {

using Json = nlohmann::ordered_json;
using Row = std::vector<std::string>;

// The first row is the header.
std::string format_table(std::string_view title, const std::vector<Row>& rows) {
  std::string text = fmt::format("\n### {}\n\n", title);
  const auto append_row = [&](const Row& row) { text += fmt::format("| {} |\n", fmt::join(row, " | ")); };
  append_row(rows.front());
  append_row(Row(rows.front().size(), "---"));
  std::for_each(rows.begin() + 1, rows.end(), append_row);
  return text;
}

std::string format_number(const Json& value, int decimal_count = 0, double scale = 1) {
  return value.is_number() ? fmt::format("{:.{}f}", value.get<double>() * scale, decimal_count) : "-";
}

std::string format_percent(const Json& ratio) { return format_number(ratio, 1, 100); }

std::string format_label(std::string key) {
  std::ranges::replace(key, '_', ' ');
  return key;
}

std::string format_totals(const Json& report) {
  const Json& budget = report.at("time_budget");
  const auto make_latency_row = [&](const char* percentile) {
    return Row{fmt::format("frame latency {}, ms", percentile),
               format_number(report.at("frame_latency_ms").at(percentile)),
               format_number(budget.at("frame_latency_limit_ms").at(percentile)),
               "the fastest path without loss or queues, the frame's serialization once, and 1 ms of wire"};
  };
  const Json& input = budget.at("airtime").at("gateway_input_mbit_s");
  return format_table(
      "Result and limit",
      {{"figure", "measured", "limit", "note"},
       make_latency_row("p50"),
       make_latency_row("p99"),
       {"video, Mbit/s", format_number(report.at("captured_mbit_s")),
        format_number(report.value("capacity_limit_mbit_s", Json())),
        fmt::format(
            "the limit is the linear program's. The gateways received {} of main stream, {} of substream and {} "
            "of backfill, with headers and duplicates",
            format_number(input.at("main_stream")), format_number(input.at("substream")),
            format_number(input.at("backfill")))},
       {"viewable; worst 1% of cameras",
        format_number(report.at("viewable_ratio"), 4) + "; " + format_number(report.at("viewable_ratio_p1"), 4), "1; 1",
        ""}});
}

std::string format_phases(const Json& phases) {
  std::vector<Row> rows{{"phase, ms", "p50", "p99", "cameras' p99: half", "90%", "last"}};
  for (const auto& [name, phase] : phases.items()) {
    Row& row =
        rows.emplace_back(Row{format_label(name), format_number(phase.at("p50")), format_number(phase.at("p99"))});
    for (const Json& value : phase.at("camera_p99")) row.push_back(format_number(value));
  }
  return format_table("Phases", rows);
}

std::string format_mean_packet(const Json& packet) {
  Row row;
  for (const Json& value : packet) row.push_back(format_number(value, 1));
  return format_table(
      "The mean packet of the main stream",
      {{"hops", "in nodes, until sent or resent, ms", "in radio queues, ms", "airtime and hop delay, ms"}, row});
}

std::string format_machines(const Json& machines) {
  constexpr std::array kActivities{"computing",     "waiting_for_cpu", "waiting_for_disk",
                                   "radio_sending", "radio_receiving", "radio_deferring"};
  std::vector<Row> rows{{"% of the time: mean (max)", "nodes"}};
  for (const char* activity : kActivities) rows[0].push_back(format_label(activity));
  rows[0].emplace_back("wired Mbit/s sent");
  for (const auto& [role, entry] : machines.items()) {
    Row& row = rows.emplace_back(Row{role, format_number(entry.at("node_count"))});
    const auto add_cell = [&row](const Json& figures, double scale) {
      row.push_back(figures.at("max") == 0 ? "0"
                                           : fmt::format("{} ({})", format_number(figures.at("mean"), 1, scale),
                                                         format_number(figures.at("max"), 1, scale)));
    };
    for (const char* activity : kActivities) add_cell(entry.at(activity), 100);
    add_cell(entry.at("wired_sent_mbit_s"), 1);
  }
  return format_table("What the machines did", rows);
}

std::string format_hosts(const Json& hosts) {
  std::vector<Row> rows{{"host", "cores", "busy cores", "steal time, cores", "late frames, %", "kernel drops"}};
  for (const Json& host : hosts) {
    rows.push_back({std::to_string(rows.size() - 1), format_number(host.at("core_count")),
                    format_number(host.at("busy_cores"), 1), format_number(host.value("steal_cores", Json()), 2),
                    format_percent(host.at("late_frame_ratio")), format_number(host.at("kernel_drops"))});
  }
  return format_table("Hosts", rows);
}

std::string format_airtime(const Json& groups) {
  std::vector<Row> rows{{"% of the time"}, {"busy: min, median, max"}};
  for (const auto& [use, share] : groups.at("all").at("shares").items()) rows.push_back({format_label(use)});
  for (const auto& [name, group] : groups.items()) {
    auto row = rows.begin();
    row++->push_back(fmt::format("{} ({} radios)", format_label(name), format_number(group.at("radio_count"))));
    Row busy_percentages;
    for (const Json& ratio : group.at("busy_ratio")) busy_percentages.push_back(format_number(ratio, 0, 100));
    row++->push_back(fmt::format("{}", fmt::join(busy_percentages, ", ")));
    for (const Json& share : group.at("shares")) row++->push_back(format_percent(share));
  }
  std::erase_if(rows, [](const Row& row) { return std::count(row.begin(), row.end(), "0.0") + 1 == std::ssize(row); });
  return format_table("Airtime", rows);
}

Row format_workload(const Json& camera) {
  return {format_number(camera.at("mbit_s"), 1), format_number(camera.at("hop_count")),
          format_number(camera.at("min_link_mbit_s"), 1)};
}

std::string format_causes(const Json& camera) {
  Row causes;
  for (const Json& cause : camera.at("causes")) {
    causes.push_back(format_label(cause));
    if (cause == "fault") causes.back() += fmt::format(" ({})", fmt::join(camera.at("faults").get<Row>(), ", "));
    if (cause != "waiting_for_airtime") continue;
    const Json& radio = camera.at("bottleneck");
    causes.back() += fmt::format(" ({} was {}% busy for {} s)", radio.at("node").get<std::string>(),
                                 format_number(radio.at("busy_ratio"), 0, 100), format_number(radio.at("duration_s")));
  }
  return causes.empty() ? "none found" : fmt::format("{}", fmt::join(causes, "; "));
}

std::string format_last_cameras(const Json& budget) {
  std::vector<Row> rows{{"camera", "Mbit/s", "hops", "slowest link, Mbit/s", "viewable", "to decoded p99, ms",
                         "undelivered blocks", "why"},
                        {"median"}};
  std::ranges::copy(format_workload(budget.at("median_camera")), std::back_inserter(rows.back()));
  rows.back().resize(rows.front().size());
  for (const Json& camera : budget.at("last_cameras")) {
    Row losses;
    for (const auto& [reason, count] : camera.at("undelivered_blocks").items()) {
      losses.push_back(format_number(count) + " " + format_label(reason));
    }
    Row& row = rows.emplace_back(Row{format_number(camera.at("camera"))});
    std::ranges::copy(format_workload(camera), std::back_inserter(row));
    row.insert(row.end(),
               {format_number(camera.at("viewable_ratio"), 3), format_number(camera.at("last_frame_to_decoded_p99_ms")),
                fmt::format("{}", fmt::join(losses, ", ")), format_causes(camera)});
  }
  return format_table("Why the last cameras were last", rows);
}

}  // namespace

std::string format_time_budget(const Json& report) {
  const Json& budget = report.at("time_budget");
  const std::string text = format_totals(report) + format_phases(budget.at("phases_ms")) +
                           format_mean_packet(budget.at("mean_packet")) + format_machines(budget.at("machines")) +
                           (report.contains("hosts") ? format_hosts(report.at("hosts")) : "") +
                           format_airtime(budget.at("airtime").at("groups")) + format_last_cameras(budget);
  return text.substr(1);
}

}  // namespace ridgeline
