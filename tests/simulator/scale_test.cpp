// Tests that a failure's control traffic stays near it. bench/simulator/scale_bench.cpp measures the steady state.
#include <gtest/gtest.h>

#include "support/temporary_directory.h"
#include "testbed/simulator/fault_injector.h"
#include "testbed/simulator/host_specs.h"

namespace ridgeline {
namespace {

// A strip with a gateway every 15 km. gateway:0 is at the west end.
constexpr const char* kStrip = R"(
  warmup_s = 12
  duration_s = 5
  topology = {width_km = 120, height_km = 5, relay_count = 400, camera_count = 1, gateway_count = 8, camera_hops = [1, 9]}
  video.bitrate_kbit_s = 100
  viewers.count = 0
)";

// Returns the beacons that each relay sends in the measured interval, by the relay's distance from the west end.
std::map<double, double> count_beacons(const std::string& event) {
  const Scenario scenario = parse_scenario("event = [" + event + "]" + kStrip);
  const Topology topology = build_topology(scenario);
  const TemporaryDirectory directory;
  prepare_output_directory(directory.get_path());
  HistoryWriter writer(directory.get_path(), "testbed", HistoryMode::kBuffered);
  FaultSchedule schedule(scenario, topology);
  Cluster cluster(scenario, topology, make_host_specs(scenario, topology), directory.get_path(), 1);
  FaultInjector injector(scenario, schedule, cluster, writer);
  std::map<double, double> counts;
  for (const auto& [time, sign] : {std::pair{scenario.warmup, -1}, {scenario.get_interval_end(), 1}}) {
    injector.run_until(time);
    for (const Site& site : std::span(topology.sites).first(topology.relay_count)) {
      counts[site.position.x_m] += sign * cluster.get_host(site.id).get_metric("beacons_sent_total");
    }
  }
  return counts;
}

TEST(Scale, AFailureCausesBeaconsOnlyNearIt) {
  const auto undisturbed_counts = count_beacons("");
  for (const std::string target : {"area:12:2:2", "gateway:0"}) {
    double farthest_affected_m = 0;
    for (const auto& [x_m, count] : count_beacons("{at_s = 0.5, action = 'kill', target = '" + target + "'}")) {
      if (count > undisturbed_counts.at(x_m)) farthest_affected_m = x_m;
    }
    EXPECT_GT(farthest_affected_m, 0) << target;
    EXPECT_LT(farthest_affected_m, 60e3) << target;
  }
}

}  // namespace
}  // namespace ridgeline
