#include <fmt/format.h>

#include <memory>

#include "apps/cli.h"
#include "core/error.h"
#include "runtime/text_file.h"
#include "testbed/analysis/report.h"

namespace ridgeline {
namespace {

int print_time_budget(const std::filesystem::path& report_path) try {
  fmt::print("{}", format_time_budget(nlohmann::ordered_json::parse(read_text_file(report_path))));
  return 0;
} catch (const nlohmann::json::exception& error) {
  throw ConfigError(fmt::format("{} is not a report of this version: {}", report_path.string(), error.what()));
}

Subcommand::Action define_time_budget(CLI::App& app) {
  auto output_directory = std::make_shared<std::filesystem::path>();
  app.add_option("DIR", *output_directory, "The output directory of `up` or `simulate`")->required();
  return [output_directory] { return print_time_budget(*output_directory / "report.json"); };
}

const Subcommand kTimeBudget("time-budget", "Print where a run's time went, as Markdown tables", define_time_budget);

}  // namespace
}  // namespace ridgeline
