// What the coordinator, on host 0, exchanges with each host. Between hosts a message is CBOR.
#pragma once

#include "runtime/process_clock.h"
#include "testbed/up/up.h"

namespace ridgeline {

// Host 0's clocks minus this host's, from one round trip.
struct ClockSample {
  Duration steady_offset{};
  Duration wall_offset{};
  // Half of the round trip, which bounds the error of both.
  Duration uncertainty{};
};

struct FaultOrder {
  FaultStep::Phase phase = FaultStep::Phase::kApply;
  Action action = Action::kKill;
  std::size_t event_index = 0;
  // By slot: all faults in force on each target, after this step.
  std::map<std::size_t, NodeFaults> faults;
};

struct RunOrders {
  std::uint64_t run_id = 0;
  RunPhase phase = RunPhase::kLoading;
  // On the coordinator's steady and wall clocks. Valid after RunPhase::kLoading.
  Duration start_time{};
  Duration start_utc{};
  // The run's fault orders from index `first_fault_index` on.
  std::size_t first_fault_index = 0;
  std::vector<FaultOrder> faults;
  // Not empty if the run has failed.
  std::string error;
};

inline constexpr const char* kCpuSecondsMetric = "cpu_seconds_total";
inline constexpr const char* kPssMetric = "pss_mib";

// A host's CPU time, summed over its cores.
struct CoreSeconds {
  // All but idle time, so it includes `steal`.
  double busy = 0;
  // The host is a virtual machine, and its hypervisor ran other guests.
  double steal = 0;

  CoreSeconds operator+(const CoreSeconds& other) const { return {busy + other.busy, steal + other.steal}; }
  CoreSeconds operator-(const CoreSeconds& other) const { return {busy - other.busy, steal - other.steal}; }
};

// How a host fared in the measured interval.
struct HostMeasurement {
  // With kCpuSecondsMetric and kPssMetric.
  RoleMetrics metrics;
  double core_count = 0;
  // Of every program on the host.
  CoreSeconds core_seconds;
};

struct HostStatus {
  // Differs for each start of the host's supervisor.
  std::uint64_t boot_id = 0;
  std::uint64_t fingerprint = 0;
  // The host's wall clock minus the coordinator's, and the bound on the error of that and of the test bed's clock.
  Duration wall_clock_offset{};
  Duration clock_uncertainty{};

  bool is_loaded = false;
  bool is_running = false;
  bool is_read_back_finished = false;
  // The processes have been stopped, and the whole history has been sent.
  bool is_collected = false;
  // By relay index: frames_forwarded_total of the current boot.
  std::map<std::uint32_t, double> forwarded_counts;
  RoleMetrics totals;
  HostMeasurement measurement;
  // Only with `is_collected`, because it is large.
  std::vector<NodeUsage> usage;
  // Not empty if a node has crashed or the host cannot go on.
  std::string error;
};

}  // namespace ridgeline
