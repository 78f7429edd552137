#pragma once

#include <deque>
#include <nlohmann/json.hpp>

#include "management/desired_state.h"
#include "management/fleet_progress.h"
#include "testbed/simulator/cluster.h"

namespace ridgeline {

// Plays the operator's workstation in a scenario with management events, restarts the nodes that ask for it, and times
// each operation by the nodes' true state. Gateways and nodes run the product's own management.
class SimulatedFleet {
 public:
  static constexpr Duration kTickInterval = 100ms;
  static constexpr Duration kRestartDuration = 2s;

  static bool is_needed(const Scenario& scenario);

  // Both arguments must outlive the fleet, and the fleet the nodes.
  SimulatedFleet(const Scenario& scenario, const Topology& topology);

  // Makes the radio nodes of `hosts` managed ones.
  void manage_hosts(std::vector<Cluster::HostSpec>& hosts);
  // Ignores an event that is not a management event.
  void start_operation(Cluster& cluster, const Event& event);
  // Call every kTickInterval. Records the cameras' restarts. The product chooses what restarts, so neither that nor a
  // broken release makes a camera count as unreachable.
  void run_tick(Cluster& cluster, HistoryWriter& writer);
  // The report's `management`.
  [[nodiscard]] nlohmann::ordered_json make_report(Cluster& cluster) const;

 private:
  struct Operation {
    const Event* event = nullptr;
    Duration start_time{};
    // Of its last bundle, or of its release. 0 until that exists.
    std::uint64_t serial = 0;
    int remaining_step_count = 0;
    // Indexed like Topology::sites: whether the node has had the result.
    std::vector<bool> is_done;
    Duration completion_time{};
    std::uint32_t wave_count = 0;
    bool is_halted = false;
    // For a release: each node's received bytes at its start, and the most that a node has received since.
    std::vector<double> start_bytes;
    double max_received_bytes = 0;
  };

  [[nodiscard]] NodeConfigText make_files(NodeId id) const;
  void publish_bundle(Cluster& cluster);
  void publish_state(Cluster& cluster) const;
  void publish_release(Cluster& cluster, Operation& operation);
  // That of the leading gateway, if it has the present state.
  [[nodiscard]] std::optional<FleetProgress> read_progress(Cluster& cluster) const;
  // As `ridgeline apply` does, takes a step when the previous one has settled.
  void take_files_step(Cluster& cluster, const std::optional<FleetProgress>& progress);
  void time_operation(Cluster& cluster, Operation& operation) const;
  void measure_received_bytes(Cluster& cluster, Operation& operation) const;

  const Scenario& scenario_;
  const Topology& topology_;
  Random random_;
  FleetKeys keys_;
  std::optional<Key> next_mesh_key_;
  std::optional<Key> previous_mesh_key_;
  int settings_version_ = 0;
  std::optional<DataRate> relay_rate_;
  DesiredState state_;
  // The following are indexed like Topology::sites, without the gateways.
  std::vector<NodeConfigText> installed_files_;
  // Since when the node has been free of faults that stop or isolate it, or Duration::max().
  std::vector<Duration> return_times_;
  std::set<NodeId> restarting_nodes_;
  std::set<NodeId> reverted_nodes_;
  std::set<std::uint64_t> broken_serials_;
  std::deque<Operation> operations_;
};

}  // namespace ridgeline
