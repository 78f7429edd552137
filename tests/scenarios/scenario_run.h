#pragma once

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "support/temporary_directory.h"
#include "testbed/analysis/checker.h"
#include "testbed/simulator/simulation.h"

namespace ridgeline {

// The default valley's density and radios, with two gateways and routes of 3 to 6 hops.
inline constexpr const char* kSmallValley = R"(
duration_s = 12
warmup_s = 5
[topology]
width_km = 15
height_km = 8
relay_count = 80
camera_count = 6
gateway_positions_km = [[2, 2], [2, 6]]
camera_hops = [3, 6]
[video]
bitrate_kbit_s = 400
bitrate_spread = 0.3
[viewers]
count = 3
cameras_per_viewer = 2
switch_interval_s = 3
)";

inline std::string make_event(std::string_view action, std::string_view target, double start_s,
                              std::string_view keys = "") {
  return fmt::format("[[event]]\nat_s = {}\naction = '{}'\ntarget = '{}'\n{}\n", start_s, action, target, keys);
}

// Simulates a scenario, and fails the test unless every promise holds.
class ScenarioRun {
 public:
  explicit ScenarioRun(const std::string& text, const std::vector<std::string>& overrides = {},
                       std::size_t thread_count = 1)
      : report_(
            run_simulation(parse_scenario(text, "scenario.toml", overrides), {directory_.get_path(), thread_count})),
        result_(check_history(directory_.get_path())) {
    EXPECT_TRUE(result_.is_passed()) << format_check_result(result_);
  }

  // `pointer` is a JSON pointer into the report, such as "/latency_ms/p99".
  [[nodiscard]] double get_figure(const std::string& pointer) const {
    return report_.at(nlohmann::ordered_json::json_pointer(pointer));
  }
  [[nodiscard]] const CheckResult& get_check_result() const { return result_; }
  [[nodiscard]] const std::filesystem::path& get_directory() const { return directory_.get_path(); }

 private:
  TemporaryDirectory directory_;
  nlohmann::ordered_json report_;
  CheckResult result_;
};

}  // namespace ridgeline
