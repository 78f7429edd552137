#pragma once

#include <filesystem>
#include <functional>
#include <nlohmann/json.hpp>

#include "testbed/model/scenario.h"

namespace ridgeline {

struct SimulationOptions {
  std::filesystem::path output_directory;
  // 0 chooses by the size of the map and the number of cores. It never affects the outputs.
  std::size_t thread_count = 0;
  // Optional. Called once per second of virtual time.
  std::function<void(Duration time)> on_progress;
  // Reports the limit even on a map where that takes minutes.
  bool is_capacity_limit_requested = false;
};

// Runs `scenario` in virtual time, writes its history and report.json, and returns the report.
// Throws ConfigError for a scenario that cannot be simulated, and std::runtime_error if a node throws.
nlohmann::ordered_json run_simulation(const Scenario& scenario, const SimulationOptions& options);

}  // namespace ridgeline
