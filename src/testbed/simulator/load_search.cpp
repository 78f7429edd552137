#include "testbed/simulator/load_search.h"

#include <fmt/format.h>

#include <cmath>
#include <numeric>

#include "testbed/model/capacity_limit.h"

namespace ridgeline {

LoadSearchResult find_highest_load(const Scenario& scenario, const LoadSearchOptions& options) {
  if (!scenario.video.is_synthetic()) scenario.throw_error("video.source", "must be synthetic, to scale its bitrate");
  const Topology topology = build_topology(scenario);
  const CapacityLimit limit = compute_capacity_limit(scenario, topology);
  if (limit.total_mbit_s == 0) scenario.throw_error("radio.range_km", "leaves every camera without a path");

  // With a load factor, the radios' rate would follow the bitrate.
  Scenario scaled = scenario;
  scaled.radio.rate = topology.rate;
  scaled.radio.load_factor.reset();
  const double limit_bitrate = static_cast<double>(scenario.video.bitrate.bits_per_second) * limit.bitrate_multiple;

  double passing_share = 0;
  double failing_share = 1;
  while (failing_share - passing_share > options.resolution) {
    LoadTrial trial{.load_share = std::midpoint(passing_share, failing_share)};
    scaled.video.bitrate = {std::llround(limit_bitrate * trial.load_share)};
    SimulationOptions simulation = options.simulation;
    simulation.output_directory /= fmt::format("load-{:.4f}", trial.load_share);
    const nlohmann::ordered_json ratio = run_simulation(scaled, simulation).at("viewable_ratio_p1");
    std::filesystem::remove_all(simulation.output_directory / "history");
    trial.viewable_ratio_p1 = ratio.is_number() ? ratio.get<double>() : 0;
    trial.has_passed = trial.viewable_ratio_p1 >= options.min_viewable_ratio_p1;
    (trial.has_passed ? passing_share : failing_share) = trial.load_share;
    if (options.on_trial) options.on_trial(trial);
  }
  return {.capacity_limit_mbit_s = limit.total_mbit_s, .highest_load_share = passing_share};
}

}  // namespace ridgeline
