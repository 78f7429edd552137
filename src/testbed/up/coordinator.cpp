#include "testbed/up/coordinator.h"

#include <fmt/format.h>

#include <algorithm>
#include <fstream>

#include "runtime/text_file.h"
#include "runtime/udp_transport.h"
#include "testbed/up/host_capacity.h"

namespace ridgeline {
namespace {

constexpr Duration kLostHostTimeout = 2s;
constexpr Duration kProgressInterval = 1s;

void add_metrics(RoleMetrics& sum, const RoleMetrics& metrics, bool includes_gauges) {
  for (const auto& [role, values] : metrics) {
    for (const auto& [name, value] : values) {
      if (includes_gauges || is_counter(name)) sum[role][name] += value;
    }
  }
}

}  // namespace

Coordinator::Coordinator(boost::asio::io_context& io_context, const RunPlan& plan)
    : plan_(plan),
      schedule_(plan.scenario, plan.topology),
      orders_{.run_id = static_cast<std::uint64_t>(draw_boot_id())},
      agent_(plan, orders_.run_id),
      writer_(plan.options.output_directory, "testbed", HistoryMode::kUnbuffered),
      recorder_(schedule_, writer_),
      hosts_(plan.placement.get_hosts().size()),
      interval_end_(plan.scenario.duration > 0us ? plan.scenario.get_interval_end() : Duration::max()) {
  check_host_capacity(plan);
  if (hosts_.size() > 1) channel_.emplace(io_context, plan, static_cast<HostChannel::Listener&>(*this));
  agent_.reconcile_processes();
}

bool Coordinator::poll() {
  agent_.poll();
  hosts_[0].status = agent_.get_status();
  if (orders_.phase > RunPhase::kLoading) {
    detect_lost_hosts();
    apply_due_faults();
    report_progress();
  }
  if (is_phase_over()) enter_next_phase();
  return orders_.phase != RunPhase::kFinished;
}

bool Coordinator::handle_interrupt() {
  if (orders_.phase != RunPhase::kMeasuring || interval_end_ != Duration::max() || !plan_.options.records_history) {
    return false;
  }
  interval_end_ = get_time();
  return true;
}

void Coordinator::announce_failure(const std::string& message) {
  orders_.error = message;
  broadcast_orders();
}

bool Coordinator::holds_on_hosts(bool HostStatus::*condition) const {
  return std::ranges::all_of(hosts_, [&](const Host& host) { return host.is_lost || host.status.*condition; });
}

double Coordinator::count_saved_blocks() const {
  double block_count = 0;
  for (const Host& host : hosts_) {
    const auto gateways = host.status.totals.find(Role::kGateway);
    if (gateways == host.status.totals.end()) continue;
    const auto counter = gateways->second.find("archive_blocks_saved_total");
    if (counter != gateways->second.end()) block_count += counter->second;
  }
  return block_count;
}

bool Coordinator::is_any_member_awaited() const {
  return std::any_of(hosts_.begin() + 1, hosts_.end(), [&](const Host& host) {
    return is_host_awaited(read_steady_clock(), orders_.phase, phase_start_time_, host.status, host.last_status_time);
  });
}

bool Coordinator::is_phase_over() {
  const Duration phase_duration = read_steady_clock() - phase_start_time_;
  switch (orders_.phase) {
    case RunPhase::kLoading:
      if (holds_on_hosts(&HostStatus::is_loaded)) return true;
      if (phase_duration < kHostTimeout) return false;
      throw std::runtime_error(fmt::format(
          "host {} was not ready within {:g} s; check that it runs with the same --host options and secret",
          std::ranges::find_if(hosts_, [](const Host& host) { return !host.status.is_loaded; }) - hosts_.begin(),
          to_seconds(kHostTimeout)));
    case RunPhase::kWarmup:
      return get_time() >= plan_.scenario.warmup;
    case RunPhase::kMeasuring:
      return get_time() >= interval_end_;
    case RunPhase::kDraining:
      return get_time() >= interval_end_ + plan_.scenario.drain;
    case RunPhase::kSettling:
      return !plan_.options.records_history || settling_.poll(read_steady_clock(), count_saved_blocks());
    case RunPhase::kReadingBack:
      return hosts_[0].status.is_read_back_finished && !is_any_member_awaited();
    case RunPhase::kCollecting:
      return !is_any_member_awaited();
    case RunPhase::kFinished:
      break;
  }
  return false;
}

void Coordinator::enter_next_phase() {
  orders_.phase = static_cast<RunPhase>(static_cast<int>(orders_.phase) + 1);
  phase_start_time_ = read_steady_clock();
  if (orders_.phase == RunPhase::kWarmup) {
    orders_.start_time = phase_start_time_;
    orders_.start_utc = read_wall_clock();
    agent_.get_control_block().announce_start(orders_.start_time, UtcTime{orders_.start_utc});
  }
  if (orders_.phase == RunPhase::kDraining) {
    RunDescription run = make_run_description(plan_.scenario, plan_.topology, false);
    run.end = interval_end_;
    run.origin_utc = UtcTime{orders_.start_utc};
    writer_.write_interval(get_time(), run);
  }
  if (orders_.phase == RunPhase::kReadingBack) read_back_start_ = get_time();
  if (orders_.phase == RunPhase::kFinished) {
    const Duration clock_uncertainty =
        std::ranges::max_element(hosts_, {}, &Host::clock_uncertainty)->clock_uncertainty;
    writer_.write_finished(get_time(), interval_end_ + plan_.scenario.drain,
                           compute_retention_bounds(plan_.scenario, get_time()), 2 * clock_uncertainty,
                           read_back_start_);
  }
  broadcast_orders();
  agent_.enter_phase(orders_.phase);
}

void Coordinator::apply_due_faults() {
  const auto get_forwarded = [&](NodeId relay) {
    const auto& counts = hosts_[plan_.placement.get_process(relay).host_index].status.forwarded_counts;
    return counts.contains(relay.index) ? counts.at(relay.index) : 0;
  };
  while (orders_.phase <= RunPhase::kReadingBack) {
    const std::optional<FaultStep> step = schedule_.take_due_step(get_time(), get_forwarded);
    if (!step) return;
    recorder_.record_step(get_time(), *step);
    FaultOrder& order = fault_orders_.emplace_back(FaultOrder{step->phase, step->action, step->event_index});
    for (const NodeId id : step->nodes) order.faults[plan_.placement.get_slot(id)] = schedule_.get_faults(id);
    broadcast_orders();
    agent_.apply_fault(order);
  }
}

void Coordinator::detect_lost_hosts() {
  for (std::size_t index = 1; index < hosts_.size(); ++index) {
    Host& host = hosts_[index];
    host.has_run = host.has_run || host.status.is_running;
    const bool is_silent = !host.status.is_collected && read_steady_clock() - host.last_status_time > kLostHostTimeout;
    const bool is_lost = is_silent || (host.has_run && !host.status.is_running);
    if (std::exchange(host.is_lost, is_lost) == is_lost || orders_.phase > RunPhase::kReadingBack) continue;
    plan_.report_warning(
        fmt::format("host {} is {} at {:.1f} s", index, is_lost ? "lost" : "back", to_seconds(get_time())));
    const Duration time = is_silent ? host.last_status_time - orders_.start_time : get_time();
    const std::vector<NodeId> nodes = plan_.placement.list_nodes(index);
    writer_.write_fault(time, "host_lost", nodes, !is_lost);
    schedule_.set_lost(nodes, is_lost);
    recorder_.record_reachability(time);
  }
}

void Coordinator::report_progress() {
  const UpOptions& options = plan_.options;
  if (!is_ready_ && holds_on_hosts(&HostStatus::is_running)) {
    is_ready_ = true;
    write_secret_file(options.output_directory / "endpoints.json", format_endpoints(plan_.make_endpoints()));
    if (options.on_ready) options.on_ready(plan_.make_endpoints());
  }
  if (!is_ready_ || !options.on_progress || get_time() < next_progress_time_) return;
  next_progress_time_ = get_time() + kProgressInterval;
  RunProgress progress{orders_.phase, get_time()};
  for (const Host& host : hosts_) {
    add_metrics(progress.metrics, host.earlier_totals, false);
    add_metrics(progress.metrics, host.status.totals, true);
  }
  options.on_progress(progress);
}

void Coordinator::send_orders(std::size_t host_index) {
  RunOrders orders = orders_;
  orders.first_fault_index = std::exchange(hosts_[host_index].sent_fault_count, fault_orders_.size());
  orders.faults.assign(fault_orders_.begin() + static_cast<std::ptrdiff_t>(orders.first_fault_index),
                       fault_orders_.end());
  channel_->send_orders(host_index, orders);
}

void Coordinator::broadcast_orders() {
  for (std::size_t index = 1; index < hosts_.size(); ++index) send_orders(index);
}

void Coordinator::handle_status(std::size_t host_index, HostStatus&& status) {
  // After a failure, the handlers run only to pass it on.
  if (!orders_.error.empty()) return;
  if (!status.error.empty()) throw std::runtime_error(fmt::format("host {}: {}", host_index, status.error));
  if (status.fingerprint != plan_.fingerprint) {
    throw ConfigError(fmt::format("host {} was given a different scenario or different --host options", host_index));
  }
  Host& host = hosts_[host_index];
  host.last_status_time = read_steady_clock();
  send_orders(host_index);
  if (status.boot_id != host.status.boot_id) {
    add_metrics(host.earlier_totals, host.status.totals, false);
    add_metrics(host.earlier_measurement.metrics, host.status.measurement.metrics, false);
    CoreSeconds& earlier_seconds = host.earlier_measurement.core_seconds;
    earlier_seconds = earlier_seconds + host.status.measurement.core_seconds;
  }
  if (status.is_loaded && orders_.phase > RunPhase::kLoading && orders_.phase <= RunPhase::kReadingBack) {
    host.clock_uncertainty = std::max(host.clock_uncertainty, status.clock_uncertainty);
  }
  host.status = std::move(status);
}

void Coordinator::handle_history_part(const std::string& file_name, std::uint64_t offset, ByteView bytes) {
  const std::filesystem::path path =
      plan_.options.output_directory / "history" / std::filesystem::path(file_name).filename();
  std::ofstream file(path, std::ios::binary | (offset == 0 ? std::ios::trunc : std::ios::app));
  file.write(reinterpret_cast<const char*>(bytes.data()), static_cast<std::streamsize>(bytes.size()));
  if (!file.flush()) throw std::runtime_error("cannot write " + path.string());
}

std::optional<ReportInputs> Coordinator::make_report_inputs() const {
  if (!plan_.options.records_history) return std::nullopt;
  const Duration interval = interval_end_ - plan_.scenario.warmup;
  RoleMetrics metrics;
  nlohmann::ordered_json host_entries;
  for (std::size_t index = 0; index < hosts_.size(); ++index) {
    const Host& host = hosts_[index];
    HostMeasurement measurement = host.status.measurement;
    add_metrics(measurement.metrics, host.earlier_measurement.metrics, false);
    measurement.core_seconds = measurement.core_seconds + host.earlier_measurement.core_seconds;
    add_metrics(metrics, measurement.metrics, true);

    nlohmann::ordered_json& entry = host_entries[index] = describe_host_load(measurement, interval);
    entry["wall_clock_offset_us"] = host.status.wall_clock_offset.count();
    entry["clock_uncertainty_us"] = host.clock_uncertainty.count();
    entry["has_history"] = index == 0 || host.status.is_collected;
  }
  ReportInputs inputs = ridgeline::make_report_inputs(plan_.scenario, plan_.topology, metrics);
  inputs.kernel_drop_count = static_cast<std::uint64_t>(inputs.node_counters[UdpTransport::kKernelDropMetric]);
  for (const Role role : {Role::kCamera, Role::kRelay, Role::kGateway, Role::kArchive, Role::kViewer}) {
    inputs.cpu_cores[std::string(to_string(role))] = metrics[role][kCpuSecondsMetric] / to_seconds(interval);
    inputs.pss_mib[std::string(to_string(role))] = metrics[role][kPssMetric];
  }
  inputs.nodes = agent_.get_usage();
  for (const Host& host : hosts_) std::ranges::copy(host.status.usage, std::back_inserter(inputs.nodes));
  inputs.extra_fields["hosts"] = std::move(host_entries);
  return inputs;
}

}  // namespace ridgeline
