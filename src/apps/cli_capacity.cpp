#include <fmt/format.h>

#include "apps/cli.h"
#include "apps/scenario_options.h"
#include "core/error.h"
#include "testbed/model/capacity_limit.h"
#include "testbed/simulator/load_search.h"

namespace ridgeline {
namespace {

struct CapacityArguments {
  ScenarioOptions scenario;
  LoadSearchOptions search;
  bool is_limit_only = false;
  std::optional<double> limit_time_s;
};

void print_limit(const Scenario& scenario, std::optional<double> time_s) {
  const Topology topology = build_topology(scenario);
  FaultSchedule schedule(scenario, topology);
  const auto refuse_ranked_target = [](NodeId) -> double {
    throw ConfigError("--at-s cannot resolve a target that ranks relays by load, because it simulates nothing");
  };
  while (time_s && schedule.take_due_step(scenario.warmup + from_seconds(*time_s), refuse_ranked_target)) {
  }
  const CapacityLimit limit = compute_capacity_limit(scenario, topology, &schedule);
  if (limit.total_mbit_s == 0) {
    fmt::print("Capacity limit: 0 Mbit/s; no camera has a path\n");
    return;
  }
  fmt::print("Capacity limit: {:.1f} Mbit/s; the scenario's video is {:.3f} of it\n", limit.total_mbit_s,
             1 / limit.bitrate_multiple);
  if (!time_s) return;
  std::vector<std::string> names;
  names.reserve(limit.limiting_nodes.size());
  for (const NodeId id : limit.limiting_nodes) names.push_back(to_string(id));
  fmt::print("Bottleneck of {} cameras: {}\n", limit.limited_camera_count, fmt::join(names, " "));
}

int measure_capacity(CapacityArguments& arguments) {
  const Scenario scenario = arguments.scenario.load();
  if (arguments.is_limit_only) {
    print_limit(scenario, arguments.limit_time_s);
    return 0;
  }
  LoadSearchOptions& search = arguments.search;
  search.simulation.output_directory = arguments.scenario.get_output_directory();
  search.on_trial = [](const LoadTrial& trial) {
    fmt::print("load {:.3f} of the limit: viewable_ratio_p1 {:.5f}, {}\n", trial.load_share, trial.viewable_ratio_p1,
               trial.has_passed ? "passed" : "failed");
    std::fflush(stdout);
  };
  const LoadSearchResult result = find_highest_load(scenario, search);
  fmt::print("Highest viewable load: {:.3f} of the limit, or {:.1f} of {:.1f} Mbit/s\n", result.highest_load_share,
             result.highest_load_share * result.capacity_limit_mbit_s, result.capacity_limit_mbit_s);
  return 0;
}

Subcommand::Action define_capacity(CLI::App& app) {
  auto arguments = std::make_shared<CapacityArguments>();
  LoadSearchOptions& search = arguments->search;
  arguments->scenario.add_options(app);
  CLI::Option* const limit_only =
      app.add_flag("--limit-only", arguments->is_limit_only, "Print the capacity limit, and simulate nothing");
  app.add_option("--at-s", arguments->limit_time_s,
                 "Apply the surges, throttles and node outages in force at this time, and name the bottleneck")
      ->check(CLI::Range(0.0, 1e7))
      ->needs(limit_only);
  app.add_option("--min-viewable-ratio", search.min_viewable_ratio_p1, "The viewable_ratio_p1 that passes [0.999]")
      ->check(CLI::Range(0.0, 1.0));
  app.add_option("--resolution", search.resolution, "The search's accuracy, as a share of the limit [0.02]")
      ->check(CLI::Range(0.001, 0.5));
  app.add_option("--threads", search.simulation.thread_count, "Thread count [by map size]")->check(CLI::Range(1, 256));
  return [arguments] { return measure_capacity(*arguments); };
}

const Subcommand kCapacity("capacity", "Find a scenario's highest viewable load, as a share of its capacity limit",
                           define_capacity);

}  // namespace
}  // namespace ridgeline
