#include <fmt/format.h>

#include "apps/cli.h"
#include "apps/run_display.h"
#include "apps/scenario_options.h"

namespace ridgeline {
namespace {

// As a shell reports SIGINT.
constexpr int kExitInterrupted = 130;

struct UpArguments {
  ScenarioOptions scenario;
  RunDisplay display;
  UpOptions options = display.make_options();
};

int run_up(UpArguments& arguments) {
  const Scenario scenario = arguments.scenario.load();
  UpOptions& options = arguments.options;
  options.output_directory = arguments.scenario.get_output_directory();
  options.on_ready = [&](const Endpoints& endpoints) {
    fmt::print("Every node is running. Gateways: {}\nToken: in {}\n", fmt::join(endpoints.gateway_urls, " "),
               (options.output_directory / "endpoints.json").string());
    std::fflush(stdout);
  };
  const UpResult result = run_scenario(scenario, options);
  arguments.display.clear_status_line();
  if (result.is_interrupted) return kExitInterrupted;
  if (result.report.is_null()) return 0;
  fmt::print("Report: {}\n{}", (options.output_directory / "report.json").string(),
             format_report_summary(result.report));
  return 0;
}

Subcommand::Action define_up(CLI::App& app) {
  auto arguments = std::make_shared<UpArguments>();
  UpOptions& options = arguments->options;
  arguments->scenario.add_options(app);
  add_capacity_limit_flag(app, options.is_capacity_limit_requested);
  app.add_flag("--keep-data", options.keeps_data, "Keep the nodes' configuration and data");
  app.add_option("--data-directory", options.data_directory, "Put the nodes' files in DIR/nodes [the output directory]")
      ->type_name("DIR");
  app.add_option("--host", options.hosts, "One for each host of a divided run; see docs/testbed.md")
      ->type_name("ADDRESS[:PORT][=ROLES]")
      ->allow_extra_args(false);
  app.add_option("--host-index", options.host_index, "Which --host this machine is, from 0")->type_name("N");
  app.add_option("--secret-file", options.secret_file, "The secret that the hosts share")->type_name("FILE");
  return [arguments] { return run_up(*arguments); };
}

const Subcommand kUp("up", "Run a scenario in real time, every node in its own process", define_up);

}  // namespace
}  // namespace ridgeline
