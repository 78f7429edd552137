#pragma once

#include <nlohmann/json_fwd.hpp>

#include "power/battery_forecast.h"
#include "testbed/model/battery_model.h"
#include "testbed/simulator/cluster.h"
#include "testbed/simulator/simulated_power_switch.h"

namespace ridgeline {

// The batteries of a scenario with [power]. They drain during the measured interval only.
class SimulatedBatteries {
 public:
  // `scenario` must outlive the batteries.
  SimulatedBatteries(const Scenario& scenario, const Topology& topology);

  // Lets each node read its charge. The batteries must outlive the hosts.
  void connect_hosts(std::vector<Cluster::HostSpec>& hosts);
  // When run_tick() must next be called, or Duration::max().
  [[nodiscard]] Duration get_tick_time() const { return tick_time_; }
  // Stops the nodes that have run out, and starts those that have recharged. Returns whether there were any.
  bool run_tick(Cluster& cluster, FaultSchedule& schedule, HistoryWriter& writer);
  void add_report_fields(nlohmann::ordered_json& fields) const;

 private:
  struct NodeBattery {
    BatteryModel model;
    // The host's totals at the last tick.
    double transmit_s = 0;
    std::uint64_t poll_count = 0;
    double min_charge_ratio = 1;
    // What the node's SensorMonitor would hold without a data directory. A boot resets both.
    BatteryForecast forecast;
    std::optional<BatteryInfo> info;
    // A camera node's, from its first boot on.
    std::optional<SimulatedPowerSwitch> power_switch;
  };

  const Scenario& scenario_;
  std::map<NodeId, NodeBattery> batteries_;
  Duration tick_time_;
  Duration last_tick_time_;
};

}  // namespace ridgeline
