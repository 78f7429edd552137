// What both runtimes put in the history and the report.
#pragma once

#include "core/node.h"
#include "testbed/analysis/report.h"
#include "testbed/history/history_writer.h"
#include "testbed/model/fault_schedule.h"
#include "testbed/model/radio_emulator.h"

namespace ridgeline {

// Viewers count from 0: the ordinary ones, of which the last are slow, and then the two recording viewers.
RunDescription make_run_description(const Scenario& scenario, const Topology& topology, bool is_simulated);

// Records an applied or undone fault and the changes in reachability that it causes.
class FaultRecorder {
 public:
  // Records the cameras that have no path at the start. Both arguments must outlive the recorder.
  FaultRecorder(const FaultSchedule& schedule, HistoryWriter& writer);
  // Call it with each step that the schedule returns, before acting on it.
  void record_step(Duration now, const FaultStep& step);
  void record_reachability(Duration now);

 private:
  const FaultSchedule& schedule_;
  HistoryWriter& writer_;
  std::vector<bool> is_reachable_;
};

// What the scenario's [archive] table obliges the archive to hold at `now`.
RetentionBounds compute_retention_bounds(const Scenario& scenario, Duration now);

// Reports the counters under the names that make_report_inputs() reads.
void visit_radio_counters(const RadioCounters& counters, const MetricVisitor& visitor);

// Each node's metrics and radio counters, summed per role: for a counter, its increase over the measured interval,
// and for a gauge, its value at the end.
using RoleMetrics = std::map<Role, std::map<std::string, double>>;
void subtract_counters(RoleMetrics& metrics, const RoleMetrics& earlier_metrics);
double sum_role_metric(const RoleMetrics& metrics, const std::string& name);
ReportInputs make_report_inputs(const Scenario& scenario, const Topology& topology, const RoleMetrics& metrics);

}  // namespace ridgeline
