#include "testbed/simulator/fault_injector.h"

#include "testbed/simulator/simulated_batteries.h"
#include "testbed/simulator/simulated_fleet.h"
#include "testbed/viewers/viewers.h"

namespace ridgeline {

FaultInjector::FaultInjector(const Scenario& scenario, FaultSchedule& schedule, Cluster& cluster, HistoryWriter& writer,
                             SimulatedFleet* fleet, SimulatedBatteries* batteries)
    : scenario_(scenario),
      schedule_(schedule),
      cluster_(cluster),
      writer_(writer),
      recorder_(schedule, writer),
      fleet_(fleet),
      fleet_tick_time_(fleet != nullptr ? 0us : Duration::max()),
      batteries_(batteries) {}

void FaultInjector::run_until(Duration end_time) {
  while (cluster_.get_time() < end_time) {
    const Duration battery_tick_time = batteries_ != nullptr ? batteries_->get_tick_time() : Duration::max();
    Duration stop_time = std::min({end_time, schedule_.get_next_time(), fleet_tick_time_, battery_tick_time});
    for (const auto& [id, deadline] : power_loss_deadlines_) stop_time = std::min(stop_time, deadline);
    cluster_.run_until(stop_time);
    apply_due_events();
    if (cluster_.get_time() >= fleet_tick_time_) run_fleet_tick();
    if (cluster_.get_time() >= battery_tick_time && batteries_->run_tick(cluster_, schedule_, writer_))
      recorder_.record_reachability(cluster_.get_time());
  }
}

void FaultInjector::run_fleet_tick() {
  fleet_tick_time_ += SimulatedFleet::kTickInterval;
  fleet_->run_tick(cluster_, writer_);
}

void FaultInjector::apply_due_events() {
  const Duration now = cluster_.get_time();
  std::erase_if(power_loss_deadlines_, [&](const auto& entry) {
    if (entry.second <= now) cluster_.get_host(entry.first).finish_power_loss();
    return entry.second <= now;
  });
  if (now < schedule_.get_next_time()) return;
  const auto get_forwarded = [&](NodeId relay) {
    return cluster_.get_host(relay).get_metric("frames_forwarded_total");
  };
  while (const std::optional<FaultStep> step = schedule_.take_due_step(now, get_forwarded)) {
    recorder_.record_step(now, *step);
    if (fleet_ != nullptr) fleet_->start_operation(cluster_, scenario_.events[step->event_index]);
    if (step->action == Action::kFocus) update_focus(step->nodes);
    for (const NodeId id : step->nodes) apply_step(*step, id);
  }
}

void FaultInjector::apply_step(const FaultStep& step, NodeId id) {
  SimulatedHost& host = cluster_.get_host(id);
  const std::vector<SimulatedFileSystem*> disks = host.list_file_systems();
  if (power_loss_deadlines_.erase(id) > 0) host.finish_power_loss();
  if (step.phase == FaultStep::Phase::kSnapshot) {
    for (const SimulatedFileSystem* disk : disks) snapshots_[{step.event_index, id}].push_back(disk->take_snapshot());
  }
  const bool is_start = step.phase == FaultStep::Phase::kApply;
  if (is_start && step.action == Action::kPowerLoss) {
    host.begin_power_loss();
    power_loss_deadlines_[id] = cluster_.get_time() + kPowerLossWindow;
  }
  host.set_faults(schedule_.get_faults(id));
  if (step.action == Action::kPartition) host.set_partitioned(scenario_.events[step.event_index].peer, is_start);
  if (!is_start) return;
  const auto snapshots =
      step.action == Action::kRollback ? snapshots_.extract({step.event_index, id}) : decltype(snapshots_)::node_type();
  const std::uint32_t bit_count =
      step.action == Action::kBitRot ? scenario_.events[step.event_index].flipped_bit_count : 0;
  for (std::size_t index = 0; index < disks.size(); ++index) {
    if (step.action == Action::kWipe) disks[index]->wipe();
    if (snapshots) disks[index]->restore_snapshot(snapshots.mapped().at(index));
    for (std::uint32_t bit = 0; bit < bit_count; ++bit) disks[index]->flip_random_bit();
  }
}

// Compares the schedule with the hosts, so it precedes apply_step().
void FaultInjector::update_focus(const std::vector<NodeId>& cameras) {
  std::vector<CameraId> changed_cameras;
  bool is_focused = false;
  for (const NodeId id : cameras) {
    if (schedule_.get_faults(id).is_focused == cluster_.get_host(id).get_faults().is_focused) continue;
    is_focused = schedule_.get_faults(id).is_focused;
    changed_cameras.push_back(id.index);
  }
  for (ViewerId viewer = 0; viewer < scenario_.viewers.count; ++viewer) {
    cluster_.get_host({Role::kViewer, viewer}).call_node(cluster_.get_time(), [&](Node& node, MonotonicTime now) {
      dynamic_cast<WorkloadViewer&>(node).set_focus(now, changed_cameras, is_focused);
    });
  }
}

}  // namespace ridgeline
