#pragma once

#include "testbed/model/run_outputs.h"
#include "testbed/simulator/cluster.h"

namespace ridgeline {

class SimulatedBatteries;
class SimulatedFleet;

// A disk operation takes no virtual time, so a power loss between two steps would never interrupt one. Instead it
// waits up to this long for one.
inline constexpr Duration kPowerLossWindow = 100ms;

// Applies a scenario's events to a cluster and records them.
class FaultInjector {
 public:
  // Every argument must outlive the injector. Management events need `fleet`.
  FaultInjector(const Scenario& scenario, FaultSchedule& schedule, Cluster& cluster, HistoryWriter& writer,
                SimulatedFleet* fleet = nullptr, SimulatedBatteries* batteries = nullptr);

  // Runs the cluster like Cluster::run_until(), and applies each event after the step in which it is due.
  void run_until(Duration end_time);

 private:
  void apply_due_events();
  void run_fleet_tick();
  void apply_step(const FaultStep& step, NodeId id);
  void update_focus(const std::vector<NodeId>& cameras);

  const Scenario& scenario_;
  FaultSchedule& schedule_;
  Cluster& cluster_;
  HistoryWriter& writer_;
  FaultRecorder recorder_;
  SimulatedFleet* fleet_;
  Duration fleet_tick_time_;
  SimulatedBatteries* batteries_;
  // By event index and node.
  std::map<std::pair<std::size_t, NodeId>, std::vector<SimulatedFileSystem::Snapshot>> snapshots_;
  // When each power loss that has begun is finished at the latest.
  std::map<NodeId, Duration> power_loss_deadlines_;
};

}  // namespace ridgeline
