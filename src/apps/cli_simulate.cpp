#include <fmt/format.h>
#include <unistd.h>
#ifdef RIDGELINE_USES_MIMALLOC
#include <mimalloc.h>
#endif

#include "apps/cli.h"
#include "apps/scenario_options.h"
#include "testbed/analysis/report.h"
#include "testbed/simulator/simulation.h"

namespace ridgeline {
namespace {

struct SimulateArguments {
  ScenarioOptions scenario;
  std::size_t thread_count = 0;
  bool is_capacity_limit_requested = false;
};

int simulate_scenario(const SimulateArguments& arguments) {
#ifdef RIDGELINE_USES_MIMALLOC
  // The nodes' state spans far more 4 KiB pages than the TLB holds.
  mi_option_enable(mi_option_large_os_pages);
#endif
  const Scenario scenario = arguments.scenario.load();
  SimulationOptions options{arguments.scenario.get_output_directory(), arguments.thread_count};
  options.is_capacity_limit_requested = arguments.is_capacity_limit_requested;
  if (::isatty(STDERR_FILENO) != 0) {
    options.on_progress = [&](Duration time) {
      fmt::print(stderr, "{:.0f} of {:.0f} s\r", to_seconds(time), to_seconds(scenario.get_drain_end()));
    };
  }
  const auto start_time = std::chrono::steady_clock::now();
  const nlohmann::ordered_json report = run_simulation(scenario, options);
  const std::chrono::duration<double> elapsed = std::chrono::steady_clock::now() - start_time;
  fmt::print("Simulated {:g} s in {:.1f} s. Report: {}\n{}", to_seconds(scenario.get_drain_end()), elapsed.count(),
             (options.output_directory / "report.json").string(), format_report_summary(report));
  return 0;
}

const Subcommand kSimulate("simulate", "Run a scenario in deterministic virtual time",
                           [](CLI::App& app) -> Subcommand::Action {
                             auto arguments = std::make_shared<SimulateArguments>();
                             arguments->scenario.add_options(app);
                             add_capacity_limit_flag(app, arguments->is_capacity_limit_requested);
                             app.add_option("--threads", arguments->thread_count,
                                            "Thread count, which never changes the result [by map size]")
                                 ->check(CLI::Range(1, 256));
                             return [arguments] { return simulate_scenario(*arguments); };
                           });

}  // namespace
}  // namespace ridgeline
