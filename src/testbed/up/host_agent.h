#pragma once

#include <deque>

#include "testbed/node/control_block.h"
#include "testbed/up/child_process.h"
#include "testbed/up/host_messages.h"
#include "testbed/up/node_files.h"

namespace ridgeline {

// Runs this host's processes, keeps them in the state that the faults call for, and measures them.
class HostAgent {
 public:
  // `plan` must outlive the agent. Starts no process yet.
  HostAgent(const RunPlan& plan, std::uint64_t run_id);
  HostAgent(const HostAgent&) = delete;
  HostAgent& operator=(const HostAgent&) = delete;
  // Kills every process, and removes the nodes' files unless the options keep them.
  ~HostAgent();

  // For the faults that preceded this start of the agent. Call it before reconcile_processes().
  void record_past_fault(const FaultOrder& order);
  // Starts and kills processes as the faults and the phase require. New ones load their configuration, and then wait
  // for ControlBlock::announce_start().
  void reconcile_processes();
  void apply_fault(const FaultOrder& order);
  // Ignores a phase that is not later than the current one.
  void enter_phase(RunPhase phase);
  // Call it every few milliseconds. Throws std::runtime_error if a process has failed the run or the disk is full.
  void poll();

  [[nodiscard]] const ControlBlock& get_control_block() const { return control_; }
  // Without the fields that concern the link to the coordinator.
  [[nodiscard]] const HostStatus& get_status() const { return status_; }
  // Of the measured interval, once it has ended. Empty if this agent started after the interval did.
  [[nodiscard]] const std::vector<NodeUsage>& get_usage() const { return usage_; }

 private:
  struct Process {
    std::size_t slot = 0;
    NodeId id;
    bool is_read_back = false;
    std::optional<ChildProcess> child;
    bool is_paused = false;
    std::optional<StealModel> steal;
    bool is_finished = false;
    // On the steady clock, while the process waits for UpOptions::restart_delay.
    std::optional<Duration> restart_time;
    // The times of the boots that have ended, and all samples of disk waits.
    NodeUsage usage;
  };

  [[nodiscard]] NodeSlot& get_slot(const Process& process) const { return control_.get_slots()[process.slot]; }
  [[nodiscard]] bool should_run(const Process& process) const;
  // Starts, stops or continues the process, or waits for it if it was killed.
  void reconcile_process(Process& process);
  // Stops or continues the running process, as a pause or steal time requires.
  void update_pause(Process& process);
  // Waits for the process, keeps its counters, and returns how it ended.
  std::string retire_process(Process& process);
  void apply_disk_action(Process& process, const FaultOrder& order);
  void handle_exit(Process& process);
  [[nodiscard]] bool have_reached_state(NodeSlot::State state) const;
  void refresh_metrics();
  [[nodiscard]] std::vector<NodeUsage> measure_usage() const;
  void sample_disk_waits();
  void sample_memory(std::size_t max_process_count);

  const RunPlan& plan_;
  NodeFiles files_;
  ControlBlock control_;
  std::filesystem::path log_path_;
  FileDescriptor log_;
  std::deque<Process> processes_;
  RunPhase phase_ = RunPhase::kLoading;
  HostStatus status_;
  Duration next_refresh_time_{};
  // The counters of the boots that have ended.
  RoleMetrics retired_counters_;
  // At the start of the measured interval.
  RoleMetrics baseline_;
  CoreSeconds baseline_core_seconds_;
  std::size_t memory_sample_count_ = 0;
  std::optional<std::vector<NodeUsage>> baseline_usage_;
  std::vector<NodeUsage> usage_;
  // The processes that have a disk. Each poll samples one of each role.
  std::map<Role, std::vector<Process*>> disk_processes_;
  // Those that have had steal time.
  std::vector<Process*> stalling_processes_;
  std::size_t disk_sample_count_ = 0;
  Duration disk_sample_time_{};
};

}  // namespace ridgeline
