#include "testbed/up/member.h"

#include <fmt/format.h>

#include <algorithm>
#include <fstream>

#include "testbed/up/host_capacity.h"

namespace ridgeline {
namespace {

constexpr Duration kMessageInterval = 50ms;
// Enough that one sample met an idle network.
constexpr std::size_t kMinClockSampleCount = 5;
// Two hosts' clocks drift apart by at most 1 part in this many.
constexpr int kInverseClockDrift = 20'000;
constexpr std::size_t kHistoryPartBytes = std::size_t{1} << 20;

}  // namespace

Member::Member(boost::asio::io_context& io_context, const RunPlan& plan)
    : plan_(plan), channel_(io_context, plan, *this) {}

bool Member::poll() {
  if (orders_ && orders_->phase == RunPhase::kFinished) return false;
  if (read_steady_clock() - last_orders_time_ > kHostTimeout) {
    throw std::runtime_error(
        fmt::format("host 0 at {} has not answered for {:g} s; check that it runs with the same secret",
                    to_string(plan_.placement.get_hosts().front().address), to_seconds(kHostTimeout)));
  }
  if (!agent_ && orders_ && clock_sample_count_ >= kMinClockSampleCount) join_run();
  if (agent_) follow_orders();
  if (read_steady_clock() >= next_message_time_ && channel_.can_send_more()) {
    next_message_time_ = read_steady_clock() + kMessageInterval;
    // Alternately, so that a sample never waits behind a status.
    is_status_next_ ? channel_.send_status(make_status()) : channel_.request_clock_sample();
    is_status_next_ = !is_status_next_;
  }
  return true;
}

void Member::join_run() {
  agent_.emplace(plan_, orders_->run_id);
  // A host that rejoins already holds much of the disk space that it needs.
  if (orders_->phase == RunPhase::kLoading) check_host_capacity(plan_);
  for (const FaultOrder& order : std::exchange(orders_->faults, {})) agent_->record_past_fault(order);
  agent_->reconcile_processes();
}

void Member::follow_orders() {
  const ControlBlock& control = agent_->get_control_block();
  const Duration start_time = orders_->start_time - clock_.steady_offset;
  if (orders_->phase > RunPhase::kLoading) {
    if (control.get_header().is_started == 0) control.announce_start(start_time, UtcTime{orders_->start_utc});
    control.get_header().clock_correction = control.get_header().start_time - start_time;
  }
  for (const FaultOrder& order : std::exchange(orders_->faults, {})) agent_->apply_fault(order);
  agent_->enter_phase(orders_->phase);
  agent_->poll();
  if (orders_->phase == RunPhase::kCollecting) continue_upload();
}

void Member::continue_upload() {
  if (!upload_) {
    const std::filesystem::directory_iterator entries(plan_.options.output_directory / "history");
    upload_ = {{begin(entries), end(entries)}};
  }
  while (!upload_->remaining_files.empty() && channel_.can_send_more()) {
    const std::filesystem::path& path = upload_->remaining_files.back();
    std::ifstream file(path, std::ios::binary);
    Bytes part(kHistoryPartBytes);
    file.seekg(static_cast<std::streamoff>(upload_->offset))
        .read(reinterpret_cast<char*>(part.data()), kHistoryPartBytes);
    const bool is_last_part = !file;
    if (is_last_part && !file.eof()) throw std::runtime_error("cannot read " + path.string());
    part.resize(file.gcount());
    channel_.send_history_part(path.filename(), upload_->offset, std::move(part));
    upload_->offset = is_last_part ? 0 : upload_->offset + kHistoryPartBytes;
    if (is_last_part) upload_->remaining_files.pop_back();
  }
}

HostStatus Member::make_status() const {
  HostStatus status = agent_ ? agent_->get_status() : HostStatus{};
  status.boot_id = static_cast<std::uint64_t>(boot_id_);
  status.fingerprint = plan_.fingerprint;
  status.wall_clock_offset = -clock_.wall_offset;
  status.clock_uncertainty = get_clock_uncertainty();
  status.is_collected = upload_ && upload_->remaining_files.empty();
  if (status.is_collected) status.usage = agent_->get_usage();
  return status;
}

void Member::announce_failure(const std::string& message) {
  has_failed_ = true;
  HostStatus status = make_status();
  status.error = message;
  channel_.send_status(status);
}

void Member::handle_orders(const RunOrders& orders) {
  // After a failure, the handlers run only to pass it on.
  if (has_failed_) return;
  if (!orders.error.empty()) throw std::runtime_error("host 0 ended the run: " + orders.error);
  if (orders_ && orders.run_id != orders_->run_id) throw std::runtime_error("host 0 has restarted with a new run");
  last_orders_time_ = read_steady_clock();
  std::vector<FaultOrder> faults = orders_ ? std::move(orders_->faults) : std::vector<FaultOrder>{};
  // A new connection repeats the faults from the first.
  for (; received_fault_count_ < orders.first_fault_index + orders.faults.size(); ++received_fault_count_) {
    faults.push_back(orders.faults.at(received_fault_count_ - orders.first_fault_index));
  }
  orders_ = orders;
  orders_->faults = std::move(faults);
}

void Member::handle_clock_sample(const ClockSample& sample) {
  // Under load, queues can make every round trip slow for minutes, so an old sample is often the best one.
  if (clock_sample_count_++ > 0 && sample.uncertainty > get_clock_uncertainty()) return;
  clock_ = sample;
  clock_sample_time_ = read_steady_clock();
}

Duration Member::get_clock_uncertainty() const {
  return clock_.uncertainty + (read_steady_clock() - clock_sample_time_) / kInverseClockDrift;
}

}  // namespace ridgeline
