#pragma once

#include <map>
#include <memory>
#include <vector>

#include "testbed/simulator/simulated_host.h"
#include "testbed/simulator/task_pool.h"

namespace ridgeline {

// The simulated machines of a run and the networks between them. Its results do not depend on the thread count.
class Cluster {
 public:
  struct HostSpec {
    NodeId id;
    SimulatedHost::NodeFactory make_node;
    Duration first_boot_time{};
    std::optional<DataRate> wired_read_rate;
  };

  // `hosts` must include every site of `topology`, which must outlive the cluster.
  Cluster(const Scenario& scenario, const Topology& topology, const std::vector<HostSpec>& hosts,
          const std::filesystem::path& output_directory, std::size_t thread_count);

  // Runs the step at get_time() + kStep. The first step is at time 0.
  void run_step();
  // The time of the last step.
  [[nodiscard]] Duration get_time() const { return now_; }
  SimulatedHost& get_host(NodeId id) { return *hosts_.at(id); }
  [[nodiscard]] const std::map<NodeId, std::unique_ptr<SimulatedHost>>& get_hosts() const { return hosts_; }

 private:
  void run_task(std::size_t task);

  Duration now_ = -kStep;
  RadioMedium medium_;
  WiredFabric fabric_;
  std::map<NodeId, std::unique_ptr<SimulatedHost>> hosts_;
  // Indexed like Topology::sites.
  std::vector<NodeId> site_ids_;
  std::vector<SimulatedHost*> site_hosts_;
  // The hosts of each radio region, and then groups of the hosts without a radio.
  std::vector<std::vector<SimulatedHost*>> task_hosts_;
  std::optional<TaskPool> pool_;
};

}  // namespace ridgeline
