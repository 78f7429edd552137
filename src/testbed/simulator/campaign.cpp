#include "testbed/simulator/campaign.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "runtime/text_file.h"
#include "testbed/analysis/checker.h"
#include "testbed/simulator/simulation.h"

namespace ridgeline {

std::optional<std::string> run_campaign_seed(std::uint64_t seed, const std::filesystem::path& output_directory) {
  // The nodes would log every injected I/O error.
  spdlog::set_level(spdlog::level::off);
  const std::filesystem::path scenario_path = output_directory / "scenario.toml";
  std::filesystem::create_directories(output_directory);
  write_text_file(scenario_path, generate_campaign_scenario(seed));
  const nlohmann::ordered_json report = run_simulation(load_scenario(scenario_path), {output_directory, 1});

  const CheckResult result = check_history(output_directory);
  if (!result.is_passed()) return format_check_result(result);
  if (const double drop_count = report["frame_drops"]["hop_limit"]; drop_count > 0) {
    return fmt::format("{} frames reached the hop limit, so a route had a loop\n", drop_count);
  }
  // A system that saves nothing would keep promise 3.
  if (report["saved_ratio"] == 0) return "no block was saved\n";
  return std::nullopt;
}

}  // namespace ridgeline
