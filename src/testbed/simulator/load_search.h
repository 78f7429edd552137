// Finds the highest load that a scenario's mesh carries, by scaling all bitrates and simulating each load.
#pragma once

#include "testbed/simulator/simulation.h"

namespace ridgeline {

struct LoadTrial {
  // Of the capacity limit.
  double load_share = 0;
  double viewable_ratio_p1 = 0;
  bool has_passed = false;
};

struct LoadSearchOptions {
  // Each trial leaves its report.json in a subdirectory, without the history.
  SimulationOptions simulation;
  double min_viewable_ratio_p1 = 0.999;
  // The search ends when a passing and a failing share are this close.
  double resolution = 0.02;
  // Optional.
  std::function<void(const LoadTrial& trial)> on_trial;
};

struct LoadSearchResult {
  double capacity_limit_mbit_s = 0;
  // 0 if no trial passed.
  double highest_load_share = 0;
};

// A bisection, which assumes that every load below a passing one passes. Throws as run_simulation() does.
LoadSearchResult find_highest_load(const Scenario& scenario, const LoadSearchOptions& options);

}  // namespace ridgeline
