#include "testbed/simulator/simulated_batteries.h"

#include <nlohmann/json.hpp>

namespace ridgeline {
namespace {

// Of the batteries' clock.
constexpr double kTickSeconds = 300;

double sum_transmit_seconds(const NodeUsage& usage) {
  double transmit_s = 0;
  for (const RadioAirtime& radio : usage.radios)
    transmit_s += radio.sum_seconds(AirtimeUse::kMainStream, AirtimeUse::kOtherFrames);
  return transmit_s;
}

}  // namespace

SimulatedBatteries::SimulatedBatteries(const Scenario& scenario, const Topology& topology)
    : scenario_(scenario), tick_time_(scenario.warmup), last_tick_time_(round_up_to_step(scenario.warmup)) {
  for (const Site& site : topology.sites) {
    if (site.id.role == Role::kRelay || (site.id.role == Role::kCamera && scenario.power->camera_w > 0))
      batteries_.emplace(site.id, NodeBattery{BatteryModel(*scenario.power)});
  }
}

void SimulatedBatteries::connect_hosts(std::vector<Cluster::HostSpec>& hosts) {
  for (Cluster::HostSpec& spec : hosts) {
    if (!batteries_.contains(spec.id)) continue;
    spec.make_node = [this, &battery = batteries_.at(spec.id), make_node = spec.make_node](SimulatedHost& host,
                                                                                           NodeContext context) {
      battery.forecast = {};
      battery.info.reset();
      context.get_node_info = [&battery] { return NodeInfo{.battery = battery.info}; };
      if (context.id.role == Role::kCamera && !battery.power_switch)
        host.set_power_switch(&battery.power_switch.emplace(host, context.id, scenario_.power->camera_boot));
      return make_node(host, context);
    };
  }
}

bool SimulatedBatteries::run_tick(Cluster& cluster, FaultSchedule& schedule, HistoryWriter& writer) {
  const Duration now = cluster.get_time();
  const Duration interval = now - std::exchange(last_tick_time_, now);
  const double time_scale = scenario_.power->time_scale;
  const double hour = to_seconds(now - scenario_.warmup) * time_scale / 3600;
  const Duration end_time = scenario_.get_interval_end();
  tick_time_ = now >= end_time
                   ? Duration::max()
                   : std::min(end_time, now + std::clamp<Duration>(from_seconds(kTickSeconds / time_scale), kStep, 1s));
  bool has_changed = false;
  for (auto& [id, battery] : batteries_) {
    SimulatedHost& host = cluster.get_host(id);
    const double total_transmit_s = sum_transmit_seconds(host.get_usage());
    const double transmit_s = total_transmit_s - std::exchange(battery.transmit_s, total_transmit_s);
    const auto wakeup_count =
        static_cast<double>(host.get_poll_count() - std::exchange(battery.poll_count, host.get_poll_count()));
    if (interval <= 0us) continue;
    const bool was_empty = battery.model.is_empty();
    const double camera_w = battery.power_switch && battery.power_switch->is_on() ? scenario_.power->camera_w : 0;
    battery.model.advance_to_hour(
        hour,
        host.get_faults().is_down ? 0 : camera_w + battery.model.compute_load_w(interval, transmit_s, wakeup_count));
    battery.min_charge_ratio = std::min(battery.min_charge_ratio, battery.model.get_charge_ratio());
    battery.info = battery.forecast.add_reading(from_seconds(hour * 3600), battery.model.get_charge_ratio());
    if (battery.model.is_empty() == was_empty) continue;
    has_changed = true;
    writer.write_fault(now, to_string(Action::kKill), std::vector{id}, /*is_undo=*/was_empty);
    schedule.set_battery_empty(id, !was_empty);
    host.set_faults(schedule.get_faults(id));
  }
  return has_changed;
}

void SimulatedBatteries::add_report_fields(nlohmann::ordered_json& fields) const {
  std::vector<double> min_charge_ratios(batteries_.size());
  std::ranges::transform(batteries_, min_charge_ratios.begin(),
                         [](const auto& entry) { return entry.second.min_charge_ratio; });
  fields["empty_battery_count"] = std::ranges::count(min_charge_ratios, 0.0);
  if (batteries_.empty()) return;
  std::ranges::sort(min_charge_ratios);
  fields["lowest_charge_ratio"] = {{"min", min_charge_ratios.front()},
                                   {"p1", min_charge_ratios[batteries_.size() / 100]},
                                   {"p50", min_charge_ratios[batteries_.size() / 2]}};
}

}  // namespace ridgeline
