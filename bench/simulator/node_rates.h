#pragma once

#include <fmt/format.h>

#include <numeric>

#include "support/temporary_directory.h"
#include "testbed/simulator/fault_injector.h"
#include "testbed/simulator/host_specs.h"

namespace ridgeline {

using NodeMetrics = std::map<NodeId, MetricMap>;

// Simulates `hosts` up to the end of the measured interval, and adds each node's counters per second of it to `rates`.
inline void measure_rates(const Scenario& scenario, const Topology& topology,
                          const std::vector<Cluster::HostSpec>& hosts, std::size_t thread_count, NodeMetrics& rates) {
  const TemporaryDirectory directory;
  prepare_output_directory(directory.get_path());
  HistoryWriter writer(directory.get_path(), "testbed", HistoryMode::kBuffered);
  FaultSchedule schedule(scenario, topology);
  Cluster cluster(scenario, topology, hosts, directory.get_path(), thread_count);
  FaultInjector injector(scenario, schedule, cluster, writer);
  for (const auto& [time, sign] : {std::pair{scenario.warmup, -1}, {scenario.get_interval_end(), 1}}) {
    injector.run_until(time);
    for (const auto& [id, host] : cluster.get_hosts()) {
      MetricMap metrics;
      host->add_metrics(metrics);
      for (const auto& [name, value] : metrics) rates[id][name] += sign * value / to_seconds(scenario.duration);
    }
  }
}

inline void print_heading(std::string_view title) {
  fmt::print("{:43} {:>12} {:>12} {:>12} {:>12}\n", title, "min", "median", "mean", "max");
}

inline void print_row(const NodeMetrics& metrics, Role role, const std::string& name) {
  std::vector<double> values;
  for (const auto& [id, node_metrics] : metrics) {
    if (id.role == role && node_metrics.contains(name)) values.push_back(node_metrics.at(name));
  }
  if (values.empty()) throw std::runtime_error(fmt::format("no {} has the metric {}", to_string(role), name));
  std::ranges::sort(values);
  const double mean = std::accumulate(values.begin(), values.end(), 0.0) / static_cast<double>(values.size());
  fmt::print("{:8} {:34} {:12.2f} {:12.2f} {:12.2f} {:12.2f}\n", to_string(role), name, values.front(),
             values[values.size() / 2], mean, values.back());
}

}  // namespace ridgeline
