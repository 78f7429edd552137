#include <fmt/format.h>

#include <memory>

#include "apps/cli.h"
#include "testbed/analysis/checker.h"

namespace ridgeline {
namespace {

Subcommand::Action define_check(CLI::App& app) {
  auto output_directory = std::make_shared<std::string>();
  app.add_option("DIR", *output_directory, "The output directory of `up` or `simulate`")->required();
  return [output_directory] {
    const CheckResult result = check_history(*output_directory);
    fmt::print("{}", format_check_result(result));
    return result.is_passed() ? 0 : 1;
  };
}

const Subcommand kCheck("check", "Check a run's history against the five promises", define_check);

}  // namespace
}  // namespace ridgeline
