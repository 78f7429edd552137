#include "testbed/up/host_agent.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <csignal>
#include <fstream>

#include "runtime/program.h"
#include "testbed/model/node_configs.h"
#include "testbed/up/host_capacity.h"

namespace ridgeline {
namespace {

constexpr Duration kRefreshInterval = 500ms;
constexpr std::size_t kMemorySamplesPerPoll = 16;
// With fewer, a sector is too narrow to contain its routes, and the host has CPU time to spare.
constexpr double kMinPinnedProcessesPerCore = 32;
constexpr std::size_t kLogTailLineCount = 40;

std::string read_log_tail(const std::filesystem::path& path) {
  std::ifstream file(path);
  std::deque<std::string> lines;
  for (std::string line; std::getline(file, line);) {
    lines.push_back(line);
    if (lines.size() > kLogTailLineCount) lines.pop_front();
  }
  return fmt::format("{}", fmt::join(lines, "\n"));
}

void add_gateway_counters(const NodeSlot& slot, NodeId id, NodeUsage& usage) {
  if (id.role != Role::kGateway) return;
  slot.metrics.visit_metrics([&](std::string_view name, double value) {
    if (is_counter(name)) usage.counters[std::string(name)] += value;
  });
}

}  // namespace

HostAgent::HostAgent(const RunPlan& plan, std::uint64_t run_id)
    : plan_(plan),
      files_(plan, run_id),
      control_(ControlBlock::create(plan.placement.get_processes().size())),
      log_path_(plan.options.output_directory / "nodes.log") {
  const int flags = O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC | (files_.is_resumed() ? 0 : O_TRUNC);
  log_ = FileDescriptor(check_system_call(::open(log_path_.c_str(), flags, 0666), "cannot write nodes.log"));
  ControlHeader& header = control_.get_header();
  header.first_camera_slot = plan.topology.relay_count;
  if (plan.options.records_history) {
    plan.options.output_directory.string().copy(header.output_directory.data(), header.output_directory.size() - 1);
  }
  const std::vector<Duration> camera_boot_times = draw_camera_boot_times(plan.scenario, plan.topology);
  for (std::size_t slot = 0; const PlacedProcess& placed : plan.placement.get_processes()) {
    NodeSlot& node_slot = control_.get_slots()[slot++];
    node_slot.set_faults({});
    if (placed.id.role == Role::kCamera) node_slot.first_boot_time = camera_boot_times[placed.id.index];
    if (placed.host_index != plan.options.host_index) continue;
    Process& process = processes_.emplace_back();
    process.slot = slot - 1;
    process.id = placed.id;
    process.is_read_back = placed.viewer.kind == ViewerSpec::Kind::kReadBack;
    if (placed.id.role != Role::kRelay && placed.id.role != Role::kViewer) {
      disk_processes_[placed.id.role].push_back(&process);
    }
  }
  status_.measurement.core_count = count_usable_cores();
  // Across hosts, pinning overloads the relays' hosts: see "The region across machines" in journal/runtime.md.
  if (plan.placement.is_distributed()) return;
  if (static_cast<double>(processes_.size()) < kMinPinnedProcessesPerCore * status_.measurement.core_count) return;
  for (const Process& process : processes_) {
    get_slot(process).sector_offset = plan.placement.get_processes()[process.slot].sector_offset;
  }
}

HostAgent::~HostAgent() {
  // Signaled first, so that they exit in parallel.
  for (const Process& process : processes_) {
    if (process.child) process.child->send_signal(SIGKILL);
  }
  processes_.clear();
  if (!plan_.options.keeps_data) files_.remove_all();
}

void HostAgent::record_past_fault(const FaultOrder& order) {
  for (const auto& [slot, faults] : order.faults) {
    RIDGELINE_CHECK(slot < control_.get_slots().size());
    control_.get_slots()[slot].set_faults(faults);
  }
  if (order.action == Action::kFocus) ++control_.get_header().focus_version;
}

void HostAgent::reconcile_processes() {
  // Signaled first, so that they stop together and exit in parallel.
  for (const Process& process : processes_) {
    if (process.child && !should_run(process)) process.child->send_signal(SIGKILL);
  }
  for (Process& process : processes_) reconcile_process(process);
}

void HostAgent::apply_fault(const FaultOrder& order) {
  record_past_fault(order);
  reconcile_processes();
  for (Process& process : processes_) {
    if (order.faults.contains(process.slot)) apply_disk_action(process, order);
  }
}

void HostAgent::apply_disk_action(Process& process, const FaultOrder& order) {
  if (order.phase == FaultStep::Phase::kSnapshot) {
    const bool is_running = process.child && !process.is_paused;
    if (is_running) process.child->stop_and_wait();
    files_.take_snapshot(process.id, order.event_index);
    if (is_running) process.child->send_signal(SIGCONT);
  }
  if (order.phase != FaultStep::Phase::kApply) return;
  if (order.action == Action::kWipe) files_.wipe_data(process.id);
  if (order.action == Action::kRollback) files_.restore_snapshot(process.id, order.event_index);
}

bool HostAgent::should_run(const Process& process) const {
  // With cameras running, a read-back over a slow network would never reach the end of the footage.
  const RunPhase last_phase = process.id.role == Role::kCamera ? RunPhase::kDraining : RunPhase::kReadingBack;
  const RunPhase first_phase = process.is_read_back ? RunPhase::kReadingBack : RunPhase::kLoading;
  return !get_slot(process).get_faults().is_down && !process.is_finished && !process.restart_time &&
         phase_ >= first_phase && phase_ <= last_phase;
}

void HostAgent::reconcile_process(Process& process) {
  NodeSlot& slot = get_slot(process);
  const NodeFaults faults = slot.get_faults();
  if (process.child && !should_run(process)) retire_process(process);
  if (!process.child && should_run(process)) {
    slot.state = NodeSlot::State::kLoading;
    process.child.emplace(files_.make_command(process.slot), log_.get(), control_.get_descriptor());
    process.is_paused = false;
  }
  if (faults.steal.share > 0 && !process.steal) {
    process.steal.emplace(plan_.scenario.seed, process.id);
    stalling_processes_.push_back(&process);
  }
  update_pause(process);
}

void HostAgent::update_pause(Process& process) {
  NodeSlot& slot = get_slot(process);
  const NodeFaults faults = slot.get_faults();
  const Duration now = process.steal ? read_steady_clock() : Duration{};
  const bool is_paused = faults.is_paused || (process.steal && now < process.steal->find_stall_end(now, faults.steal));
  if (!process.child || std::exchange(process.is_paused, is_paused) == is_paused) return;
  if (!is_paused) slot.resume_time = control_.get_host_time();
  process.child->send_signal(is_paused ? SIGSTOP : SIGCONT);
}

std::string HostAgent::retire_process(Process& process) {
  process.usage.run_queue_seconds += process.child->measure_run_queue_seconds();
  std::string outcome = process.child->wait_for_exit();
  process.usage.cpu_seconds += process.child->get_cpu_seconds();
  std::map<std::string, double>& counters = retired_counters_[process.id.role];
  counters[kCpuSecondsMetric] += process.child->get_cpu_seconds();
  get_slot(process).metrics.visit_metrics([&](std::string_view name, double value) {
    if (is_counter(name)) counters[std::string(name)] += value;
  });
  add_gateway_counters(get_slot(process), process.id, process.usage);
  get_slot(process).metrics.clear();
  process.child.reset();
  return outcome;
}

void HostAgent::handle_exit(Process& process) {
  const std::string outcome = retire_process(process);
  if (const std::optional<Duration> delay = plan_.options.restart_delay; delay && status_.is_running) {
    process.restart_time = read_steady_clock() + *delay;
    plan_.report_warning(fmt::format("{} {}; it restarts in {:g} s", to_string(process.id),
                                     outcome.empty() ? "exited" : outcome, to_seconds(*delay)));
    return;
  }
  process.is_finished = true;
  if (process.is_read_back && outcome.empty()) return;
  throw std::runtime_error(fmt::format("{} {} without a fault that calls for it. The end of {}:\n{}",
                                       to_string(process.id), outcome.empty() ? "exited" : outcome, log_path_.string(),
                                       read_log_tail(log_path_)));
}

void HostAgent::enter_phase(RunPhase phase) {
  if (phase_ == RunPhase::kWarmup && phase == RunPhase::kMeasuring) baseline_usage_ = measure_usage();
  if (phase_ == RunPhase::kMeasuring && phase > phase_ && baseline_usage_) {
    usage_ = measure_usage();
    for (std::size_t index = 0; index < usage_.size(); ++index) usage_[index].subtract_usage((*baseline_usage_)[index]);
  }
  while (phase_ < phase) {
    refresh_metrics();
    phase_ = static_cast<RunPhase>(static_cast<int>(phase_) + 1);
    if (phase_ == RunPhase::kMeasuring) {
      baseline_ = status_.totals;
      baseline_core_seconds_ = read_core_seconds();
    }
    if (phase_ == RunPhase::kSettling) sample_memory(processes_.size());
    // A crash in the last moment still fails the run.
    if (phase_ == RunPhase::kCollecting) poll();
    if (phase_ >= RunPhase::kSettling) reconcile_processes();
  }
}

bool HostAgent::have_reached_state(NodeSlot::State state) const {
  return std::ranges::all_of(processes_, [&](const Process& process) {
    return !process.child || process.is_paused || get_slot(process).state >= state;
  });
}

void HostAgent::poll() {
  while (const std::optional<pid_t> id = ChildProcess::find_exited_child()) {
    const auto has_id = [&](const Process& process) { return process.child && process.child->get_id() == *id; };
    const auto process = std::ranges::find_if(processes_, has_id);
    RIDGELINE_CHECK(process != processes_.end());
    handle_exit(*process);
  }
  for (Process& process : processes_) {
    if (!process.restart_time || read_steady_clock() < *process.restart_time) continue;
    process.restart_time.reset();
    reconcile_process(process);
  }
  for (Process* process : stalling_processes_) update_pause(*process);
  status_.is_loaded = status_.is_loaded || have_reached_state(NodeSlot::State::kWaitingForStart);
  status_.is_running =
      status_.is_running || (phase_ > RunPhase::kLoading && have_reached_state(NodeSlot::State::kRunning));
  status_.is_read_back_finished =
      phase_ >= RunPhase::kReadingBack &&
      std::ranges::none_of(processes_, [](const Process& process) { return process.is_read_back && process.child; });
  sample_disk_waits();
  if (phase_ == RunPhase::kDraining) sample_memory(kMemorySamplesPerPoll);
  if (read_steady_clock() < next_refresh_time_) return;
  refresh_metrics();
  require_free_disk_space(plan_);
}

void HostAgent::refresh_metrics() {
  next_refresh_time_ = read_steady_clock() + kRefreshInterval;
  status_.totals = retired_counters_;
  status_.forwarded_counts.clear();
  for (const Process& process : processes_) {
    if (!process.child) continue;
    std::map<std::string, double>& totals = status_.totals[process.id.role];
    totals[kCpuSecondsMetric] += process.child->get_cpu_seconds();
    get_slot(process).metrics.visit_metrics([&](std::string_view name, double value) {
      totals[std::string(name)] += value;
      if (process.id.role == Role::kRelay && name == "frames_forwarded_total") {
        status_.forwarded_counts[process.id.index] = value;
      }
    });
  }
  if (phase_ != RunPhase::kMeasuring) return;
  status_.measurement.metrics = status_.totals;
  subtract_counters(status_.measurement.metrics, baseline_);
  status_.measurement.core_seconds = read_core_seconds() - baseline_core_seconds_;
}

std::vector<NodeUsage> HostAgent::measure_usage() const {
  std::vector<NodeUsage> nodes;
  for (const Process& process : processes_) {
    const NodeSlot& slot = get_slot(process);
    NodeUsage& usage = nodes.emplace_back(process.usage);
    usage.id = process.id;
    usage.wired_sent_bytes = static_cast<double>(slot.wired_sent_bytes);
    if (has_radio(process.id.role)) {
      usage.radios.assign(slot.airtime.begin(),
                          slot.airtime.begin() + plan_.scenario.radio.get_radio_count(process.id.role));
    }
    if (!process.child) continue;
    add_gateway_counters(slot, process.id, usage);
    usage.cpu_seconds += process.child->get_cpu_seconds();
    usage.run_queue_seconds += process.child->measure_run_queue_seconds();
  }
  return nodes;
}

// The kernel sums these waits only if delay accounting is enabled, which needs root.
void HostAgent::sample_disk_waits() {
  const Duration previous_time = std::exchange(disk_sample_time_, read_steady_clock());
  if (phase_ != RunPhase::kMeasuring || !baseline_usage_ || !plan_.options.records_history) return;
  for (const auto& [role, processes] : disk_processes_) {
    Process& process = *processes[disk_sample_count_ % processes.size()];
    const double weight_s = to_seconds(disk_sample_time_ - previous_time) * static_cast<double>(processes.size());
    if (process.child) process.usage.disk_wait_seconds += weight_s * process.child->count_blocked_threads();
  }
  ++disk_sample_count_;
}

// Spread over several polls, because reading the page tables of thousands of processes takes seconds.
void HostAgent::sample_memory(std::size_t max_process_count) {
  const std::size_t end_index = std::min(processes_.size(), memory_sample_count_ + max_process_count);
  for (; memory_sample_count_ < end_index; ++memory_sample_count_) {
    const Process& process = processes_[memory_sample_count_];
    if (process.child) status_.measurement.metrics[process.id.role][kPssMetric] += process.child->measure_pss_mib();
  }
}

}  // namespace ridgeline
